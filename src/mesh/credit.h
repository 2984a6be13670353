// Credit keeps a hub's ingress within its budget: senders ask, and the receiver grants.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"
#include "mesh/budget.h"

namespace headwater {

// The body of a full chunk: a few milliseconds of the link, ending where a packet ends.
std::uint64_t ChunkBytes(double link_bytes_per_s, std::size_t peers);

// The share of a link that is left for parcels, after headers and the credit that peers hold.
double PayloadShare(double link_bytes_per_s, std::size_t peers);

// The time in which a busy link carries one chunk for each peer. A grant waits this long for a
// chunk to ride on.
Duration ChunkRound(double link_bytes_per_s, std::size_t peers);

// What a sender knows about its traffic to one peer.
struct Demand {
  std::uint64_t backlog_bytes = 0;
  double recent_bytes_per_s = 0;
  double peer_bytes_per_s = 0;  // The peer's ingress.
  Duration round_trip{};
};

// The credit to ask of each of the hub's peers. Unused credit counts against the receiver's budget,
// so a sender asks only for what its own link can spend before more could come. An idle one keeps
// enough to start at an equal share without waiting.
std::vector<std::uint64_t> CreditToAsk(std::span<const Demand> demands, double link_bytes_per_s);

// The receiver's side. It deals the budget evenly among the senders that want more.
class Granter {
 public:
  explicit Granter(std::size_t regions) : accounts_(regions) {}

  void Grow(std::size_t regions) { accounts_.resize(regions); }
  // A session from that peer began or ended.
  void Reset(RegionId peer) { accounts_[peer] = {}; }
  // Reports may come in any order.
  void Report(RegionId peer, std::uint64_t spent_bytes, std::uint64_t wanted_bytes,
              Budget& ingress);
  void Grant(std::uint64_t quantum_bytes, Budget& ingress);

  [[nodiscard]] std::uint64_t granted_bytes(RegionId peer) const { return accounts_[peer].granted; }
  // Granted to any sender, and not known to be spent.
  [[nodiscard]] std::uint64_t unseen_bytes() const;
  // Whether a sender waits for the budget.
  [[nodiscard]] bool wanting() const;

 private:
  struct Account {
    std::uint64_t spent = 0;
    std::uint64_t granted = 0;
    std::uint64_t wanted = 0;  // Like the others, counted from the start of the session.
  };

  std::vector<Account> accounts_;
  std::size_t turn_ = 0;
};

}  // namespace headwater
