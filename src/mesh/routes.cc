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

std::vector<Relays> Routes::ByLength(RegionId target, RegionId origin, bool only_steady) const {
  std::map<std::uint32_t, std::map<RegionId, double>> widths;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    if (peer == origin || (only_steady && !neighbours_[peer].steady)) continue;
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

// A route that leads back here is no wider than its own last part, so it is never taken. A hub that
// has just come may be in a crash loop, and what it takes would be lost. No route by way of it is
// on offer yet, so one that avoids it can't lead back to it.
Relays Routes::RelaysTo(RegionId target, RegionId origin, std::uint32_t limit) const {
  Relays best;
  for (const bool only_steady : {true, false}) {
    for (Relays& relays : ByLength(target, origin, only_steady)) {
      const bool is_better = best.neighbours.empty() || relays.width > kFarWider * best.width;
      if (relays.onward < limit && is_better) best = std::move(relays);
    }
    if (!best.neighbours.empty()) break;
  }
  return best;
}

// Each length has its own clock, so a route that comes and goes takes no other off the offer.
std::multimap<RegionId, Detour> Routes::SteadyDetours(Instant now) {
  std::multimap<RegionId, Detour> steady;
  for (Neighbour& neighbour : neighbours_) {
    if (neighbour.round_trip && !neighbour.since) neighbour.since = now;
    neighbour.steady = neighbour.since && now - *neighbour.since >= kSteadyFor;
  }
  const auto before = std::exchange(since_, {});
  for (const RegionId target : Cuts()) {
    std::optional<double> offered_width;
    // As for any other hub's item, since the target is no relay anyway.
    for (const Relays& relays : ByLength(target, /*origin=*/target, /*only_steady=*/false)) {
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
