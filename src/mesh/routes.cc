#include "mesh/routes.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace headwater {
namespace {

// Longer than all need to notice that a hub has died, and to say so. Otherwise they would offer
// each other ever longer routes to it.
constexpr Duration kSteadyFor = std::chrono::seconds(3);
// What makes a route worth more relays' budgets.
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
    const Relays relays = lossy_.contains(peer) ? RelaysTo(peer, self_, /*limit=*/1) : Relays();
    const bool shunned = std::ranges::any_of(relays.neighbours, [&](RegionId relay) {
      return !IsLossyRelay(relay, peer) && kFarWider * width(relay) > width(peer);
    });
    changed = std::exchange(neighbours_[peer].shunned, shunned) != shunned || changed;
  }
  return changed;
}

bool Routes::IsLossyRelay(RegionId peer, RegionId target) const {
  return lossy_.contains(peer) || neighbours_[peer].reach.lossy.contains(target);
}

std::vector<Detour> Routes::Onward(RegionId peer, RegionId target) const {
  const Reach& reach = neighbours_[peer].reach;
  if (peer == target || !direct(peer) || target >= reach.regions) return {};
  if (!reach.cuts.contains(target)) {
    return {{0, width(peer) * (IsLossyRelay(peer, target) ? kLossyWidth : 1)}};
  }
  std::vector<Detour> routes;
  for (auto [detour, end] = reach.detours.equal_range(target); detour != end; ++detour)
    routes.push_back({detour->second.relays, std::min(detour->second.width, width(peer))});
  return routes;
}

std::vector<Relays> Routes::ByLength(RegionId target, RegionId origin) const {
  std::map<std::uint32_t, std::map<RegionId, double>> widths;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    if (peer == origin) continue;
    for (const Detour& route : Onward(peer, target)) widths[route.relays][peer] = route.width;
  }
  std::vector<Relays> all;
  for (const auto& [onward, by_peer] : widths) {
    Relays& relays = all.emplace_back(Relays{.onward = onward});
    for (const auto& [peer, width] : by_peer) relays.width = std::max(relays.width, width);
    for (const auto& [peer, width] : by_peer) {
      if (width >= relays.width / 2) relays.neighbours.push_back(peer);
    }
    std::ranges::sort(relays.neighbours, {}, [&](RegionId peer) { return round_trip(peer); });
  }
  return all;
}

// A route that leads back here is no wider than its own last part, so it is never taken.
Relays Routes::RelaysTo(RegionId target, RegionId origin, std::uint32_t limit) const {
  Relays best;
  for (Relays& relays : ByLength(target, origin)) {
    if (relays.onward < limit && (best.neighbours.empty() || relays.width > kFarWider * best.width))
      best = std::move(relays);
  }
  return best;
}

// Each length has its own clock, so a route that comes and goes takes no other off the offer.
std::multimap<RegionId, Detour> Routes::SteadyDetours(Instant now) {
  std::multimap<RegionId, Detour> steady;
  const auto before = std::exchange(since_, {});
  for (const RegionId target : Cuts()) {
    std::optional<double> offered_width;
    // As for any other hub's item, since the target is no relay anyway.
    for (const Relays& relays : ByLength(target, /*origin=*/target)) {
      const std::uint32_t count = relays.onward + 1;
      if (count + 2 >= neighbours_.size()) break;
      const auto known = before.find({target, count});
      const Instant since = since_[{target, count}] = known == before.end() ? now : known->second;
      if (now - since < kSteadyFor) continue;
      if (offered_width && relays.width <= kFarWider * *offered_width) continue;
      offered_width = relays.width;
      steady.emplace(target, Detour{count, std::exp2(std::logb(std::max(1.0, relays.width)))});
    }
  }
  return steady;
}

}  // namespace headwater
