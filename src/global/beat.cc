#include "global/beat.h"

#include <algorithm>
#include <cmath>

namespace headwater {
namespace {

constexpr double kSmoothing = 0.3;
// A peak must last for about this many steps. Drift is briefly high after a warm-up.
constexpr double kLastingSteps = 100;
// Drift varies somewhat even at a constant learning rate, while frequent versions still pay. The
// beat stretches only once it is below this share of its peak.
constexpr double kStretchBelow = 0.8;
// Steep, because over half of a linear decay has passed before drift gets there.
constexpr double kStretchPower = 3;
constexpr double kMostStretch = 3;
constexpr double kMostForThinLink = 2;
// About what its round trips make a version take, however fast the links are.
constexpr double kRoundTripsS = 0.75;
constexpr double kThinLinkMargin = 1.1;
// New steps take over half of a link at full pace. The more work is missing while hubs catch up,
// the more it pays to leave them room: one hub of eight doubles the period.
constexpr double kRoomToCatchUp = 8;

// With fewer, what the codec holds back delays the work more than the shorter period gains.
constexpr double kFewestBits = 1.2;

double Stretch(const proto::Drift& drift) {
  if (drift.recent() <= 0) return 1;
  const double fall = kStretchBelow * drift.peak() / drift.recent();
  return std::clamp(std::pow(fall, kStretchPower), 1.0, kMostStretch);
}

}  // namespace

proto::Drift FollowDrift(const proto::Drift& before, double drift, double steps) {
  const double sample = drift / std::sqrt(std::max(steps, 1.0));
  proto::Drift after;
  after.set_recent(static_cast<float>(std::lerp(before.recent(), sample, kSmoothing)));
  const double weight = 1 - std::exp(-steps / kLastingSteps);
  after.set_lasting(static_cast<float>(std::lerp(before.lasting(), after.recent(), weight)));
  after.set_peak(std::max(before.peak(), after.lasting()));
  return after;
}

double ChooseBits(const ClusterConfig& config, double seconds_per_bit, double round_s) {
  if (config.wan_bits) return *config.wan_bits;
  const double free_s =
      std::max(round_s, config.beat == BeatKind::kFixed ? ToSeconds(config.beat_period) : 0);
  // The block codecs take a little more than their names say, and far less CPU.
  for (const double bits : {8.0, 4.0}) {
    if ((bits + 0.25) * seconds_per_bit <= free_s) return bits;
  }
  for (const double bits : {3.5, 2.5, 1.75}) {
    if (bits * seconds_per_bit <= free_s) return bits;
  }
  return kFewestBits;
}

Duration BeatPeriod(const ClusterConfig& config, const Pace& pace, const proto::Drift& drift) {
  const double usual_s = std::max(pace.fastest_s, kRoundTripsS);
  double period_s = std::min(kThinLinkMargin * pace.thinnest_s, kMostForThinLink * usual_s);
  if (config.beat == BeatKind::kFixed) period_s = std::max(period_s, ToSeconds(config.beat_period));
  if (config.beat == BeatKind::kAdaptive && Stretch(drift) > 1) {
    period_s = std::max(period_s, Stretch(drift) * pace.fastest_s);
  }
  if (pace.behind_share > 0) {
    const double slower = std::min(kMostForThinLink, 1 + kRoomToCatchUp * pace.behind_share);
    // A thin link gets as long again as new steps take on it, or it might never gain on them.
    const double for_thinnest_s = std::min(2 * pace.thinnest_s, kMostStretch * usual_s);
    period_s = std::max({period_s, slower * pace.links_s, for_thinnest_s});
  }
  return FromSeconds(period_s);
}

}  // namespace headwater
