#include "agreement/ledger_scrub.h"

#include <fmt/format.h>

#include "agreement/timing.h"

namespace headwater::paxos {

LedgerScrub::LedgerScrub(Acceptor& acceptor, Journal& journal, Backfill& backfill,
                         const std::vector<std::string>& found, Instant now)
    : acceptor_(acceptor), journal_(journal), backfill_(backfill), scrub_at_(now + kScrubEvery) {
  for (const std::string& damage : found) Note(damage);
  for (const std::uint64_t chapter : acceptor_.lost_chapters())
    Note(fmt::format("chapter {} of the ledger is missing", chapter));
}

void LedgerScrub::Note(const std::string& damage) {
  damage_.set_found(damage_.found() + 1);
  damage_.set_newest(damage);
}

void LedgerScrub::Advance(Instant now) {
  const Ledger& ledger = acceptor_.ledger();
  std::set<std::uint64_t> found = ledger.TakeUnreadable();
  for (const LedgerIndex index : found) backfill_.Hurry(ledger.ChapterOf(index));
  if (now >= scrub_at_) {
    scrub_at_ = now + kScrubEvery;
    const JournalDamage scrubbed = journal_.Scrub();
    if (!scrubbed.repaired.empty()) Note(scrubbed.repaired + " was damaged");
    found.insert(scrubbed.entries.begin(), scrubbed.entries.end());
    if (acceptor_.mending()) acceptor_.Learn({scrubbed.regained.begin(), scrubbed.regained.end()});
    Reread();
  }
  LedgerEntries remembered;
  for (const LedgerIndex index : found) {
    if (ledger.lacked_chapters().contains(ledger.ChapterOf(index))) continue;
    if (!damaged_.insert(index).second) continue;
    Note(fmt::format("entry {} of the ledger is damaged", index));
    if (Result<std::string> bytes = ledger.ReadBytes(index); bytes.ok())
      remembered[index] = *std::move(bytes);
  }
  Mend(remembered);
  if (damaged_.empty() || now < ask_at_) return;
  ask_at_ = now + kFetchTimeout;
  Ask();
}

// A read error may have passed, and there may be no other hub to ask.
void LedgerScrub::Reread() {
  LedgerEntries readable;
  for (const LedgerIndex index : damaged_) {
    Result<std::string> bytes = acceptor_.ledger().ReadBytes(index);
    if (!bytes.ok()) break;
    readable[index] = *std::move(bytes);
  }
  Mend(readable);
}

// Both choices are random, so that neither a lost entry nor a deaf peer holds up the rest.
void LedgerScrub::Ask() {
  const RegionId peer = (acceptor_.Random() >> 1U) % acceptor_.regions();
  if (peer == acceptor_.self()) return;
  const std::uint64_t first = *std::next(
      damaged_.begin(), static_cast<std::ptrdiff_t>((acceptor_.Random() >> 1U) % damaged_.size()));
  Message message;
  Message::Fetch& fetch = *message.mutable_fetch();
  fetch.set_first_index(first);
  while (damaged_.contains(first + fetch.count())) fetch.set_count(fetch.count() + 1);
  acceptor_.Send(peer, message);
}

// Kinship has shown that the peer's ledger is of this history.
void LedgerScrub::OnEntries(const Manifests& manifests) {
  if (damaged_.empty()) return;
  LedgerEntries good;
  for (const std::string& bytes : manifests) {
    const std::uint64_t index = ManifestOf(bytes).index();
    if (damaged_.contains(index)) good[index] = bytes;
  }
  if (!good.empty()) ask_at_ = {};
  Mend(good);
}

void LedgerScrub::Mend(const LedgerEntries& entries) {
  if (entries.empty()) return;
  journal_.Mend(entries);
  std::ignore = acceptor_.ledger().TakeUnreadable();
  for (const auto& [index, manifest] : entries) damaged_.erase(index);
}

proto::Damage LedgerScrub::damage() const {
  proto::Damage damage = damage_;
  for (const std::uint64_t chapter : acceptor_.lost_chapters()) {
    if (acceptor_.ledger().lacked_chapters().contains(chapter))
      damage.set_unrepaired(fmt::format("chapter {} of the ledger", chapter));
  }
  if (acceptor_.mending() || !damaged_.empty()) {
    const LedgerIndex index = damaged_.empty() ? acceptor_.ledger().size() + 1 : *damaged_.begin();
    damage.set_unrepaired(fmt::format("entry {} of the ledger", index));
  }
  return damage;
}

}  // namespace headwater::paxos
