#include "cli/voter_questions.h"

#include "base/try.h"

namespace headwater {
namespace {

Voters VotersIn(const proto::Answer& answer) {
  return {answer.electorate().voters().changes(), answer.electorate().voters().regions()};
}

}  // namespace

Result<Voters> AskVoters(HubChannel& hub) {
  proto::Question question;
  question.mutable_voters();
  const auto answer = hub.Ask(question, proto::Answer::kElectorate);
  HW_TRY(answer);
  return VotersIn(*answer);
}

Status VoterQuestions::Connect() {
  if (hub_) return {};
  const auto found = FindServingHub(cluster_, "", timeout_);
  HW_TRY(found);
  auto addresses = AddressBook::Parse(cluster_.SiteAddresses(found->region));
  HW_TRY(addresses);
  hub_.emplace(found->tls, *std::move(addresses), timeout_);
  return {};
}

Result<Voters> VoterQuestions::Confirmed() {
  HW_TRY(Connect());
  const auto confirmed = AskAcknowledged(hub_.value(), timeout_);
  Result<Voters> voters = confirmed.ok() ? AskVoters(hub_.value()) : confirmed.error();
  if (!voters.ok()) hub_.reset();
  return voters;
}

Result<Voters> VoterQuestions::Wish(const proto::VoterWish& wish) {
  HW_TRY(Connect());
  proto::Question question;
  *question.mutable_voter_wish() = wish;
  const auto answer = hub_.value().Ask(question, proto::Answer::kElectorate);
  if (!answer.ok()) hub_.reset();
  HW_TRY(answer);
  waits_for_ = answer->electorate().waits_for();
  return VotersIn(*answer);
}

}  // namespace headwater
