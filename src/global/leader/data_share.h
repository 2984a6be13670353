// Messages go ahead of the versions' parcels, so those that grow with the user's data sets, bars
// and sites keep to a share of the links.
#pragma once

#include <algorithm>

#include "config/config.h"

namespace headwater {

// For one hub. The leader hears from all the others, and sends each entry to them all.
// `link_bytes_per_s` is what some link has been found to carry, if that is known.
inline double DataBytesPerS(const ClusterConfig& config, double link_bytes_per_s = 0) {
  constexpr double kShare = 0.1;
  constexpr double kLeast = 256;
  constexpr double kMost = 128 << 10;
  double thinnest = link_bytes_per_s > 0 ? link_bytes_per_s : kMost * kMaxRegions / kShare;
  int others = -1;
  for (const RegionConfig& region : config.regions) {
    if (region.removed) continue;
    ++others;
    if (region.budget_mbit_s > 0) thinnest = std::min(thinnest, region.budget_mbit_s * 1e6 / 8);
  }
  return others > 0 ? std::clamp(kShare * thinnest / others, kLeast, kMost) : kMost;
}

}  // namespace headwater
