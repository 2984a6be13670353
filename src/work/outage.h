// The one rule for what regions did while no versions were made. Each has then trained by itself,
// and may have come most of the way to the same place. So one version takes the mean of their
// models, with no gain, and what misses that version is as old as the outage was long.
// global/leader/appraisal.h decides which work ends an outage.
#pragma once

#include <algorithm>
#include <cstdint>
#include <set>

#include "base/ids.h"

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

// An outage that ended without some region's work. Zeros if there is none.
struct MissedOutage {
  VersionNumber version = 0;  // That ended it.
  std::uint64_t length = 0;

  // How much older that makes the region's long work from `base`, if it is to follow `parent`.
  [[nodiscard]] std::uint64_t AddedAge(VersionNumber base, VersionNumber parent) const {
    return base < version && version <= parent ? length : 0;
  }
  bool operator==(const MissedOutage&) const = default;
};

struct Outage {
  VersionNumber version = 0;  // That ended it.
  double length = 0;
  std::set<RegionId> regions;  // Whose work that version holds.

  [[nodiscard]] bool EndedAfter(VersionNumber base) const { return base < version; }
  [[nodiscard]] MissedOutage MissedBy(RegionId region) const {
    if (regions.contains(region)) return {};
    return {version, static_cast<std::uint64_t>(length)};
  }
};

}  // namespace headwater
