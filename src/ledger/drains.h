// The bits of proto::Drains.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "proto/manifest.pb.h"

namespace headwater {

inline constexpr std::uint64_t kWholeRun = ~std::uint64_t{0};

inline std::uint64_t BitOf(RegionId region) { return std::uint64_t{1} << region.value(); }

inline bool IsDrained(const proto::Drains& drains, RegionId region) {
  return (drains.regions() & BitOf(region)) != 0;
}

// The wish that `regions` be drained or resumed, and the others stay as `known` has them.
inline proto::Drains WishFor(proto::Drains known, std::uint64_t regions, bool drained) {
  known.set_regions(drained ? known.regions() | regions : known.regions() & ~regions);
  return known;
}

}  // namespace headwater
