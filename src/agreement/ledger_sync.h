// Copies chosen manifests from any hub that has more of them. It needs no leader, and a damaged
// ledger serves the entries that it still has.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "agreement/acceptor.h"

namespace headwater::paxos {

class LedgerSync {
 public:
  // A batch ends at this size, so that heartbeats never queue behind much.
  static constexpr std::size_t kBatchBytes = 64 << 10;

  explicit LedgerSync(Acceptor& acceptor);

  // Takes every message, since each one tells how long its sender's ledger is.
  void OnMessage(RegionId from, const Message& message);
  // Without a leader nobody need speak to this hub, so it then asks around.
  void Advance(bool leaderless, Instant now);

 private:
  void Serve(RegionId to, const Message::Fetch& fetch);
  void Take(RegionId from, const Message::Entries& entries);
  void Ask(RegionId peer);

  Acceptor& acceptor_;
  std::vector<std::uint64_t> sizes_;  // As each peer has claimed since it was last asked.
  std::optional<RegionId> asked_;
  Instant asked_at_;
  Instant probed_at_;
  RegionId probed_;
};

}  // namespace headwater::paxos
