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
// counts the hubs that take part. Each of a hub's `stripes` has an equal share of its link, and
// can't use another's.

// The seconds that the busiest owner's link needs for a version, for each byte of a delta.
double SecondsPerByte(const SlicePlan& plan, std::span<const double> rates, std::uint32_t hubs,
                      std::uint32_t stripes = 1);

// Deals `shards` so that all links finish together, moving as few as it can from `previous`. Some
// rate must be positive.
SlicePlan DealShards(const SlicePlan& previous, std::uint32_t shards, std::span<const double> rates,
                     std::uint32_t hubs, std::uint32_t stripes = 1);

}  // namespace headwater
