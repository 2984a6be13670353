// Which neighbour carries traffic for which region.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"

namespace headwater {

class Routes {
 public:
  Routes(RegionId self, std::size_t regions) : self_(self), neighbours_(regions) {}

  void Grow(std::size_t regions) { neighbours_.resize(regions); }

  // Empty when this hub's session to `peer` is down.
  void SetDirect(RegionId peer, std::optional<Duration> round_trip) {
    neighbours_[peer].round_trip = round_trip;
  }
  // The regions that `peer` says it can't reach directly, of the first `regions`.
  void SetCuts(RegionId peer, std::set<RegionId> cuts, std::size_t regions) {
    neighbours_[peer].cuts = std::move(cuts);
    neighbours_[peer].regions = regions;
  }
  // What the link of `peer` takes in, as it last said.
  void SetWidth(RegionId peer, double bytes_per_s) { neighbours_[peer].bytes_per_s = bytes_per_s; }

  [[nodiscard]] bool direct(RegionId peer) const { return round_trip(peer).has_value(); }
  [[nodiscard]] std::optional<Duration> round_trip(RegionId peer) const {
    return neighbours_[peer].round_trip;
  }
  [[nodiscard]] double width(RegionId peer) const { return neighbours_[peer].bytes_per_s; }
  // The peers that this hub can't reach directly.
  [[nodiscard]] std::set<RegionId> Cuts() const;
  // The neighbours that reach `target`, nearest first. A step needs every parcel, so those with a
  // far thinner link than the widest are left out.
  [[nodiscard]] std::vector<RegionId> Relays(RegionId target) const;

 private:
  struct Neighbour {
    std::optional<Duration> round_trip;
    std::set<RegionId> cuts;
    std::size_t regions = 0;  // How many it knows. None until it has said.
    double bytes_per_s = 0;
  };

  RegionId self_;
  std::vector<Neighbour> neighbours_;
};

}  // namespace headwater
