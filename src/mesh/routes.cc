#include "mesh/routes.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace headwater {
namespace {

// Longer than all need to notice that a hub has died, and to say so. Otherwise they would offer
// each other ever longer routes to it.
constexpr Duration kSteadyFor = std::chrono::seconds(3);
// What makes a route worth one more relay's budget.
constexpr double kFarWider = 3;
constexpr double kLossyWidth = 1.0 / 16;

}  // namespace

std::set<RegionId> Routes::Cuts() const {
  std::set<RegionId> cuts;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    if (peer != self_ && !direct(peer)) cuts.insert(peer);
  }
  return cuts;
}

bool Routes::SetLossy(std::set<RegionId> peers) {
  lossy_ = std::move(peers);
  bool changed = false;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    const Relays relays = lossy_.contains(peer) ? Shortest(peer, self_, 0) : Relays();
    const bool shunned =
        relays.onward == 0 && std::ranges::any_of(relays.neighbours, [&](RegionId relay) {
          return !IsLossyRelay(relay, peer) && kFarWider * width(relay) > width(peer);
        });
    changed = std::exchange(neighbours_[peer].shunned, shunned) != shunned || changed;
  }
  return changed;
}

bool Routes::IsLossyRelay(RegionId peer, RegionId target) const {
  return lossy_.contains(peer) || neighbours_[peer].reach.lossy.contains(target);
}

std::optional<Detour> Routes::Onward(RegionId peer, RegionId target) const {
  const Reach& reach = neighbours_[peer].reach;
  if (peer == target || !direct(peer) || target >= reach.regions) return std::nullopt;
  if (!reach.cuts.contains(target)) {
    return Detour{0, width(peer) * (IsLossyRelay(peer, target) ? kLossyWidth : 1)};
  }
  const auto detour = reach.detours.find(target);
  if (detour == reach.detours.end()) return std::nullopt;
  return Detour{detour->second.relays, std::min(detour->second.width, width(peer))};
}

Relays Routes::Shortest(RegionId target, RegionId origin, std::uint32_t least) const {
  Relays best;
  std::vector<RegionId>& relays = best.neighbours;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    const std::optional<Detour> onward = Onward(peer, target);
    if (!onward || onward->relays < least || peer == origin) continue;
    if (relays.empty() || onward->relays < best.onward) best = {.onward = onward->relays};
    if (onward->relays > best.onward) continue;
    relays.push_back(peer);
    best.width = std::max(best.width, onward->width);
  }
  std::erase_if(relays,
                [&](RegionId peer) { return Onward(peer, target).value().width < best.width / 2; });
  std::ranges::sort(relays, {}, [&](RegionId peer) { return round_trip(peer); });
  return best;
}

// A neighbour that is one relay farther is as far as this hub, so its route doesn't lead back here.
Relays Routes::RelaysTo(RegionId target, RegionId origin) const {
  Relays shortest = Shortest(target, origin, 0);
  if (origin != self_) return shortest;
  Relays longer = Shortest(target, origin, shortest.onward + 1);
  const bool pays =
      longer.onward == shortest.onward + 1 && longer.width > kFarWider * shortest.width;
  return pays ? longer : shortest;
}

std::map<RegionId, Detour> Routes::SteadyDetours(Instant now) {
  std::map<RegionId, Detour> steady;
  const std::map<RegionId, Lasting> before = std::exchange(detours_, {});
  for (const RegionId target : Cuts()) {
    // As for any other hub's item, since the target is no relay anyway.
    const Relays relays = RelaysTo(target, /*origin=*/target);
    const std::uint32_t count = relays.onward + 1;
    if (relays.neighbours.empty() || count + 2 >= neighbours_.size()) continue;
    const auto known = before.find(target);
    const bool same = known != before.end() && known->second.relays == count;
    const Lasting& detour = detours_[target] = same ? known->second : Lasting{count, now};
    if (now - detour.since < kSteadyFor) continue;
    steady[target] = {count, std::exp2(std::logb(std::max(1.0, relays.width)))};
  }
  return steady;
}

}  // namespace headwater
