#include "global/stripe/echo.h"

#include <algorithm>
#include <cmath>

#include "numeric/feedback.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

// The pull is at most doubled. Where gradients have little noise, each region can swing by itself,
// and that looks like noise.
constexpr float kBoldPullFactor = 2;
constexpr float kMostBoldPull = 0.7F;
constexpr float kBoldEcho = 0.5F;
// Work that doesn't go on along M, as in long periods, doesn't repeat itself either.
constexpr double kFullAlignment = 0.1;
// Boldness fades between these two agreements, as regions swing together,
constexpr double kNoisyAgreement = 0.25;
constexpr double kMostAgreement = 0.5;
// and from the region's share down to this part of it, as they swing against each other.
constexpr double kLeastOfShare = 0.7;

// Sites undo the noise that they see, and the code of that work has new noise. It grows from
// version to version unless they see at most this share of a step at once. Each bit quarters the
// noise's squares. journal/noise-that-grows.md has the trials.
double MostOfNoisyStep(double bits) { return std::min(0.5, std::exp2(2 * bits) / 16); }

// How many times the step holds the work. That is its share if all work is noise, 1 if all regions
// do the same, and 0 if they cancel.
double Agreement(std::span<const float> step, std::span<const float> work) {
  const TileScratch gap(step.size(), TileScratch::kUnset);
  Subtract(step, work, *gap);
  const double squares = SumOfSquares(work);
  return (SumOfSquares(step) + squares - SumOfSquares(*gap)) / (2 * squares);
}

// From 0 at `none` to 1 at `full`. NaN gives 0.
float Ramp(double value, double none, double full) {
  const double part = (value - none) / (full - none);
  return part > 0 ? static_cast<float>(std::min(1.0, part)) : 0;
}

}  // namespace

Following FollowingOf(std::span<const float> step, const OwnPart& own, float hold) {
  if (hold == 0) return {};
  const double agreement = Agreement(step, own.work);
  const float boldness = Ramp(own.alignment, 0, kFullAlignment) *
                         Ramp(agreement, kMostAgreement, kNoisyAgreement) *
                         Ramp(agreement, kLeastOfShare * own.share, own.share);
  const float bold_hold = 1 - std::min(kMostBoldPull, kBoldPullFactor * (1 - hold));
  return {std::lerp(hold, std::min(hold, bold_hold), boldness), boldness * kBoldEcho};
}

// The default rule has its own hold. A user's momentum would overshoot with one, and gets more
// bits.
float HoldOf(const ClusterConfig& config, const proto::OuterRule& rule, double bits) {
  const bool is_mean = config.outer_momentum == 0 && !rule.closing() && rule.outage() == 0;
  if (!is_mean || bits >= kHarmlessBits) return rule.hold();
  const double most = MostOfNoisyStep(bits);
  return static_cast<float>(1 - most / std::max<double>(most, rule.rate()));
}

}  // namespace headwater
