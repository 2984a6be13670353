#include "agreement/roll_call.h"

#include <fmt/format.h>

#include <algorithm>

namespace headwater::paxos {

void RollCall::BeginRound() {
  for (const auto& [region, answer] : answers_) earlier_[region] = answer.testimony.process();
  answers_.clear();
}

void RollCall::OnAnswer(RegionId from, const Message& message) {
  answers_[from] = {message.ledger_size(), message.testimony()};
}

std::vector<std::string> RollCall::Silent(Question question) const {
  const AgreementHost& host = acceptor_.host();
  const bool is_new = question == Question::kIsRunNew;
  std::vector<std::string> names;
  // A formatted head doesn't wait for its spares, which are often set up later.
  const auto add = [&](RegionId region, const proto::Machines& machines, bool blank) {
    if (is_new || blank) AddNames(region, machines.silent(), names);
    if (blank) AddNames(region, machines.spares_down(), names);
  };
  for (RegionId region = 0; region < acceptor_.regions(); ++region) {
    if (region == acceptor_.self()) {
      if (is_new) add(region, host.Machines(), acceptor_.record().blank());
    } else if (Heard(region)) {
      const Message::Testimony& testimony = answers_.at(region).testimony;
      add(region, testimony.machines(), testimony.disk() == Message::Testimony::BLANK);
    } else if (!host.Removed(region) || (is_new && acceptor_.quorum().VoterIdOf(region))) {
      names.push_back(host.RegionName(region));
    }
  }
  return names;
}

bool RollCall::simultaneous() const {
  return std::ranges::all_of(answers_, [this](const auto& each) {
    const auto earlier = earlier_.find(each.first);
    return earlier != earlier_.end() && earlier->second == each.second.testimony.process();
  });
}

std::uint64_t RollCall::longest_ledger() const {
  std::uint64_t longest = acceptor_.ledger().size();
  for (const auto& [region, answer] : answers_) longest = std::max(longest, answer.ledger_size);
  return longest;
}

bool RollCall::found_run() const {
  const auto voted = [](const auto& each) {
    return each.second.testimony.accepted().ballot() != 0;
  };
  return longest_ledger() > 0 || acceptor_.open_vote() != nullptr ||
         std::ranges::any_of(answers_, voted);
}

std::vector<std::string> RollCall::Holders() const {
  std::vector<std::string> names;
  AddNames(acceptor_.self(), acceptor_.host().Machines().holding(), names);
  for (const auto& [region, answer] : answers_)
    AddNames(region, answer.testimony.machines().holding(), names);
  return names;
}

void RollCall::AddNames(RegionId region,
                        const google::protobuf::RepeatedField<std::uint32_t>& machines,
                        std::vector<std::string>& names) const {
  for (const std::uint32_t machine : machines)
    names.push_back(fmt::format("machine {} of {}", machine, acceptor_.host().RegionName(region)));
}

}  // namespace headwater::paxos
