// Which regions vote. A run begins with the cluster file's replicas, and its ledger changes them.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace headwater {

inline constexpr std::uint32_t kMaxVoters = 8;
// After a change. With two, no voter may die, and no spare may become a head.
inline constexpr std::uint32_t kFewestVoters = 3;

struct Voters {
  std::uint64_t changes = 0;  // How many came before this set.
  std::uint64_t regions = 0;  // A bit for each.

  [[nodiscard]] bool has(RegionId region) const { return (regions >> region & 1U) != 0; }
  [[nodiscard]] std::uint32_t size() const { return std::popcount(regions); }
  [[nodiscard]] std::uint32_t majority() const { return size() / 2 + 1; }
  // It may name regions that an outdated cluster file lacks.
  [[nodiscard]] std::vector<RegionId> list() const {
    std::vector<RegionId> out;
    for (std::uint64_t rest = regions; rest != 0; rest &= rest - 1)
      out.emplace_back(std::countr_zero(rest));
    return out;
  }
  // The set after that region has gained or lost its vote.
  [[nodiscard]] Voters Toggled(RegionId region) const {
    return {changes + 1, regions ^ std::uint64_t{1} << region};
  }

  static Voters Of(const std::vector<RegionId>& list, std::uint64_t changes = 0) {
    Voters voters{.changes = changes};
    for (const RegionId region : list) voters.regions |= std::uint64_t{1} << region;
    return voters;
  }

  bool operator==(const Voters&) const = default;
};

}  // namespace headwater
