// The leader's part of the update rule: the outer constants. A step is one of a site's optimizer,
// and an outer step is what a version adds up from its deltas, each times its share.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "config/config.h"
#include "proto/global.pb.h"

namespace headwater {

// The bits a value of the deltas and the step that end an outage, and of a closing version's step.
inline constexpr double kOutageBits = 8;
inline constexpr double kClosingBits = 5;

// Of a region's last delta and of its rest, whose noise may stay. The others wait for them, so they
// have at most four times the usual bits.
constexpr double BitsOfLast(double usual_bits) {
  return std::max(usual_bits, std::min(4.0, 4 * usual_bits));
}

// The optimizer steps of a typical site that a version made of these deltas holds.
float StepsIn(std::span<const proto::DeltaHeader> deltas, std::span<const float> shares);
// Those of them that the run hasn't counted before.
float NewStepsIn(std::span<const proto::DeltaHeader> deltas, std::span<const float> shares);

// What the default constants are made from. Only the study sets other values.
struct OuterTuning {
  // Momentum fades with the steps that pass, however they are divided into versions.
  double memory_steps = 45;
  // An outer step moves the model by `gain` times itself in the end, and the prediction by `lead`
  // times at once. The mean of more regions is less noisy, and bears more of both.
  double gain_power = 0.47;  // Of the number of regions.
  double most_lead = 1.35;
  // After these first steps, what is left to learn is ever slower and noisier, so the memory grows
  // with the run, up to `most_age` times.
  double young_steps = 200;
  double most_age = 6;
  // A late correction pushes a site whose optimizer has momentum like a swing, and can feed its
  // oscillation faster than that fades. So regions follow the prediction over `pull_steps`, and
  // never by more than `most_pull` of the gap in one version. journal/ringing.md has the analysis.
  double pull_steps = 24;
  double most_pull = 0.5;
};

// The run before a version.
struct RunSoFar {
  double steps = 0;  // Of a typical site.
  proto::Drift drift;
};

// For a version that mixes deltas by `shares` and holds `steps` optimizer steps of a typical site.
proto::OuterRule OuterRuleFor(const ClusterConfig& config, std::span<const float> shares,
                              double steps, const RunSoFar& run, const OuterTuning& tuning = {});

// For every version with work. It is the `wanted` rule, whose default constants get a carry that
// leaves the prediction still. That is unless the `last` rule is giving way to another, which would
// misread M. The default rule then goes to its prediction at once, and ends M. A user's pays M out,
// also through an outage.
proto::OuterRule RuleAfter(const ClusterConfig& config, const proto::OuterRule& last,
                           const proto::OuterRule& wanted);

// For a version with work that only the closing version is to follow. That one can take back no
// more lead than this has, so the last region's delta alone doesn't lower it.
proto::OuterRule RuleOfLastWork(const proto::OuterRule& last, const proto::OuterRule& wanted);

// For the version with no deltas that is made once no site trains. It goes to the prediction of the
// `last` rule, and so holds the last steps. But the prediction has them `lead` times, and no later
// step will correct their noise. So it stops short of that, as far as the `earlier` rules, newest
// first, leave every step in G at least once. journal/closing-version.md has the measurements.
proto::OuterRule ClosingRule(const proto::OuterRule& last,
                             std::span<const proto::OuterRule> earlier = {},
                             const proto::Drift& drift = {});

// For the version that ends an outage: it goes from the prediction of the `last` rule to the mean
// of the regions' models, and leaves no momentum. Its gain is 1, so it undoes no discount.
proto::OuterRule OutageRule(const proto::OuterRule& last,
                            std::span<const proto::DeltaHeader> deltas);

// How many times the step of the version after `last` is likely to move G in the end, unless it
// ends an outage. Empty if `last` doesn't tell.
std::optional<double> ComingGain(const ClusterConfig& config, const proto::OuterRule& last);

// Sets how a rule that is made now is applied to `version`, whose parent was made by `last`.
void SetArithmetic(std::uint64_t version, const proto::OuterRule& last, proto::OuterRule& rule);

}  // namespace headwater
