#include "region/stripe/model_trail.h"

#include <algorithm>
#include <utility>

#include "numeric/codec.h"

namespace headwater::regional {

void ModelTrail::Begin(const ModelName& name, std::vector<HeldModel> givers) {
  models_.assign(1, {.names = {name}});
  const auto alike = [&](const HeldModel& giver) { return giver.model == givers.front().model; };
  if (!givers.empty() && std::ranges::all_of(givers, alike)) {
    Rename(givers.front().model);
  } else {
    models_.back().givers = std::move(givers);
  }
}

void ModelTrail::Add(const ModelName& name, Difference difference) {
  models_.push_back({.names = {name}, .difference = std::move(difference)});
  if (models_.size() > kKeptDifferences + 1) models_.pop_front();
  models_.front().difference = {};
}

std::optional<std::deque<Difference>> ModelTrail::Between(const HeldModel& from,
                                                          const ModelName& to) const {
  auto model = Find(from);
  if (model == models_.end()) return std::nullopt;
  std::deque<Difference> differences;
  for (int bits = 0; std::ranges::count(model->names, to) == 0;) {
    if (++model == models_.end()) return std::nullopt;
    bits += model->difference.bits;
    if (bits > kLossless.bits) return std::nullopt;
    differences.push_back(model->difference);
  }
  return differences;
}

std::deque<ModelTrail::Model>::const_iterator ModelTrail::Find(const HeldModel& held) const {
  return std::ranges::find_if(models_, [&](const Model& model) {
    return std::ranges::count(model.names, held.model) > 0 ||
           std::ranges::count(model.givers, held) > 0;
  });
}

}  // namespace headwater::regional
