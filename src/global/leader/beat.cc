#include "global/leader/beat.h"

#include <algorithm>
#include <cmath>

#include "numeric/feedback.h"

namespace headwater {
namespace {

constexpr double kRecentSteps = 22;
constexpr double kLengthSmoothing = 0.2;
// A peak must last for about this many steps. Drift is briefly high after a warm-up.
constexpr double kLastingSteps = 100;
// Drift varies somewhat even at a constant learning rate, while frequent versions still pay. The
// beat stretches only once it is below this share of its peak.
constexpr double kStretchBelow = 0.8;
// Steep, because over half of a linear decay has passed before drift gets there.
constexpr double kStretchPower = 3;
constexpr double kMostStretch = 3;
// The share of their size that the sites' steps may lose in a stretched period of few bits.
constexpr double kMostShrinking = 0.06;

// journal/ringing.md has the measurements.
constexpr double kUndoingBelow = -0.01;
constexpr double kUndoingSteps = 32;  // See journal/dither.md.
// In versions this short, the default rule pulls regions only about a quarter of the way to the
// prediction. Sites see too little of the noise to undo it, so what isn't fed back would pile up.
constexpr double kGentlePullSteps = 6;
constexpr double kAlignmentSmoothing = 0.3;
constexpr double kRecoverySmoothing = 0.03;

// Drift also falls with the period and with the sites' agreement, so their steps must have shrunk.
double Stretch(const proto::Drift& drift) {
  if (drift.recent() <= 0) return 1;
  double fall = drift.peak() / drift.recent();
  if (drift.step_recent() > 0)
    fall = std::min<double>(fall, drift.step_peak() / drift.step_recent());
  return std::clamp(std::pow(kStretchBelow * fall, kStretchPower), 1.0, kMostStretch);
}

double StretchedS(const ClusterConfig& config, double fastest_s, const proto::Drift& drift) {
  const double stretch = Stretch(drift);
  return config.beat == BeatKind::kAdaptive && stretch > 1 ? stretch * fastest_s : 0;
}

// Sites make up for what the codecs hold back, and must take that back once it has arrived. Steps
// that have shrunk meanwhile can't, and the model keeps the error.
bool StepsRunOut(const proto::Drift& drift, double period_s) {
  if (drift.step_lasting() <= 0 || drift.version_seconds() <= 0) return false;
  const double steps = period_s * drift.version_steps() / drift.version_seconds();
  return (1 - drift.step_recent() / drift.step_lasting()) * steps / kLastingSteps > kMostShrinking;
}

// It multiplies the codec's noise, which at few bits then grows from version to version. Hiding
// steps from sites would make it overshoot. journal/noise-that-grows.md has the trials.
bool HasUsersMomentum(const ClusterConfig& config) {
  return !config.whitens() && config.outer_momentum != 0;
}

double Usual(double before, double length) {
  return before > 0 ? std::lerp(before, length, kLengthSmoothing) : length;
}

}  // namespace

double UsualSteps(const proto::Drift& before, double steps) {
  return Usual(before.version_steps(), steps);
}

proto::Drift FollowDrift(const proto::Drift& before, const TypicalDelta& delta) {
  const auto [drift, steps, alignment, step_size, step_s] = delta;
  if (steps <= 0) return before;
  const double sample = drift / std::sqrt(std::max(steps, 1.0));
  proto::Drift after;
  const auto follow = [steps = steps](double mean, double value, double memory_steps) {
    return static_cast<float>(std::lerp(value, mean, std::exp(-steps / memory_steps)));
  };
  after.set_recent(follow(before.recent(), sample, kRecentSteps));
  after.set_lasting(follow(before.lasting(), after.recent(), kLastingSteps));
  after.set_version_steps(static_cast<float>(UsualSteps(before, steps)));
  after.set_peak(std::max(before.peak(), after.lasting()));
  after.set_step_recent(follow(before.step_recent(), step_size, kRecentSteps));
  after.set_step_lasting(follow(before.step_lasting(), after.step_recent(), kLastingSteps));
  after.set_step_peak(std::max(before.step_peak(), after.step_lasting()));
  after.set_version_seconds(static_cast<float>(Usual(before.version_seconds(), steps * step_s)));
  // Less noise ends the undoing that called for it, so it would come and go if this rose as fast.
  const bool recovers = UndoesNoise(before) && alignment > before.alignment();
  after.set_alignment(static_cast<float>(std::lerp(
      before.alignment(), alignment, recovers ? kRecoverySmoothing : kAlignmentSmoothing)));
  return after;
}

bool UndoesNoise(const proto::Drift& drift) { return drift.alignment() < kUndoingBelow; }

bool HalvesFeedback(const ClusterConfig& config, double bits, const proto::Drift& drift) {
  const double steps = drift.version_steps();
  if (steps == 0 || steps > kUndoingSteps) return true;
  return UndoesNoise(drift) &&
         (steps > kGentlePullSteps || bits < kFewestBits || !config.whitens());
}

bool BitsMayFall(const ClusterConfig& config) {
  return !config.wan_bits && !HasUsersMomentum(config);
}

double ChooseBits(const ClusterConfig& config, double seconds_per_bit, double round_s,
                  const proto::Drift& drift) {
  if (config.wan_bits) return *config.wan_bits;
  const double stretched_s =
      StretchedS(config, std::max(round_s, kFewestBits * seconds_per_bit), drift);
  const double free_s =
      std::max({round_s, config.beat == BeatKind::kFixed ? ToSeconds(config.beat_period) : 0,
                StepsRunOut(drift, stretched_s) ? stretched_s : 0});
  // The block codecs take a little more than their names say, and far less CPU.
  for (const double bits : {8.0, 4.0}) {
    if ((bits + 0.25) * seconds_per_bit <= free_s) return bits;
  }
  if (HasUsersMomentum(config)) return kHarmlessBits;
  for (const double bits : {3.5, 2.5, 1.75}) {
    if (bits * seconds_per_bit <= free_s) return bits;
  }
  return kFewestBits;
}

double BeatS(const ClusterConfig& config, double fastest_s, const proto::Drift& drift) {
  if (config.beat == BeatKind::kFixed) return ToSeconds(config.beat_period);
  const double stretched_s = StretchedS(config, fastest_s, drift);
  // Longer periods are what makes the codec's noise matter.
  return UndoesNoise(drift) || StepsRunOut(drift, stretched_s) ? 0 : stretched_s;
}

}  // namespace headwater
