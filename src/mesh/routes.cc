#include "mesh/routes.h"

#include <algorithm>
#include <utility>

namespace headwater {
namespace {

// Longer than all need to notice that a hub has died, and to say so. Otherwise they would offer
// each other ever longer routes to it.
constexpr Duration kSteadyFor = std::chrono::seconds(3);

}  // namespace

std::set<RegionId> Routes::Cuts() const {
  std::set<RegionId> cuts;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    if (peer != self_ && !direct(peer)) cuts.insert(peer);
  }
  return cuts;
}

std::optional<std::uint32_t> Routes::Onward(RegionId peer, RegionId target) const {
  const Reach& reach = neighbours_[peer].reach;
  if (peer == target || !direct(peer) || target >= reach.regions) return std::nullopt;
  if (!reach.cuts.contains(target)) return 0;
  const auto detour = reach.detours.find(target);
  return detour == reach.detours.end() ? std::nullopt : std::optional(detour->second);
}

Relays Routes::RelaysTo(RegionId target, RegionId origin) const {
  Relays best;
  std::vector<RegionId>& relays = best.neighbours;
  for (RegionId peer = 0; peer < neighbours_.size(); ++peer) {
    const std::optional<std::uint32_t> onward = Onward(peer, target);
    if (!onward || peer == origin || (origin != self_ && !neighbours_[peer].reach.chains)) continue;
    if (relays.empty() || *onward < best.onward) best = {.onward = *onward};
    if (*onward == best.onward) relays.push_back(peer);
  }
  double widest = 0;
  for (const RegionId peer : relays) widest = std::max(widest, neighbours_[peer].bytes_per_s);
  std::erase_if(relays, [&](RegionId peer) { return neighbours_[peer].bytes_per_s < widest / 2; });
  std::ranges::sort(relays, {}, [&](RegionId peer) { return round_trip(peer); });
  return best;
}

std::map<RegionId, std::uint32_t> Routes::SteadyDetours(Instant now) {
  std::map<RegionId, std::uint32_t> steady;
  const std::map<RegionId, Detour> before = std::exchange(detours_, {});
  for (const RegionId target : Cuts()) {
    // As for any other hub's item, since the target is no relay anyway.
    const Relays relays = RelaysTo(target, /*origin=*/target);
    const std::uint32_t count = relays.onward + 1;
    if (relays.neighbours.empty() || count + 2 >= neighbours_.size()) continue;
    const auto known = before.find(target);
    const bool same = known != before.end() && known->second.relays == count;
    const Detour& detour = detours_[target] = same ? known->second : Detour{count, now};
    if (now - detour.since >= kSteadyFor) steady[target] = count;
  }
  return steady;
}

}  // namespace headwater
