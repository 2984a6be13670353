// Limits on a model's values.
#pragma once

#include <cstdint>

namespace headwater {

// First weights whose root mean square is larger are refused, and so is a delta that could take a
// weight further.
inline constexpr double kLargestWeight = 1e6;

// A region's deltas that were refused for that.
struct Divergence {
  std::uint64_t deltas = 0;
  std::uint64_t last_base = 0;
};

}  // namespace headwater
