#include "client/site/own_recipe.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstdlib>
#include <string_view>

#include "base/recipe.h"
#include "base/try.h"

namespace headwater {
namespace {

// Zero if it isn't set.
Result<double> UsualStep() {
  const char* found = ::secure_getenv("HEADWATER_LARGEST_STEP");
  const std::string_view text = found == nullptr ? "" : found;
  if (text.empty()) return 0.0;
  double step = 0;
  const char* end = std::to_address(text.end());
  if (std::from_chars(text.data(), end, step).ptr == end && step > 0) return step;
  return Error{ErrorCode::kInvalid,
               fmt::format("HEADWATER_LARGEST_STEP is {:?}; give a positive number", text)};
}

}  // namespace

Result<RecipeCheck> OwnRecipe(const SiteOptions& options, const std::string& region,
                              const proto::Recipe* loop) {
  const Result<double> usual = UsualStep();
  HW_TRY(usual);
  proto::Recipe own;
  own.set_author(region + "/" + options.name);
  own.set_largest_step(options.largest_step);
  HW_TRY(CheckRecipe(own));
  RecipeCheck check(std::move(own), loop != nullptr, *usual);
  if (loop != nullptr) HW_TRY(check.State(*loop));
  return check;
}

double RoundingOf(std::span<const Tensor> tensors) {
  double share = 0x1p-23;
  for (const Tensor& tensor : tensors) {
    if (tensor.spec.buffer) continue;
    if (tensor.spec.dtype == DType::kBFloat16) share = std::max(share, 0x1p-7);
    if (tensor.spec.dtype == DType::kFloat16) share = std::max(share, 0x1p-10);
  }
  return share;
}

}  // namespace headwater
