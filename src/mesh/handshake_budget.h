// Keeps new connections within the budgets of both ends.
//
// A connection's first packets come unasked. So each hub may send a peer only a small, fixed rate
// of them, which both ends work out from the cluster file, and the peer keeps room for them while
// it lacks connections. The rest of a handshake waits until each end has room, ahead of bulk data.
#pragma once

#include <vector>

#include "base/ids.h"
#include "headwater/types.h"
#include "mesh/budget.h"

namespace headwater {

// A frame with no data, with its headers, its answer and their acknowledgements.
inline constexpr double kSmallFrameBytes = 250;

class HandshakeBudget {
 public:
  HandshakeBudget(RegionId self, Budget& egress, Budget& ingress)
      : self_(self), egress_(egress), ingress_(ingress) {}

  // `budgets` has each region's, in bytes a second.
  void Reconfigure(const std::vector<double>& budgets);

  // How long the unasked traffic between this hub and the peer takes to afford these bytes.
  [[nodiscard]] Duration TimeFor(RegionId peer, double bytes) const;
  [[nodiscard]] std::size_t DialsAllowed(RegionId peer, Instant now) const;
  void OnDial(RegionId peer, Instant now);
  // `missing` has, for each region, the connections that it has yet to open to this hub.
  void Expect(const std::vector<std::size_t>& missing);

  // Whether a handshake may begin, which is then paid for. The rest is as for Budget::Allows.
  bool Admit(double unseen_out_bytes, double unseen_in_bytes, Instant now);
  // While a handshake waits, bulk data must too.
  [[nodiscard]] bool waiting(Instant now) const { return now < waits_until_; }

 private:
  struct Peer {
    double unasked_bytes_per_s = 0;
    Instant dialled_at;
    Instant dials_paid_at;
  };

  RegionId self_;
  Budget& egress_;
  Budget& ingress_;
  std::vector<Peer> peers_;
  Instant waits_until_;
};

}  // namespace headwater
