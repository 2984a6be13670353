// Follows what a hub's own link carries, when that is less than its budget.
#pragma once

#include <algorithm>
#include <deque>

#include "base/time.h"
#include "headwater/types.h"

namespace headwater {

// The shortest recent round trip of a path. It forgets, so that a longer route isn't taken for a
// queue for ever.
class RoundTripFloor {
 public:
  void Add(Instant now, Duration round_trip);
  [[nodiscard]] Duration value() const { return std::min(current_, previous_); }

 private:
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  int samples_ = 0;
  Instant since_;
};

// A queue at this hub's link delays the round trips to all peers; a queue at a peer's delays only
// that peer's. So the rate falls, to what was delivered, only when several peers in a row answer
// late. It climbs slowly near that rate and then ever faster.
class LinkEstimator {
 public:
  LinkEstimator(double budget_bytes_per_s, std::size_t peers, Instant now);

  // `wire_bytes` crossed the link since the last call, each way.
  void OnDelivered(Instant now, double out_wire_bytes, double in_wire_bytes);
  // A round trip to `peer` took `delay` longer than its floor.
  void OnDelay(Instant now, RegionId peer, Duration delay);

  [[nodiscard]] double capacity_bytes_per_s() const { return capacity_; }
  // Below the capacity while a queue drains.
  [[nodiscard]] double pace_bytes_per_s(Instant now) const;
  // Whether there is enough traffic for round trips to say anything.
  [[nodiscard]] bool loaded() const;

 private:
  struct Delivery {
    Instant from;
    double out_bytes;
    double in_bytes;
  };
  struct Late {
    Instant at;
    RegionId peer;
    Duration delay;
  };

  [[nodiscard]] double delivered_bytes_per_s() const;
  void Fall(Instant now, Duration delay);

  double budget_;
  std::size_t peers_;
  double capacity_;
  Instant now_;
  std::deque<Delivery> deliveries_;
  std::deque<Late> late_;  // The answers since the last one that came in time.
  double calm_s_ = 0;
  double drain_share_ = 1;
  Instant drain_until_;
};

}  // namespace headwater
