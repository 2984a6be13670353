// A payload of a hub with several stripes is made of one part for each.
#pragma once

#include <algorithm>
#include <span>

#include "base/layout.h"
#include "proto/manifest.pb.h"

namespace headwater {

// `parts` has one for each stripe.
proto::PayloadRef JoinParts(std::span<const proto::PayloadRef> parts);

// Whether it was stored by hubs of so many stripes.
bool HasParts(const proto::PayloadRef& payload, std::uint32_t stripes);

// What that stripe's store holds of it.
proto::PayloadRef PartOf(const proto::PayloadRef& payload, StripeId stripe);

// How many of the newest versions every stripe knows its parts of: those that its disk usually has.
inline std::uint64_t RecentVersions(std::uint64_t checkpoint_every) {
  return 2 * std::min<std::uint64_t>(checkpoint_every, 127) + 2;
}

}  // namespace headwater
