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
  session.taken_before = intakes_.contains(rank.name) ? intakes_.at(rank.name).taken : 0;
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
  ++intakes_[update.site].taken;
  ++intakes_[update.site].unsettled;
}

void ReceiptBook::Settle(const UpdateOutcome& outcome, std::uint64_t round) {
  Intake& intake = intakes_[outcome.site];
  if (intake.unsettled > 0) --intake.unsettled;
  intake.was_refused = !outcome.refusal.empty();
  if (!intake.was_refused) intake.last_sequence = outcome.sequence;
  for (const UpdateSource& source : outcome.sources) {
    const auto session = sessions_.find(source.session);
    if (session == sessions_.end()) continue;
    session->second.entries.push_back({source.update, source.update, round, outcome.sequence,
                                       outcome.share, outcome.refusal, outcome.cutback});
    Trim(session->second.entries);
  }
}

std::vector<proto::ToSite> ReceiptBook::TakeDue(const Applicant& rank, const Books& books,
                                                bool has_peers) {
  Session& session = sessions_.at(rank.session);
  std::vector<proto::ToSite> due;
  for (Entry& entry : session.entries) {
    if (entry.stage != Stage::kDue || (entry.refusal.empty() && incarnation_ == 0)) continue;
    entry.stage = Stage::kSent;
    const proto::Receipt& receipt = *due.emplace_back().mutable_receipt() = ReceiptOf(entry);
    if (receipt.has_delta()) session.awaits.insert(FromProto(receipt.delta()));
  }
  // The ledger judges deltas in order.
  for (; !session.awaits.empty(); session.awaits.erase(session.awaits.begin())) {
    const std::optional<proto::Judged> judged = books.Lookup(*session.awaits.begin());
    if (!judged) break;
    *due.emplace_back().mutable_judged() = *judged;
  }
  if (!session.knows_past && IntakeIsJudged(rank, books)) TellPast(rank, books, has_peers, due);
  return due;
}

// Whether all that this hub had taken from the site, when the rank came, is in the books.
bool ReceiptBook::IntakeIsJudged(const Applicant& rank, const Books& books) {
  std::optional<std::uint64_t>& last = sessions_.at(rank.session).told_after;
  const auto found = intakes_.find(rank.name);
  const Intake intake = found == intakes_.end() ? Intake() : found->second;
  if (!last && intake.taken - intake.unsettled >= sessions_.at(rank.session).taken_before)
    last = intake.last_sequence;
  return last && incarnation_ != 0 && (*last == 0 || books.Lookup({region_, incarnation_, *last}));
}

void ReceiptBook::TellPast(const Applicant& rank, const Books& books, bool has_peers,
                           std::vector<proto::ToSite>& due) {
  Session& session = sessions_.at(rank.session);
  // A head that expects a later incarnation may yet get it, and hand in what it took.
  session.knows_past = has_peers && (incarnation_ >= rank.unanswered.incarnation() ||
                                     open_until_ >= rank.unanswered.void_from());
  if (std::exchange(session.has_heard_past, true) && !session.knows_past) return;
  proto::Past& past = *due.emplace_back().mutable_past() = books.PastOf(rank.name, rank.unanswered);
  past.set_complete(session.knows_past);
  past.set_incarnation(incarnation_);
}

std::uint64_t ReceiptBook::SettledIn(const std::string& site) const {
  const auto found = intakes_.find(site);
  return found == intakes_.end() || found->second.unsettled > 0 ? 0 : found->second.last_sequence;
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
  if (!entry.refusal.empty()) return receipt;
  *receipt.mutable_delta() = ToProto(DeltaId{region_, incarnation_, entry.sequence});
  receipt.set_share(entry.share);
  if (entry.first_update == entry.last_update) receipt.set_round(entry.round);
  if (IsCutBack(entry.cutback)) *receipt.mutable_cutback() = entry.cutback;
  return receipt;
}

}  // namespace headwater::regional
