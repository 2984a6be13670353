#include "client/site/buffer_changes.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/check.h"
#include "base/layout.h"
#include "numeric/buffer_writes.h"

namespace headwater {

void BufferChanges::Reset(std::span<const float> values) {
  last_.assign(values.begin(), values.end());
  model_ = last_;
  unsent_.assign(values.size(), 0);
  unsettled_.clear();
}

void BufferChanges::Seal(std::span<float> values) {
  Notice(values);
  ToWrites(unsent_, values);
  unsettled_.push_back(std::exchange(unsent_, Floats(values.size())));
}

void BufferChanges::Merge(std::span<const float> model, std::size_t settled,
                          std::span<float> values) {
  HW_CHECK(settled <= unsettled_.size() && model.size() == values.size());
  Notice(values);
  unsettled_.erase(unsettled_.begin(), unsettled_.begin() + static_cast<std::ptrdiff_t>(settled));
  for (std::size_t at = 0; at < values.size(); ++at) {
    float change = unsent_[at];
    for (const Floats& update : unsettled_) change += update[at];
    // The difference that brought the model was rounded, and only the next one makes up for that.
    const float before = std::exchange(model_[at], model[at]);
    const float rounding = std::numeric_limits<float>::epsilon() * std::abs(model[at] - before);
    if (std::abs(values[at] - model[at]) <= rounding) continue;
    last_[at] = values[at] = Rebased(values[at], model[at], change, discrete_[at] > 0);
  }
}

void BufferChanges::Notice(std::span<const float> values) {
  HW_CHECK(values.size() == last_.size());
  for (Range value; value.end() < values.size();) {
    const std::size_t at = value.end();
    value = {at, std::max<std::uint64_t>(1, discrete_[at])};
    if (discrete_[at] == 0) {
      unsent_[at] += values[at] - last_[at];
    } else if (!std::ranges::equal(value.Of(values), value.Of(last_))) {
      std::ranges::fill(value.Of(unsent_), 1.0F);
    }
  }
  last_.assign(values.begin(), values.end());
}

}  // namespace headwater
