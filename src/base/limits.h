// Limits on a model's values.
#pragma once

namespace headwater {

// First weights whose root mean square is larger are refused, and so is a delta that could take a
// weight further.
inline constexpr double kLargestWeight = 1e6;

}  // namespace headwater
