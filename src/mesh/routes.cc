#include "mesh/routes.h"

#include <algorithm>

namespace headwater {

std::set<RegionId> Routes::Cuts() const {
  std::set<RegionId> cuts;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    if (peer != self_ && !direct(peer)) cuts.insert(peer);
  }
  return cuts;
}

std::vector<RegionId> Routes::Relays(RegionId target) const {
  std::vector<RegionId> relays;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    const Neighbour& neighbour = neighbours_[peer];
    if (peer != target && direct(peer) && target < neighbour.regions &&
        !neighbour.cuts.contains(target)) {
      relays.push_back(peer);
    }
  }
  double widest = 0;
  for (const RegionId peer : relays) widest = std::max(widest, neighbours_[peer].bytes_per_s);
  std::erase_if(relays, [&](RegionId peer) { return neighbours_[peer].bytes_per_s < widest / 2; });
  std::ranges::sort(relays, {}, [&](RegionId peer) { return round_trip(peer); });
  return relays;
}

}  // namespace headwater
