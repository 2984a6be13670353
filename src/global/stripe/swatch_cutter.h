// Takes a stripe's patches of its region's deltas and of the versions' steps.
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>

#include "global/stripe/global_model.h"
#include "work/swatch.h"

namespace headwater {

// Only for jobs on Queue::kModel.
class SwatchCutter {
 public:
  // The stripe begins at value `first` of the `whole` vector.
  SwatchCutter(const GlobalModel& model, const Layout& whole, std::uint64_t first)
      : model_(model), plan_(whole.parameter_values()), first_(first) {}

  [[nodiscard]] proto::Patches OfDelta(const Shards& changes) const;
  // Of the step that made the model's version by `rule`. Empty unless the last call was at the
  // version before.
  proto::Patches OfStep(const proto::OuterRule& rule);

 private:
  struct Value {
    float weight = 0;
    float momentum = 0;
  };

  const GlobalModel& model_;
  SwatchPlan plan_;
  std::uint64_t first_;
  std::optional<std::uint64_t> seen_version_;
  std::map<std::uint32_t, std::array<Value, kPatchValues>> seen_;  // By patch.
};

}  // namespace headwater
