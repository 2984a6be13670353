#include "region/head/receipt_book.h"

#include <algorithm>
#include <ranges>

#include "base/convert.h"
#include "work/cutback.h"

namespace headwater::regional {
namespace {

constexpr std::size_t kDepartedSessions = 4096;
// More than the models that a site can be behind, each of which settles at most one update.
constexpr std::size_t kRecentEntries = 16;
constexpr std::size_t kHeldEntries = 1024;

}  // namespace

bool ReceiptBook::Connect(const Applicant& rank) {
  std::erase(departed_, rank.session);
  const auto [found, is_new] = sessions_.try_emplace(rank.session);
  Session& session = found->second;
  ++session.connections;
  for (Entry& entry : session.entries) {
    entry.stage = entry.last_update > rank.last_receipt ? Stage::kDue : Stage::kRead;
  }
  session.awaits = {rank.awaits.begin(), rank.awaits.end()};
  std::erase_if(session.awaits, [this](const DeltaId& delta) { return delta.region != region_; });
  session.knows_past = session.has_heard_past = false;
  session.told_after.reset();
  NoteIncarnation(rank.incarnation);
  return !is_new;
}

void ReceiptBook::Disconnect(std::uint64_t session) {
  if (--sessions_.at(session).connections > 0) return;
  departed_.push_back(session);
  if (departed_.size() <= kDepartedSessions) return;
  sessions_.erase(departed_.front());
  departed_.pop_front();
}

std::uint64_t ReceiptBook::Promise() {
  if (incarnation_ != 0) return incarnation_;
  if (promised_ == 0) promised_ = known_ + 1;
  return promised_;
}

void ReceiptBook::Offered(std::uint64_t session) {
  sessions_.at(session).has_offered = true;
  Promote(session, Stage::kSentBeforeCall, Stage::kRead);
}

void ReceiptBook::Taken(const SiteUpdate& update) {
  for (const UpdateSource& source : update.sources)
    sessions_.at(source.session).taken = source.update;
  ++intakes_[update.site].unsettled;
}

void ReceiptBook::Settle(const UpdateOutcome& outcome, std::uint64_t round) {
  Intake& intake = intakes_[outcome.site];
  if (intake.unsettled > 0) --intake.unsettled;
  if (outcome.refusal.empty()) intake.last_sequence = outcome.sequence;
  if (const std::optional<std::uint64_t>& base = outcome.base_version) {
    std::uint64_t& oldest = oldest_work_.try_emplace(outcome.sequence, *base).first->second;
    oldest = std::min(oldest, *base);
  }
  for (const UpdateSource& source : outcome.sources) {
    const auto session = sessions_.find(source.session);
    if (session == sessions_.end()) continue;
    session->second.entries.push_back({source.update, source.update, round, outcome.sequence,
                                       Promise(), outcome.share, outcome.refusal, outcome.cutback,
                                       outcome.too_old});
    Trim(session->second.entries);
  }
}

void ReceiptBook::Judged(const proto::Judgement& judgement, std::uint64_t parent) {
  open_until_ = parent;
  const std::uint64_t sequence = judgement.delta().sequence();
  judged_ = sequence;
  oldest_work_.erase(sequence);
  if (judgement.applied() || judgement.cause() != proto::Judgement::STALE) return;
  for (auto& [id, session] : sessions_) {
    for (Entry& entry : session.entries) {
      if (entry.sequence == sequence && entry.stage == Stage::kDue) entry.stale = true;
    }
  }
}

bool ReceiptBook::InDoubt(std::uint64_t sequence) const {
  const auto oldest = oldest_work_.find(sequence);
  return oldest != oldest_work_.end() && oldest->second < doubted_before_;
}

Outlook ReceiptBook::OutlookOf(std::uint64_t sequence) const {
  return sequence <= judged_ ? Outlook::kCurrent : outlook_;
}

// A delta that is in doubt stays unchecked until its verdict, which says more.
void ReceiptBook::TellChecked(Session& session, std::vector<proto::ToSite>& due) const {
  std::erase_if(session.unchecked, [&](std::uint64_t sequence) {
    if (sequence <= judged_) return true;
    if (outlook_ != Outlook::kCurrent || InDoubt(sequence)) return false;
    *due.emplace_back().mutable_checked() = ToProto(DeltaId{region_, incarnation_, sequence});
    return true;
  });
}

std::vector<proto::ToSite> ReceiptBook::TakeDue(const Applicant& rank, const Books& books) {
  Session& session = sessions_.at(rank.session);
  std::vector<proto::ToSite> due;
  bool held_back = incarnation_ == 0;
  for (Entry& entry : session.entries) {
    if (entry.stage != Stage::kDue) continue;
    if (entry.refusal.empty()) {
      held_back =
          held_back || InDoubt(entry.sequence) || OutlookOf(entry.sequence) == Outlook::kWoken;
      if (held_back) continue;
    }
    entry.stage = Stage::kSent;
    const proto::Receipt& receipt = *due.emplace_back().mutable_receipt() = ReceiptOf(entry);
    if (receipt.has_delta()) session.awaits.insert(FromProto(receipt.delta()));
    if (receipt.has_booked_in()) session.awaits.insert(FromProto(receipt.booked_in()));
    if (receipt.unchecked()) session.unchecked.insert(entry.sequence);
  }
  TellChecked(session, due);
  // The ledger judges deltas in order.
  for (; !session.awaits.empty(); session.awaits.erase(session.awaits.begin())) {
    const std::optional<proto::Judged> judged = books.Lookup(*session.awaits.begin());
    if (!judged) break;
    *due.emplace_back().mutable_judged() = *judged;
  }
  if (!session.knows_past && IntakeIsJudged(rank, books)) TellPast(rank, books, due);
  return due;
}

// Whether all that this hub had taken from the site, when the rank came, is in the books.
bool ReceiptBook::IntakeIsJudged(const Applicant& rank, const Books& books) {
  std::optional<std::uint64_t>& last = sessions_.at(rank.session).told_after;
  const auto found = intakes_.find(rank.name);
  const Intake intake = found == intakes_.end() ? Intake() : found->second;
  if (!last && intake.unsettled == 0) last = intake.last_sequence;
  return last && incarnation_ != 0 && (*last == 0 || books.Lookup({region_, incarnation_, *last}));
}

void ReceiptBook::TellPast(const Applicant& rank, const Books& books,
                           std::vector<proto::ToSite>& due) {
  Session& session = sessions_.at(rank.session);
  // A head that expects a later incarnation may yet get it, and hand in what it took.
  session.knows_past =
      incarnation_ >= rank.unanswered.incarnation() || open_until_ >= rank.unanswered.void_from();
  if (std::exchange(session.has_heard_past, true) && !session.knows_past) return;
  proto::Past& past = *due.emplace_back().mutable_past() = books.PastOf(rank.name, rank.unanswered);
  past.set_complete(session.knows_past);
  past.set_incarnation(incarnation_);
}

bool ReceiptBook::has_offered(std::uint64_t session) const {
  return sessions_.at(session).has_offered;
}

std::uint64_t ReceiptBook::last_taken(std::uint64_t session) const {
  return sessions_.at(session).taken;
}

std::uint64_t ReceiptBook::SettledBy(std::uint64_t session, std::uint64_t round) const {
  std::uint64_t settled = 0;
  for (const Entry& entry : sessions_.at(session).entries) {
    if (entry.round <= round) settled = std::max(settled, entry.last_update);
  }
  return settled;
}

void ReceiptBook::Promote(std::uint64_t session, Stage from, Stage to) {
  for (Entry& entry : sessions_.at(session).entries) {
    if (entry.stage == from) entry.stage = to;
  }
}

void ReceiptBook::Trim(std::deque<Entry>& entries) {
  while (entries.size() > kRecentEntries && entries.front().stage == Stage::kRead) {
    entries.pop_front();
  }
  if (entries.size() <= kHeldEntries) return;
  // A hub that is cut off for long has no incarnation, and folds all its updates into one delta.
  const auto old_end = entries.end() - kRecentEntries;
  const auto pair = std::adjacent_find(entries.begin(), old_end, [](auto& left, auto& right) {
    return left.refusal.empty() && right.refusal.empty() && left.sequence == right.sequence &&
           left.last_update + 1 == right.first_update;
  });
  if (pair == old_end) {
    const auto read = std::ranges::find(entries.begin(), old_end, Stage::kRead, &Entry::stage);
    if (read != old_end) entries.erase(read);
    return;
  }
  std::next(pair)->first_update = pair->first_update;
  std::next(pair)->share = 0;
  std::next(pair)->cutback.Clear();
  entries.erase(pair);
}

proto::Receipt ReceiptBook::ReceiptOf(const Entry& entry) const {
  proto::Receipt receipt;
  receipt.set_first_update(entry.first_update);
  receipt.set_last_update(entry.last_update);
  receipt.set_refusal(entry.refusal);
  if (!entry.refusal.empty()) {
    const DeltaId books{region_, entry.incarnation, entry.sequence};
    if (books.sequence != 0) *receipt.mutable_booked_in() = ToProto(books);
    receipt.set_too_old(entry.too_old);
    return receipt;
  }
  *receipt.mutable_delta() = ToProto(DeltaId{region_, incarnation_, entry.sequence});
  if (entry.stale) receipt.set_refusal("it is stale: the run had gone on too far without it");
  receipt.set_unchecked(OutlookOf(entry.sequence) != Outlook::kCurrent);
  receipt.set_share(entry.share);
  if (entry.first_update == entry.last_update) receipt.set_round(entry.round);
  if (IsCutBack(entry.cutback)) *receipt.mutable_cutback() = entry.cutback;
  return receipt;
}

}  // namespace headwater::regional
