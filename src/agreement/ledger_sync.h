// Copies chosen manifests from any hub that has more of them. It needs no leader. A hub that is far
// behind skips to a snapshot, and Backfill fetches the rest.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "agreement/ledger_server.h"
#include "agreement/timing.h"

namespace headwater::paxos {

class LedgerSync {
 public:
  explicit LedgerSync(Acceptor& acceptor);

  // Takes every message, since each one tells how long its sender's ledger is.
  void OnMessage(RegionId from, const Message& message, Instant now);
  // Without a leader nobody need speak to this hub, so it then asks around.
  void Advance(bool leaderless, Instant now);

 private:
  void Skip(RegionId from, const Message::Entries& entries, Instant now);
  void SizeNextBatch(RegionId from, Instant now);
  void Take(RegionId from, const Message::Entries& entries, Instant now);
  [[nodiscard]] bool WantsSnapshot(RegionId peer) const;
  void Ask(RegionId peer, bool snapshot = false);

  Acceptor& acceptor_;
  std::vector<std::uint64_t> sizes_;  // As each peer has claimed since it was last asked.
  std::optional<RegionId> asked_;
  Instant asked_at_;
  Duration timeout_ = kFetchTimeout;
  Duration snapshot_timeout_ = kFetchTimeout;  // It grows, for a link that takes long over one.
  std::uint32_t batch_bytes_ = kBatchBytes;
  bool bulk_is_slow_ = false;  // Until the ledger has caught up.
  bool reads_snapshots_ = true;
  Instant probed_at_;
  RegionId probed_;
};

}  // namespace headwater::paxos
