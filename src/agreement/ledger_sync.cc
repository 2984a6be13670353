#include "agreement/ledger_sync.h"

#include "base/convert.h"
#include "base/digest.h"
#include "config/config.h"

namespace headwater::paxos {
namespace {

constexpr Duration kLongestSnapshotTimeout = std::chrono::seconds(16);
constexpr std::uint32_t kGrowth = 4;  // Of batches that come quickly.
constexpr std::uint64_t kFewEntries = 32;

}  // namespace

LedgerSync::LedgerSync(Acceptor& acceptor)
    : acceptor_(acceptor), sizes_(kMaxRegions), probed_(acceptor.self()) {}

void LedgerSync::OnMessage(RegionId from, const Message& message, Instant now) {
  sizes_[from] = message.ledger_size();
  if (!message.entries().snapshot().empty()) return Skip(from, message.entries(), now);
  if (message.has_entries()) Take(from, message.entries(), now);
}

void LedgerSync::Skip(RegionId from, const Message::Entries& entries, Instant now) {
  // It may answer an earlier process, which had another disk.
  if (entries.after() != acceptor_.ledger().head().low) return;
  const Status skipped =
      acceptor_.host().MaySkip() ? acceptor_.SkipTo(entries.snapshot()) : Status();
  if (!skipped.ok()) {
    reads_snapshots_ = skipped.error().code != ErrorCode::kInvalid;
    return;
  }
  SizeNextBatch(from, now);
  asked_.reset();
  snapshot_timeout_ = kFetchTimeout;
}

void LedgerSync::Take(RegionId from, const Message::Entries& entries, Instant now) {
  const std::uint64_t before = acceptor_.ledger().size();
  acceptor_.Learn(entries.manifests());
  // This hub may have been the only one to learn its last entry, which its voters still hold.
  if (acceptor_.mending() &&
      DigestOf(AsBytes(entries.vote())) == FromProto(acceptor_.record().ledger_head())) {
    Manifests chosen;
    *chosen.Add() = entries.vote();
    acceptor_.Learn(chosen);
  }
  if (acceptor_.ledger().size() == before) return;
  if (asked_) SizeNextBatch(from, now);
  asked_.reset();
  // A damaged ledger may be shorter than this one, and yet have its next entry.
  if (acceptor_.mending()) sizes_[from] = UINT64_MAX;
}

void LedgerSync::SizeNextBatch(RegionId from, Instant now) {
  if (sizes_[from] <= acceptor_.ledger().size()) {
    batch_bytes_ = kBatchBytes;
    bulk_is_slow_ = false;
  } else if (!bulk_is_slow_ && now < asked_at_ + kFetchTimeout) {
    batch_bytes_ = std::min(kGrowth * batch_bytes_, kMostBatchBytes);
  }
}

void LedgerSync::Advance(bool leaderless, Instant now) {
  // Entries that came meanwhile would make the snapshot useless.
  if (asked_ && timeout_ > kFetchTimeout && now < asked_at_ + timeout_) return;
  if (leaderless && now >= probed_at_ + (acceptor_.mending() ? kHeartbeat : kFetchTimeout)) {
    probed_at_ = now;
    probed_ = (probed_ + 1) % acceptor_.regions();
    if (probed_ != acceptor_.self()) Ask(probed_);
  }
  if (asked_ && now < asked_at_ + timeout_) return;
  if (asked_ && std::exchange(batch_bytes_, kBatchBytes) > kBatchBytes) bulk_is_slow_ = true;
  asked_.reset();

  // A random choice, since a peer that can be heard may be unable to hear.
  std::vector<RegionId> ahead;
  for (RegionId peer = 0; peer < sizes_.size(); ++peer) {
    if (sizes_[peer] > acceptor_.ledger().size()) ahead.push_back(peer);
  }
  if (ahead.empty()) return;
  const RegionId peer = ahead[(acceptor_.Random() >> 1U) % ahead.size()];
  asked_ = peer;
  asked_at_ = now;
  const bool snapshot = WantsSnapshot(peer);
  if (snapshot) snapshot_timeout_ = std::min(2 * snapshot_timeout_, kLongestSnapshotTimeout);
  timeout_ = snapshot ? snapshot_timeout_ : kFetchTimeout;
  // A few entries are no bulk, however much is asked for.
  if (batch_bytes_ > kBatchBytes && sizes_[peer] > acceptor_.ledger().size() + kFewEntries)
    timeout_ = std::max<Duration>(timeout_, kGrowth * kFetchTimeout);
  Ask(peer, snapshot);
}

// A damaged ledger may need only one entry to have many.
bool LedgerSync::WantsSnapshot(RegionId peer) const {
  const Ledger& ledger = acceptor_.ledger();
  const auto salvaged = acceptor_.salvaged().upper_bound(ledger.size());
  const std::uint64_t end = salvaged != acceptor_.salvaged().end() ? salvaged->first
                            : acceptor_.mending() ? acceptor_.record().ledger_size()
                                                  : sizes_[peer];
  return reads_snapshots_ && acceptor_.host().MaySkip() &&
         end >= ledger.size() + 2 * ledger.chapter_entries();
}

void LedgerSync::Ask(RegionId peer, bool snapshot) {
  sizes_[peer] = 0;
  Message message;
  Message::Fetch& fetch = *message.mutable_fetch();
  fetch.set_first_index(acceptor_.ledger().size() + 1);
  fetch.set_snapshot(snapshot);
  if (batch_bytes_ > kBatchBytes) fetch.set_most_bytes(batch_bytes_);
  const auto salvaged = acceptor_.salvaged().upper_bound(fetch.first_index());
  if (salvaged != acceptor_.salvaged().end()) {
    fetch.set_count(salvaged->first - fetch.first_index());
  } else if (acceptor_.mending()) {
    fetch.set_count(acceptor_.record().ledger_size() - acceptor_.ledger().size());
  }
  acceptor_.Send(peer, message);
}

}  // namespace headwater::paxos
