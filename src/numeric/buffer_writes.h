// How snapshots of buffers travel, and how several become one.
//
// A loop overwrites a buffer, so several members' changes can't be added up as a parameter's are.
// Updates, models' differences, deltas and steps hold a buffer's *writes* instead: its values
// themselves, and 0 where they have nothing to say.
#pragma once

#include <span>
#include <vector>

namespace headwater {

// Steps store it. It is next to the stand-ins of numeric/buffer_values.h.
inline constexpr float kWrittenZero = 0x1.00010Ap-100F;

inline float WriteOf(float value) { return value == 0 ? kWrittenZero : value; }

// Overwrites the values that were written.
void ApplyWrites(std::span<const float> writes, std::span<float> values);

// Makes one snapshot of several members'. A value is their weighted mean, unless it is `picked`.
// Then it is the first heaviest member's, so all such values come from one member, in every stripe.
struct SnapshotMix {
  void Add(std::span<const float> writes, float weight) const;
  // Writes the values that any member had over `writes`, and begins again.
  void MoveTo(std::span<float> writes) const;

  std::span<float> values;
  std::span<float> weights;  // Their sum so far, or the largest. They start as zeros.
  std::vector<bool> picked;
};

}  // namespace headwater
