#include "client/site/buffer_changes.h"

#include <utility>

#include "base/check.h"
#include "numeric/buffer_writes.h"

namespace headwater {

void BufferChanges::Reset(std::span<const float> values) {
  last_.assign(values.begin(), values.end());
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
    last_[at] = values[at] = Rebased(values[at], model[at], change);
  }
}

void BufferChanges::Notice(std::span<const float> values) {
  HW_CHECK(values.size() == last_.size());
  for (std::size_t at = 0; at < values.size(); ++at) {
    unsent_[at] += values[at] - std::exchange(last_[at], values[at]);
  }
}

}  // namespace headwater
