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
  standings_.resize(values.size());
  for (Standing& term : standings_) term = {.is_mean = term.is_mean};
}

void BufferChanges::StartOver(std::span<const float> model, std::span<float> values) {
  if (!std::ranges::all_of(values, [](float value) { return std::isfinite(value); })) {
    std::ranges::copy(model, values.begin());
    return Reset(values);
  }
  Notice(values);
  unsettled_.clear();
  ForEachValue(terms_, [&](const Range& value) {
    const bool stays = IsUnconfirmed(value) && !standings_[value.first].is_mean;
    for (std::size_t at = value.first; at < value.end(); ++at) {
      values[at] = stays ? unsent_ends_[at].last : model[at];
      unsent_[at] = stays && unsent_[at] != 0 ? kFirmChange : 0;
      if (!stays) standings_[at].update = 0;
    }
  });
  last_.assign(values.begin(), values.end());
}

void BufferChanges::Seal(std::span<float> values) {
  Notice(values);
  ++updates_;
  for (std::size_t at = 0; at < standings_.size(); ++at) {
    if (unsent_[at] == 0) continue;
    Standing& term = standings_[at];
    if (IsInDoubt(term)) unsent_[at] = kFirmChange;
    const bool is_firm = unsent_[at] == kFirmChange;
    // A model that lacks the write may have come before the news of its loss.
    if (is_firm) values[at] = unsent_ends_[at].last;
    // The hub keeps all writes whole that are sealed in doubt.
    term.rests_on_earlier =
        term.update != 0 && !terms_[at].discrete && !is_firm && !fates_.in_doubt;
    term.update = updates_;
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
  for (std::size_t at = 0; at < standings_.size(); ++at) {
    const Standing term = standings_[at];
    if (terms_[at].discrete ? term.update != 0 : IsInDoubt(term)) sizes[at] = kFirmChange;
  }
  RebaseAll(terms_, model, change, sizes, values);
  ForEachValue(terms_, [&](const Range& value) {
    if (IsUnconfirmed(value) && !std::ranges::equal(value.Of(values), value.Of(last_))) {
      standings_[value.first].was_moved = true;
    }
  });
  last_.assign(values.begin(), values.end());
}

void BufferChanges::Notice(std::span<const float> values, std::uint64_t first) {
  const Range part{first, values.size()};
  HW_CHECK(part.end() <= last_.size());
  ForEachValue(part.Of(terms_), [&](const Range& in_part) {
    const Range value{first + in_part.first, in_part.count};
    if (std::ranges::equal(in_part.Of(values), value.Of(last_))) return;
    AddChange(terms_[value.first], value.Of(last_), in_part.Of(values), value.Of(unsent_ends_),
              value.Of(unsent_));
  });
  std::ranges::copy(values, part.Of(last_).begin());
}

void BufferChanges::Follow(OpenFates fates) {
  fates_ = fates;
  for (std::size_t at = 0; at < standings_.size(); ++at) {
    Standing& term = standings_[at];
    if (term.update >= fates.first_lost &&
        (term.update <= fates.last_lost || term.rests_on_earlier)) {
      unsent_[at] = kFirmChange;
    }
    if (term.update < fates.oldest) term.update = 0;
    if (fates.has_loss()) term.was_moved = false;
    if (fates.has_applied && term.was_moved) term.is_mean = true;
  }
}

bool BufferChanges::IsInDoubt(Standing term) const {
  return fates_.in_doubt && term.update != 0 &&
         (term.update <= fates_.last_doubted || term.rests_on_earlier);
}

bool BufferChanges::IsUnconfirmed(const Range& value) const {
  return standings_[value.first].update != 0 || unsent_[value.first] != 0;
}

}  // namespace headwater
