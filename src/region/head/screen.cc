#include "region/head/screen.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/limits.h"
#include "base/spoiled.h"

namespace headwater::regional {
namespace {

// A site measures its single steps on a few dozen values, which may move more than most do.
constexpr double kSampledRoom = 8;
// In fewer, one large move of a rare value would stand for all.
constexpr std::uint64_t kLeastSampledSteps = 8;
// This holds whatever a site has stated.
constexpr double kTimesWeights = 1000;

double StepsOf(const SiteUpdate& update) {
  return static_cast<double>(std::max<std::uint64_t>(1, update.steps));
}

std::string OverAllowance(const SiteUpdate& update, double weights) {
  const std::uint64_t values = std::max<std::uint64_t>(1, update.layout->parameter_values());
  const double root = std::sqrt(static_cast<double>(values));
  const Extent allowed = update.allowance.For(values, weights);
  const Extent found{ChangeIn(update, weights) * root, std::sqrt(update.squares.block)};
  double times = std::max(found.whole / allowed.whole, found.block / allowed.block);
  // Steps of noise add up only with their root, so many that are too large would hide in their sum.
  if (update.steps >= kLeastSampledSteps && update.allowance.edits == 0) {
    const double step = update.allowance.step + update.allowance.rounding * weights;
    times = std::max(times, update.step_size / (kSampledRoom * step));
  }
  if (!(times > 1)) return {};
  return fmt::format(
      "{}: {} is {:.3g} times what its {} steps allow, at a root mean square of {:.3g} a step. "
      "Check "
      "the loss's scale, the weight decay and the hardware. If such steps are sound, the run needs "
      "a "
      "larger largest_step; see docs/recipe.md",
      kIsHuge, found.block / allowed.block < times ? "it" : "a part of it", times, update.steps,
      std::max(update.step_size, found.whole / root / StepsOf(update)));
}

}  // namespace

UpdateSize SizeOf(const SiteUpdate& update) {
  const auto root_mean = [](double squares, std::uint64_t count) {
    return count == 0 ? 0 : std::sqrt(squares / static_cast<double>(count));
  };
  const Layout& layout = *update.layout;
  return {update.squares.finite, root_mean(update.squares.parameters, layout.parameter_values())};
}

std::string ScreenWeights(const UpdateSize& weights) {
  if (!weights.finite) return "its weights hold values that are not finite (NaN or Inf)";
  if (weights.parameters <= kLargestWeight) return {};
  return fmt::format("its weights are huge: their root mean square is {:.3g}, and the limit {:.3g}",
                     weights.parameters, kLargestWeight);
}

double ChangeIn(const SiteUpdate& update, double weights) {
  const Layout& layout = *update.layout;
  double squares = 0;
  for (std::size_t at = 0; at < std::min(update.decay.size(), layout.tensors().size()); ++at) {
    squares += std::pow(update.decay[at], 2) * static_cast<double>(layout.tensor(at).count);
  }
  const auto values = static_cast<double>(std::max<std::uint64_t>(1, layout.parameter_values()));
  return std::hypot(SizeOf(update).parameters, weights * std::sqrt(squares / values));
}

std::string ScreenUpdate(const SiteUpdate& update, double weights) {
  const UpdateSize size = SizeOf(update);
  if (!size.finite) return std::string(kIsNotFinite);
  // The second bound keeps the regional model finite, however long no delta is sealed.
  const double step = size.parameters / StepsOf(update);
  if (step > kTimesWeights * std::max(1.0, weights) || size.parameters > kLargestWeight)
    return fmt::format("{}: {:.3g} a step, beside weights of {:.3g}", kIsHuge, step, weights);
  return OverAllowance(update, weights);
}

}  // namespace headwater::regional
