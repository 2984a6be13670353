#include "client/site/buffer_changes.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "numeric/buffer_writes.h"

namespace headwater {

void BufferChanges::Reset(std::span<const float> values) {
  last_.assign(values.begin(), values.end());
  unsent_.assign(values.size(), 0);
  unsent_ends_.resize(values.size());
  unsettled_.clear();
  unconfirmed_.assign(values.size(), 0);
}

void BufferChanges::Seal(std::span<float> values) {
  Notice(values);
  ++updates_;
  for (std::size_t at = 0; at < unconfirmed_.size(); ++at) {
    if (unsent_[at] != 0) unconfirmed_[at] = updates_;
    // A model that lacks the write may have come before the news of its loss.
    if (unsent_[at] == kFirmChange) values[at] = unsent_ends_[at].last;
  }
  ToWrites(unsent_, values);
  unsettled_.push_back(std::exchange(unsent_, Floats(values.size())));
}

void BufferChanges::Merge(std::span<const float> model, std::size_t settled,
                          std::span<float> values) {
  HW_CHECK(settled <= unsettled_.size() && model.size() == values.size());
  Notice(values);
  unsettled_.erase(unsettled_.begin(), unsettled_.begin() + static_cast<std::ptrdiff_t>(settled));
  Floats change(values.size());
  Floats sizes(values.size());
  AddToChange(unsent_, change, sizes);
  for (const Floats& update : unsettled_) AddToChange(update, change, sizes);
  for (std::size_t at = 0; at < unconfirmed_.size(); ++at) {
    if (unconfirmed_[at] != 0 && (terms_[at].discrete || in_doubt_)) sizes[at] = kFirmChange;
  }
  RebaseAll(terms_, model, change, sizes, values);
  last_.assign(values.begin(), values.end());
}

void BufferChanges::Notice(std::span<const float> values) {
  HW_CHECK(values.size() == last_.size());
  ForEachValue(terms_, [&](const Range& value) {
    if (std::ranges::equal(value.Of(values), value.Of(last_))) return;
    AddChange(terms_[value.first], value.Of(last_), value.Of(values), value.Of(unsent_ends_),
              value.Of(unsent_));
  });
  last_.assign(values.begin(), values.end());
}

void BufferChanges::Follow(OpenFates fates) {
  in_doubt_ = fates.in_doubt;
  for (std::size_t at = 0; at < unconfirmed_.size(); ++at) {
    if (unconfirmed_[at] >= fates.first_lost) unsent_[at] = kFirmChange;
    if (unconfirmed_[at] < fates.oldest) unconfirmed_[at] = 0;
  }
}

}  // namespace headwater
