// Which neighbour carries traffic for which region.
#pragma once

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"

namespace headwater {

struct Detour {
  std::uint32_t relays = 0;
  // Of the thinnest relay's link, in bytes a second. A power of two, so that it is seldom news.
  double width = std::numeric_limits<double>::infinity();

  friend bool operator==(const Detour&, const Detour&) = default;
};

// What a hub tells its neighbours of its routes.
struct Reach {
  std::set<RegionId> cuts;  // The regions that it can't reach directly,
  std::size_t regions = 0;  // of so many. None until it has said.
  // Those of them that it reaches by relays: the shortest route, and any that is far wider.
  std::multimap<RegionId, Detour> detours;
  std::set<RegionId> lossy;  // Its paths to these lose many packets.

  friend bool operator==(const Reach&, const Reach&) = default;
};

// Neighbours that are equally many relays from a region, nearest first.
struct Relays {
  std::vector<RegionId> neighbours;
  std::uint32_t onward = 0;  // How many relays follow them.
  double width = 0;          // Of the widest of these routes, at its thinnest.
};

class Routes {
 public:
  Routes(RegionId self, std::size_t regions) : self_(self), neighbours_(regions) {}

  void Grow(std::size_t regions) { neighbours_.resize(regions); }

  // Empty when this hub's session to `peer` is down.
  void SetDirect(RegionId peer, std::optional<Duration> round_trip) {
    Neighbour& neighbour = neighbours_[peer];
    neighbour.round_trip = round_trip;
    if (round_trip) return;
    neighbour.since.reset();
    neighbour.steady = false;
  }
  void SetReach(RegionId peer, Reach reach) { neighbours_[peer].reach = std::move(reach); }
  // What the link of `peer` takes in, as it last said.
  void SetWidth(RegionId peer, double bytes_per_s) { neighbours_[peer].bytes_per_s = bytes_per_s; }

  // A lossy path counts as cut while one relay has sound paths to both ends. Where a hub's own link
  // loses the packets, none has. Returns whether that has changed for some path.
  bool SetLossy(std::set<RegionId> peers);

  [[nodiscard]] const std::set<RegionId>& lossy() const { return lossy_; }
  [[nodiscard]] bool direct(RegionId peer) const {
    return round_trip(peer) && !neighbours_[peer].shunned;
  }
  [[nodiscard]] std::optional<Duration> round_trip(RegionId peer) const {
    return neighbours_[peer].round_trip;
  }
  [[nodiscard]] double width(RegionId peer) const { return neighbours_[peer].bytes_per_s; }
  // The peers that this hub can't reach directly.
  [[nodiscard]] std::set<RegionId> Cuts() const;
  // For an item from `origin`: the shortest routes, unless longer ones are far wider. Fewer than
  // `limit` relays follow the neighbour.
  [[nodiscard]] Relays RelaysTo(RegionId target, RegionId origin,
                                std::uint32_t limit = UINT32_MAX) const;
  // As in Reach. Call it often: it has only routes of lengths that have been there for a while.
  std::multimap<RegionId, Detour> SteadyDetours(Instant now);

 private:
  struct Neighbour {
    std::optional<Duration> round_trip;
    Reach reach;
    double bytes_per_s = 0;
    bool shunned = false;
    std::optional<Instant> since;  // Of the session.
    bool steady = false;
  };

  [[nodiscard]] bool IsLossyRelay(RegionId peer, RegionId target) const;
  // For each route of `peer`: the relays after it, and the width with its own link.
  [[nodiscard]] std::vector<Detour> Onward(RegionId peer, RegionId target) const;
  // Shortest first. A step needs every parcel, so routes far thinner than the widest of their
  // length are left out.
  [[nodiscard]] std::vector<Relays> ByLength(RegionId target, RegionId origin,
                                             bool only_steady) const;

  RegionId self_;
  std::vector<Neighbour> neighbours_;
  std::map<std::pair<RegionId, std::uint32_t>, Instant> since_;  // By target and relays.
  std::set<RegionId> lossy_;
};

}  // namespace headwater
