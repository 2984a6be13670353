// Which hub combines which shard.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "headwater/types.h"

namespace headwater {

// Each shard's owner.
using SlicePlan = std::vector<RegionId>;

// In these, `rates` has each region's link rate, or zero if the region may own nothing, and `hubs`
// counts the hubs that take part.

// The seconds that the busiest owner's link needs for a version, for each byte of a delta.
double SecondsPerByte(const SlicePlan& plan, std::span<const double> rates, std::uint32_t hubs);

// Deals `shards` so that all links finish together, moving as few as it can from `previous`. Some
// rate must be positive. Each of the `stripes` gets the same mix of owners, as near as shards
// allow.
SlicePlan DealShards(const SlicePlan& previous, std::uint32_t shards, std::span<const double> rates,
                     std::uint32_t hubs, std::uint32_t stripes = 1);

// The pieces and slices that each stripe of the region's hub sends for a version. Each receives as
// many. They are equal while there is no plan.
std::vector<double> LoadsOfStripes(std::span<const RegionId> plan, RegionId region,
                                   std::uint32_t hubs, std::uint32_t stripes);

}  // namespace headwater
