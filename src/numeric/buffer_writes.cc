#include "numeric/buffer_writes.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "base/check.h"

namespace headwater {
namespace {

// Steps store it. It is next to the stand-ins of numeric/buffer_values.h.
constexpr float kWrittenZero = 0x1.00010Ap-100F;

float ValueOf(float write) { return write == kWrittenZero ? 0 : write; }

}  // namespace

void ToWrites(std::span<const float> changes, std::span<float> values) {
  HW_CHECK(changes.size() == values.size());
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (values[at] == 0) values[at] = kWrittenZero;
    if (changes[at] == 0) values[at] = 0;
  }
}

void ApplyWrites(std::span<const float> writes, std::span<float> values) {
  HW_CHECK(writes.size() == values.size());
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (writes[at] != 0) values[at] = ValueOf(writes[at]);
  }
}

// A running mean, so that of equal values is exactly that value.
void WriteMeans::Add(std::span<const float> writes, float weight) const {
  HW_CHECK(writes.size() == values.size() && writes.size() == weights.size() &&
           writes.size() == discrete.size());
  for (std::size_t at = 0; weight > 0 && at < values.size(); ++at) {
    if (writes[at] == 0) continue;
    weights[at] += weight;
    const double say = discrete[at] ? 1 : double{weight} / weights[at];
    values[at] =
        static_cast<float>(std::lerp(double{values[at]}, double{ValueOf(writes[at])}, say));
  }
}

float Rebased(float own, float theirs, float change, bool discrete) {
  if (change == 0) return theirs;
  if (discrete) return own;
  const float sum = theirs + change;
  const float rounding =
      2 * std::numeric_limits<float>::epsilon() * std::max(std::abs(own), std::abs(theirs));
  // A value that isn't finite stays too, so that the hub gets to refuse it.
  if (!(std::abs(sum - own) > rounding)) return own;
  return std::clamp(sum, std::min(own, theirs), std::max(own, theirs));
}

}  // namespace headwater
