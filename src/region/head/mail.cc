#include "region/head/mail.h"

#include <set>
#include <string>
#include <utility>

#include "base/convert.h"

namespace headwater::regional {

void Mail::OnGranted(std::uint64_t incarnation) {
  book_.Grant(incarnation);
  SendAllReceipts();
}

void Mail::OnJudged(const proto::Judgement& judgement) {
  for (const TallyReader::Row& row : books_.Take(judgement)) {
    if (row.steps > 0) log_.Judged(books_.names()[row.site], judgement);
  }
  SendAllReceipts();
}

void Mail::SendReceipts(const RankEntry& rank) {
  const bool has_peers = roster_.places().at(rank.connection).site->complete();
  const auto stamp = [this](proto::Judged& judged) {
    judged.set_version(progress_.version);
    *judged.mutable_progress() = ToProto(progress_.progress);
  };
  for (proto::ToSite& message : book_.TakeDue(rank.hello, books_, has_peers)) {
    if (message.has_judged()) stamp(*message.mutable_judged());
    if (message.past().updates_size() > 0)
      stamp(*message.mutable_past()->mutable_updates(0)->mutable_judged());
    driver_.Send(rank.connection, std::move(message));
  }
}

void Mail::Introduce(const SiteEntry& site) {
  proto::ToSite message;
  std::set<std::string> told;  // Most ranks know the same.
  for (const auto& [index, rank] : site.ranks) {
    for (const proto::NewestUpdate& update : rank.hello.newest) {
      if (told.insert(update.SerializeAsString()).second)
        *message.mutable_peers()->add_updates() = update;
    }
  }
  for (const auto& [index, rank] : site.ranks) {
    if (!rank.connected) continue;
    if (message.has_peers() && site.ranks.size() > 1) driver_.Send(rank.connection, message);
    SendReceipts(rank);
  }
}

void Mail::SendAllReceipts() {
  for (const auto& [connection, place] : roster_.places()) SendReceipts(*place.rank);
}

void Mail::Settle(const UpdateOutcome& outcome, std::uint64_t round) {
  book_.Settle(outcome, round);
  log_.Settled(outcome);
}

}  // namespace headwater::regional
