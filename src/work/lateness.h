// The one rule for old work, in both tiers. Work is as old as the version that it was trained from:
// its age is how far that version is behind the parent of the version that would hold it.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/ids.h"

namespace headwater {

constexpr std::uint64_t AgeOf(VersionNumber base, VersionNumber parent) {
  return parent > base ? parent - base : 0;
}

// Whether such work no longer counts in full.
constexpr bool IsStale(VersionNumber base, VersionNumber parent, std::uint64_t max_staleness) {
  return AgeOf(base, parent) > max_staleness;
}

// What work of this age is multiplied by. Work that is at most S versions old counts in full.
// Older work is rebased, so that all that a region did while it was away counts for no more than
// S + 1 versions of its fresh work.
constexpr double Discount(std::uint64_t age, std::uint64_t max_staleness) {
  return std::min(1.0, static_cast<double>(max_staleness + 1) / (static_cast<double>(age) + 1));
}

// Older work would keep less than an eighth of its weight, and is refused.
constexpr std::uint64_t OldestAge(std::uint64_t max_staleness) { return 8 * max_staleness + 7; }

constexpr bool TooOld(VersionNumber base, VersionNumber parent, std::uint64_t max_staleness) {
  return AgeOf(base, parent) > OldestAge(max_staleness);
}

}  // namespace headwater
