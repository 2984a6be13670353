// How a vector is cut up on its way between a site and its hub.
#pragma once

#include <bitset>
#include <cstdint>
#include <vector>

#include "base/layout.h"
#include "base/share.h"

namespace headwater {

// A run is encoded as one. A few of them fit in a core's cache.
inline constexpr std::uint64_t kRunValues = 16'384;
// A chunk is one frame of runs.
inline constexpr std::uint64_t kChunkValues = 16 * kRunValues;

// Bit j stands for block j of a run.
using Blocks = std::bitset<kRunValues / kBlockValues>;

// How many of the bits below `block` are set.
inline std::size_t CountBelow(const Blocks& blocks, std::size_t block) {
  return (blocks << (blocks.size() - block)).count();
}

// The blocks of a run that a rank holds values of. They travel end to end, without the gaps.
struct HeldRun {
  Range range;  // From the first of them to the last.
  Blocks gaps;

  [[nodiscard]] std::uint64_t values() const { return range.count - gaps.count() * kBlockValues; }
  // They count from its first.
  [[nodiscard]] Blocks blocks() const {
    return ~(gaps | (~Blocks() << range.count / kBlockValues));
  }
};

// The blocks that intersect `values`.
inline Range BlocksOf(const Range& values) {
  const std::uint64_t first = values.first / kBlockValues * kBlockValues;
  return {first, (values.end() + kBlockValues - 1) / kBlockValues * kBlockValues - first};
}

// Runs end at each multiple of kRunValues, and where the buffers begin. What a rank exchanges with
// a stripe are the runs of its share within that stripe.
std::vector<HeldRun> HeldRunsOf(const Share& held, std::uint64_t parameter_values);
// The runs of the blocks that intersect `values`, and of the whole vector.
std::vector<Range> RunsOf(const Layout& layout, const Range& values);
std::vector<Range> RunsOf(const Layout& layout);

// A whole model goes to a site in portions, each a share of every stripe's runs.
inline constexpr std::uint32_t kMostPortions = 16;
// Bit j stands for portion j.
using Portions = std::bitset<kMostPortions>;

Range PortionOf(const Range& stripe, std::uint32_t portion, std::uint32_t portions);

}  // namespace headwater
