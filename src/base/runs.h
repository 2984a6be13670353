// How a vector is cut up on its way between a site and its hub.
#pragma once

#include <algorithm>
#include <bitset>
#include <cstdint>
#include <vector>

#include "base/layout.h"

namespace headwater {

// A run is encoded as one. A few of them fit in a core's cache.
inline constexpr std::uint64_t kRunValues = 16'384;
// A chunk is one frame of runs.
inline constexpr std::uint64_t kChunkValues = 16 * kRunValues;

// Where a run that starts at `first` must end at the latest.
inline std::uint64_t RunLimit(const Layout& layout, std::uint64_t first) {
  const std::uint64_t part_end =
      first < layout.parameter_values() ? layout.parameter_values() : layout.values();
  return std::min(part_end, (first / kRunValues + 1) * kRunValues);
}

// The fewest ranges that make up the blocks which intersect `held`. Its ranges ascend.
inline std::vector<Range> BlocksOf(const std::vector<Range>& held) {
  std::vector<Range> blocks;
  for (const Range& range : held) {
    if (range.count == 0) continue;
    const std::uint64_t first = range.first / kBlockValues * kBlockValues;
    if (blocks.empty() || blocks.back().end() < first) blocks.push_back({first, 0});
    const std::uint64_t end = (range.end() + kBlockValues - 1) / kBlockValues * kBlockValues;
    blocks.back().count = end - blocks.back().first;
  }
  return blocks;
}

// The fewest runs that make up those blocks.
inline std::vector<Range> RunsOf(const Layout& layout, const std::vector<Range>& held) {
  std::vector<Range> runs;
  for (const Range& blocks : BlocksOf(held)) {
    for (std::uint64_t first = blocks.first; first < blocks.end(); first = runs.back().end()) {
      runs.push_back({first, std::min(blocks.end(), RunLimit(layout, first)) - first});
    }
  }
  return runs;
}

// The parts of `held` that lie in `within`. RunsOf them, for a stripe's values, are the runs that a
// rank sends to that stripe. If there are none, it doesn't touch the stripe.
inline std::vector<Range> Clip(const std::vector<Range>& held, const Range& within) {
  std::vector<Range> parts;
  for (const Range& range : held) {
    const std::uint64_t first = std::max(range.first, within.first);
    const std::uint64_t end = std::min(range.end(), within.end());
    if (first < end) parts.push_back({first, end - first});
  }
  return parts;
}

// A whole model goes to a site in portions, each a share of every stripe. A run belongs to the
// portion that holds its first value.
inline constexpr std::uint32_t kMostPortions = 16;
// Bit j stands for portion j.
using Portions = std::bitset<kMostPortions>;

inline Range PortionOf(const Range& stripe, std::uint32_t portion, std::uint32_t portions) {
  const std::uint64_t first = stripe.count * portion / portions;
  return {stripe.first + first, stripe.count * (portion + 1) / portions - first};
}

// The runs of the whole vector.
inline std::vector<Range> RunsOf(const Layout& layout) {
  return RunsOf(layout, {{0, layout.values()}});
}

}  // namespace headwater
