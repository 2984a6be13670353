// Which neighbour carries traffic for which region.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"

namespace headwater {

// What a hub tells its neighbours of its routes.
struct Reach {
  std::set<RegionId> cuts;  // The regions that it can't reach directly,
  std::size_t regions = 0;  // of so many. None until it has said.
  // Those of them that it reaches by relays, and by how many.
  std::map<RegionId, std::uint32_t> detours;
  bool chains = false;  // It relays what has been relayed before, as earlier releases don't.

  friend bool operator==(const Reach&, const Reach&) = default;
};

// The neighbours that are the fewest relays from a region, nearest first.
struct Relays {
  std::vector<RegionId> neighbours;
  std::uint32_t onward = 0;  // How many relays follow them.
};

class Routes {
 public:
  Routes(RegionId self, std::size_t regions) : self_(self), neighbours_(regions) {}

  void Grow(std::size_t regions) { neighbours_.resize(regions); }

  // Empty when this hub's session to `peer` is down.
  void SetDirect(RegionId peer, std::optional<Duration> round_trip) {
    neighbours_[peer].round_trip = round_trip;
  }
  void SetReach(RegionId peer, Reach reach) { neighbours_[peer].reach = std::move(reach); }
  // What the link of `peer` takes in, as it last said.
  void SetWidth(RegionId peer, double bytes_per_s) { neighbours_[peer].bytes_per_s = bytes_per_s; }

  [[nodiscard]] bool direct(RegionId peer) const { return round_trip(peer).has_value(); }
  [[nodiscard]] std::optional<Duration> round_trip(RegionId peer) const {
    return neighbours_[peer].round_trip;
  }
  [[nodiscard]] double width(RegionId peer) const { return neighbours_[peer].bytes_per_s; }
  // The peers that this hub can't reach directly.
  [[nodiscard]] std::set<RegionId> Cuts() const;
  // For an item from `origin`. A step needs every parcel, so those with a far thinner link than the
  // widest are left out.
  [[nodiscard]] Relays RelaysTo(RegionId target, RegionId origin) const;
  // As in Reach. Call it often: it has only those that have stayed the same for a while.
  std::map<RegionId, std::uint32_t> SteadyDetours(Instant now);

 private:
  struct Neighbour {
    std::optional<Duration> round_trip;
    Reach reach;
    double bytes_per_s = 0;
  };
  struct Detour {
    std::uint32_t relays = 0;
    Instant since;
  };

  // How many relays `peer` needs for `target`. Empty if it has no route.
  [[nodiscard]] std::optional<std::uint32_t> Onward(RegionId peer, RegionId target) const;

  RegionId self_;
  std::vector<Neighbour> neighbours_;
  std::map<RegionId, Detour> detours_;
};

}  // namespace headwater
