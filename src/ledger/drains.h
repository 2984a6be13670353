// The bits of proto::Drains.
#pragma once

#include <cstdint>

#include "base/ids.h"
#include "proto/order.pb.h"

namespace headwater {

inline constexpr std::uint64_t kWholeRun = ~std::uint64_t{0};

inline std::uint64_t BitOf(RegionId region) { return std::uint64_t{1} << region.value(); }

inline bool IsDrained(const proto::Drains& drains, RegionId region) {
  return (drains.regions() & BitOf(region)) != 0;
}

inline bool IsFrozen(const proto::Drains& drains, RegionId region) {
  return (drains.frozen() & BitOf(region)) != 0;
}

inline proto::DrainLevel LevelOf(const proto::Drains& drains, RegionId region) {
  if (IsFrozen(drains, region)) return proto::FROZEN;
  return IsDrained(drains, region) ? proto::DRAINED : proto::NOT_DRAINED;
}

inline proto::Drains After(proto::Drains drains, const proto::Order::Drain& order) {
  const std::uint64_t named = order.regions();
  drains.set_regions(order.level() == proto::NOT_DRAINED ? drains.regions() & ~named
                                                         : drains.regions() | named);
  drains.set_frozen(drains.regions() &
                    (drains.frozen() | (order.level() == proto::FROZEN ? named : 0)));
  return drains;
}

}  // namespace headwater
