// How a parameter differs from the site's copy of it. The device's twin of this pass is `compare`
// in python/headwater/pytorch/devices/passes.py.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "headwater/types.h"

namespace headwater {

// Moving a weight away and back, as SAM does, rounds it as if it were at least this large.
inline constexpr float kUsualWeight = 0.0625F;

// What has happened to a value. The first two changes are within the margin for rounding.
enum class Move : std::uint8_t { kNone, kShrank, kGrew, kFar };

struct Difference {
  Move most = Move::kNone;
  std::uint64_t moved = 0;  // Values.
};

struct Leeway {
  float margin = 0;         // For rounding, as a share of the copy's value.
  bool may_shrink = false;  // A value that is no larger than the copy's has not moved.
};

// Both hold equally many values of `dtype`. A NaN is the same as any other.
Difference Compare(DType dtype, std::span<const std::byte> live, std::span<const std::byte> kept,
                   Leeway leeway);

}  // namespace headwater
