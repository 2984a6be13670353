// Follows what a hub's own link carries, when that is less than its budget.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <set>

#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"

namespace headwater {

// The shortest recent delay on a path. It forgets, so that neither a longer route nor drifting
// clocks are taken for a queue for ever.
class DelayFloor {
 public:
  void Add(Instant now, Duration delay);
  [[nodiscard]] Duration value() const { return std::min(current_, previous_); }

 private:
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  int samples_ = 0;
  Instant since_;
};

enum class Direction { kOut, kIn };

// What crossed a link in one direction.
struct Crossed {
  double wire_bytes = 0;
  double bulk_bytes = 0;  // Among those, the data of bulk connections.
};

// A standing queue at this hub's link delays every frame in that direction, whichever the peer. So
// one frame that came in time clears the link, and a slow peer can't lower the estimate. When none
// did for a while, what the link delivered is its capacity. From there the estimate climbs slowly,
// and then ever faster.
//
// A longer route delays every frame too. But a queue stands only while the link is busy, and
// delivers all that it can. A delay that outlasts that is the route's, and lowers nothing.
//
// A link that has fallen to a small part of the estimate loses the probes too. It shows as data
// that goes on trickling through, while nothing comes in time from any of several peers.
class LinkEstimator {
 public:
  LinkEstimator(double budget_bytes_per_s, std::size_t peers, Instant now);

  // A link that was found to carry less than the old budget keeps its estimate.
  void Reconfigure(double budget_bytes_per_s, std::size_t peers);
  // This part of the link has grown or shrunk, and the link is as good as it was.
  void Scale(double factor);

  // Since the last call.
  void OnDelivered(Instant now, Crossed out, Crossed in);
  // A frame to or from `peer` took `delay` longer than the floor of its path. Only a probe counts
  // against the link, since other frames may have waited in their own socket.
  void OnDelay(Instant now, Direction direction, RegionId peer, Duration delay, bool probe);
  // A probe was sent.
  void OnProbe(RegionId peer);

  // In the worse direction.
  [[nodiscard]] double capacity_bytes_per_s() const { return capacity_; }
  // Below the capacity while a queue drains.
  [[nodiscard]] double pace_bytes_per_s(Instant now) const;
  // How often to probe some peer. Empty while the link is idle.
  [[nodiscard]] std::optional<Duration> probe_gap(Instant now) const;

 private:
  struct Delivery {
    Instant from;
    std::array<Crossed, 2> crossed;  // By direction.
  };
  // The frames since the last one that came in time.
  struct LateRun {
    Instant since;
    Instant last;
    // Of its probes.
    int probes = 0;
    RegionId first_peer = 0;
    bool several_peers = false;
    Duration least_delay = Duration::max();
  };
  // The falls since a frame last came in time.
  struct Decline {
    double capacity_before = 0;
    double most_delivered_bytes_per_s = 0;
  };
  // The time since a frame came in time, or the link carried no bulk data.
  struct Doubt {
    Instant since;
    std::set<RegionId> probed;
  };
  struct Way {
    Doubt doubt;
    Instant bulk_at;
    std::optional<LateRun> late;
    std::optional<Decline> decline;
    Duration route{};  // What every path has gained, until their floors show it.
  };

  void CheckSwamped(Instant now, Direction direction, double bulk_bytes);
  void Judge(Instant now, Direction direction, Duration delay);
  [[nodiscard]] bool busy(Direction direction) const;
  [[nodiscard]] double delivered_bytes_per_s(Direction direction) const;
  [[nodiscard]] double used_share() const;
  void Fall(Instant now, double bytes_per_s, Duration delay);

  double budget_;
  std::size_t peers_;
  double capacity_;
  Instant now_;
  std::deque<Delivery> deliveries_;
  std::array<Way, 2> ways_;  // By direction.
  double calm_s_ = 0;
  double drain_share_ = 1;
  Instant drain_until_;
};

}  // namespace headwater
