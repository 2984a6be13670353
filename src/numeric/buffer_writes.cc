#include "numeric/buffer_writes.h"

#include <cmath>
#include <limits>
#include <utility>

#include "base/check.h"
#include "numeric/buffer_values.h"

namespace headwater {
namespace {

float ValueOf(float write) { return write == kWrittenZero ? 0 : write; }

}  // namespace

void ApplyWrites(std::span<const float> writes, std::span<float> values) {
  HW_CHECK(writes.size() == values.size());
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (writes[at] != 0) values[at] = ValueOf(writes[at]);
  }
}

// A running mean, so that of equal values is exactly that value.
void SnapshotMix::Add(std::span<const float> writes, float weight) const {
  HW_CHECK(writes.size() == values.size() && writes.size() == weights.size() &&
           writes.size() == picked.size());
  if (!(weight > 0)) return;
  for (std::size_t at = 0; at < writes.size(); ++at) {
    if (writes[at] == 0 || (picked[at] && weight <= weights[at])) continue;
    if (!picked[at] && StandsForExtreme(writes[at])) {  // Any ordinary value takes its place.
      if (weights[at] > 0) continue;
      values[at] = writes[at];
      weights[at] = std::numeric_limits<float>::min();
      continue;
    }
    weights[at] = picked[at] ? weight : weights[at] + weight;
    values[at] = static_cast<float>(
        std::lerp(double{values[at]}, double{ValueOf(writes[at])}, double{weight} / weights[at]));
  }
}

void SnapshotMix::MoveTo(std::span<float> writes) const {
  HW_CHECK(writes.size() == values.size());
  for (std::size_t at = 0; at < writes.size(); ++at) {
    if (std::exchange(weights[at], 0) > 0) writes[at] = WriteOf(values[at]);
  }
}

}  // namespace headwater
