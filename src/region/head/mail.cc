#include "region/head/mail.h"

#include <utility>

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

void Mail::SetOutlook(Outlook outlook) {
  if (book_.SetOutlook(outlook)) SendAllReceipts();
}

void Mail::SendReceipts(const RankEntry& rank) {
  for (proto::ToSite& message : book_.TakeDue(rank.hello, books_)) {
    if (message.has_judged()) message.mutable_judged()->set_held_by(held_by_);
    for (int at = 0; at < message.past().updates_size(); ++at) {
      message.mutable_past()->mutable_updates(at)->mutable_judged()->set_held_by(held_by_);
    }
    driver_.Send(rank.connection, std::move(message));
  }
}

void Mail::SendAllReceipts() {
  for (const auto& [connection, place] : roster_.places()) SendReceipts(*place.rank);
}

void Mail::Settle(const UpdateOutcome& outcome, std::uint64_t round) {
  book_.Settle(outcome, round);
  if (!outcome.is_rounding) log_.Settled(outcome);
}

}  // namespace headwater::regional
