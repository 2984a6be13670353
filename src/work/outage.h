// The one rule for what regions did while no versions were made. Each has then trained by itself,
// and may have come most of the way to the same place. So one version takes the mean of their
// models, with no gain, and what misses that version is as old as the outage was long.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>

#include "base/ids.h"
#include "work/lateness.h"

namespace headwater {

// Fewer steps than the momentum remembers bear its gain.
inline constexpr double kLongSteps = 45;

// The length of some work, in versions of `usual_steps`. Zero unless it is long.
constexpr double LengthOf(double steps, double usual_steps) {
  return usual_steps > 0 && steps > std::max(kLongSteps, 4 * usual_steps) ? steps / usual_steps : 0;
}

// What counts as usual after this work. An outage must not become the usual, but a new pace must.
constexpr double UsualAfter(double steps, double length) {
  return steps / std::max(1.0, length / 4);
}

// A busy machine stalls for less.
constexpr bool TookLong(double took_s) { return took_s > 2; }

// The version that ended an outage.
struct Outage {
  VersionNumber version = 0;
  double length = 0;
  std::set<RegionId> regions;  // Whose work it holds.
};

struct Prospect {
  bool ends_outage = false;  // The run has hardly moved since the work began.
  double discount = 1;       // Below 1 if the outage has ended without it.
};

// For a region's work of this length and base, if it is to follow version `parent`.
inline Prospect ProspectOf(RegionId region, double length, VersionNumber base, VersionNumber parent,
                           const Outage& last, std::uint64_t max_staleness) {
  const bool follows = base < last.version && last.version <= parent;
  const bool missed = follows && !last.regions.contains(region);
  const std::uint64_t age =
      AgeOf(base, parent) + (missed ? static_cast<std::uint64_t>(last.length) : 0);
  // If that version holds the region's earlier work, this work goes on from there.
  const std::uint64_t passed = follows && !missed ? AgeOf(last.version, parent) : age;
  if (length > 2 * static_cast<double>(passed + 1)) return {.ends_outage = true};
  return {.discount = missed && length > 0 ? Discount(age, max_staleness) : 1};
}

}  // namespace headwater
