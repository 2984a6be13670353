#include "global/leader/update_rule.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "global/leader/beat.h"

namespace headwater {
namespace {

constexpr double kLeastMomentum = 0.7;
// With more regions than this, the delay limits the gain, and not the noise.
constexpr double kMostRegions = 8;
constexpr double kMostPullSteps = 8.2;
// The gain rises over these first versions, after which the deltas show what sites bear.
constexpr double kWarmUpVersions = 4;
// The cosine between deltas and M in a language model at its best rate.
constexpr double kUsualAlignment = 0.1;
constexpr double kMostBoldness = 1.5;
// More than the usual gain is given only while a version itself makes up this fraction of the lead.
constexpr double kMostAtOnce = 0.75;
constexpr double kUsualVersionSteps = 8;
// Of the constants, which are stored as floats.
constexpr double kRounding = 1e-6;
// A gain of 1, after the rounding of a momentum near 1.
constexpr double kMostPlainGain = 1.001;
// With less of a step left in M, it hardly matters what becomes of that.
constexpr double kFaded = 1e-4;

// How many regions of equal size would average out as much noise.
double EffectiveRegions(std::span<const float> shares) {
  double sum = 0;
  double squares = 0;
  for (const float share : shares) {
    sum += share;
    squares += share * share;
  }
  return squares > 0 ? sum * sum / squares : 1;
}

// The size of the sites' steps as a fraction of those that the momentum holds, up to one.
double Vigor(const proto::Drift& drift) {
  return drift.lasting() > drift.recent() ? drift.recent() / drift.lasting() : 1;
}

// Sites that go on along M bear more gain, and those that take it back bear none. 1 is usual.
// journal/rule-safety.md has the measurements.
double Boldness(const proto::Drift& drift) {
  return std::clamp((1 + drift.alignment() / kUsualAlignment) / 2, 0.0, kMostBoldness);
}

double MomentumFor(double steps, double memory_steps) {
  return std::max(kLeastMomentum, std::exp(-std::max(1.0, steps) / memory_steps));
}

// The largest that the linear model allows. Between versions that are further apart, an oscillation
// has time to fade, so from about 6 steps the pull can rise faster than the steps.
double PullFor(double steps, const OuterTuning& tuning) {
  const double steady = std::max(1.0, steps) / tuning.pull_steps;
  const double spaced = tuning.most_pull * std::pow(steps / kMostPullSteps, 2);
  return std::min(tuning.most_pull, std::max(steady, spaced));
}

proto::OuterRule RuleOf(double rate, double momentum, double look_ahead) {
  proto::OuterRule rule;
  rule.set_rate(static_cast<float>(rate));
  rule.set_momentum(static_cast<float>(momentum));
  rule.set_look_ahead(static_cast<float>(look_ahead));
  return rule;
}

// How many times an outer step moves G in the end,
double GainOf(const proto::OuterRule& rule) { return rule.rate() / (1.0 - rule.momentum()); }
// and in its own version.
double AtOnce(const proto::OuterRule& rule) { return rule.rate() * (1.0 + rule.momentum()); }

// How far regions look ahead under a user's constants. Sites repeat work that they don't see, so
// only what they have seen can be added to a closing version.
enum class Sight { kNextStep, kEachStepOnce };

proto::OuterRule PlainRule(double rate, double momentum, Sight sight) {
  proto::OuterRule rule = RuleOf(rate, momentum, rate * momentum * momentum);
  const auto unseen = static_cast<float>(std::min(1.0, GainOf(rule)) - AtOnce(rule));
  if (sight == Sight::kEachStepOnce) rule.set_look_ahead(std::max(rule.look_ahead(), unseen));
  return rule;
}

bool HasSight(const proto::OuterRule& rule, Sight sight) {
  const double plain = PlainRule(rule.rate(), rule.momentum(), sight).look_ahead();
  return rule.hold() == 0 && plain > 0 && std::abs(rule.look_ahead() - plain) < kRounding * plain;
}

// Whether it is such a rule, and has left something in M.
bool OwesMomentum(const proto::OuterRule& rule) {
  return HasSight(rule, Sight::kNextStep) || HasSight(rule, Sight::kEachStepOnce);
}

// Once M holds repeated work, a look at all of it would overshoot.
Sight SightAfter(const proto::OuterRule& last) {
  return HasSight(last, Sight::kEachStepOnce) ? Sight::kEachStepOnce : Sight::kNextStep;
}

// These runs aren't whitened, and bear less gain.
proto::OuterRule UsersRule(const ClusterConfig& config, double regions, double steps,
                           double warmth) {
  const double momentum =
      config.outer_momentum.value_or(MomentumFor(steps, OuterTuning().memory_steps));
  const double gain = std::lerp(1.0, std::cbrt(regions), warmth);
  const double rate = config.outer_rate.value_or(gain * (1 - momentum));
  return PlainRule(rate, momentum, Sight::kEachStepOnce);
}

// The gain that M is paid out with, and the momentum at which that ends.
struct PayOut {
  double gain;
  double momentum;
};

std::optional<PayOut> PayOutFor(const ClusterConfig& config, const proto::OuterRule& last,
                                const proto::OuterRule& wanted) {
  const double gain = GainOf(last);
  // Release 0.3 looked less far, and a longer look must wait until M has none of that time's work.
  if (SightAfter(last) == Sight::kNextStep && HasSight(wanted, Sight::kEachStepOnce) &&
      !HasSight(wanted, Sight::kNextStep)) {
    return PayOut{std::min(gain, 1.0), 0};
  }
  if (config.outer_momentum) {
    if (*config.outer_momentum == last.momentum()) return std::nullopt;
    return PayOut{std::min(gain, GainOf(wanted)), *config.outer_momentum};
  }
  if (config.outer_rate == last.rate()) return std::nullopt;
  // The leader's momentum follows each version's steps, and so does the gain of a rate alone. So
  // they start from none. A version with no momentum bears no more gain than a plain mean.
  if (config.whitens() || gain < kMostPlainGain) return PayOut{std::min(gain, 1.0), 0};
  // More gain is kept until the user's rate is reached, and M then counts by that rule.
  if (wanted.rate() < last.rate()) return std::nullopt;
  return PayOut{gain, std::max(0.0, 1 - wanted.rate() / gain)};
}

// Most of M is work that neither G nor the sites have had yet. A shorter memory would pay it out
// all at once, and overshoot, or drop it. So the memory, 1 / (1 - mu), shrinks by one version in
// each, which pays M out at the pace that it had. A longer memory holds at once.
proto::OuterRule PayingOutRule(const proto::OuterRule& last, const PayOut& pay_out) {
  const double before = last.momentum();
  const double momentum = std::max(pay_out.momentum, 2 - 1 / before);
  proto::OuterRule rule = PlainRule(pay_out.gain * (1 - momentum), momentum, SightAfter(last));
  // M is worth gain mu^2 to G in the end.
  rule.set_carry(static_cast<float>(pay_out.gain * (before * before - momentum * momentum)));
  return rule;
}

// It takes G to the prediction of the `last` rule, and on by the outer step.
proto::OuterRule SettlingRule(const proto::OuterRule& last) {
  proto::OuterRule rule = RuleOf(1, 0, 0);
  rule.set_carry(last.look_ahead());
  return rule;
}

// Only the default rule holds regions back.
bool IsDefault(const proto::OuterRule& rule) { return rule.hold() != 0 && rule.momentum() != 0; }

// The least carry after the `last` rule that leaves each outer step in G at least once.
double LeastCarry(const proto::OuterRule& last, std::span<const proto::OuterRule> earlier) {
  double least = 1 - AtOnce(last);
  double paid = 0;  // Of M, since an earlier version: what G has got,
  double left = 1;  // and what is left.
  const proto::OuterRule* next = &last;
  for (const proto::OuterRule& rule : earlier) {
    paid = next->carry() + next->momentum() * (next->rate() * next->momentum() + paid);
    left *= next->momentum();
    if (rule.momentum() == 0 || left < kFaded) return least;
    // All that is known of older steps is that the prediction held them.
    if (&rule == &earlier.back() || !IsDefault(rule))
      return std::max(least, (rule.look_ahead() - paid) / left);
    least = std::max(least, (1 - AtOnce(rule) - paid) / left);
    next = &rule;
  }
  return last.look_ahead();
}

}  // namespace

float StepsIn(std::span<const proto::DeltaHeader> deltas, std::span<const float> shares) {
  float steps = 0;
  for (std::size_t index = 0; index < deltas.size(); ++index)
    steps += shares[index] * deltas[index].steps();
  return steps;
}

float NewStepsIn(std::span<const proto::DeltaHeader> deltas, std::span<const float> shares) {
  float steps = 0;
  for (std::size_t index = 0; index < deltas.size(); ++index)
    steps += shares[index] * std::max(0.0F, deltas[index].steps() - deltas[index].made_up_steps());
  return steps;
}

proto::OuterRule OuterRuleFor(const ClusterConfig& config, std::span<const float> shares,
                              double steps, const RunSoFar& run, const OuterTuning& tuning) {
  const double all_regions = std::min(kMostRegions, EffectiveRegions(shares));
  const double age = run.steps / tuning.young_steps;
  // What M is worth depends on the momentum, so a version of odd length would jolt the prediction.
  const double usual_steps = std::max(1.0, UsualSteps(run.drift, steps));
  if (!config.whitens()) return UsersRule(config, all_regions, usual_steps, std::min(1.0, age));

  const double regions = std::pow(all_regions, Boldness(run.drift));
  const double lead = std::min(tuning.most_lead, std::sqrt(regions));
  const double full_momentum =
      MomentumFor(usual_steps, std::clamp(age, 1.0, tuning.most_age) * tuning.memory_steps);
  // The fraction of an outer step's final effect that its own version holds.
  const double first_fraction = 1 - full_momentum * full_momentum;
  const double warmth = std::min(1.0, run.steps / usual_steps / kWarmUpVersions);
  const double most_gain =
      std::max(std::pow(all_regions, tuning.gain_power), kMostAtOnce * lead / first_fraction);
  const double warm_gain = std::min(std::pow(regions, tuning.gain_power), most_gain);
  const double full_gain = std::max(lead, std::lerp(1.0, warm_gain, warmth));
  const double at_once = full_gain * first_fraction;
  const double look_ahead = std::max(0.0, lead - at_once);

  // Gain beyond the lead keeps the prediction moving, and only the sites' next steps correct it. So
  // that part fades as their steps shrink. A shorter memory does it and leaves the prediction
  // still.
  const double gain = std::lerp(at_once + look_ahead, full_gain, Vigor(run.drift));
  const double momentum = std::sqrt(std::max(0.0, 1 - at_once / gain));
  proto::OuterRule rule = RuleOf(gain * (1 - momentum), momentum, look_ahead);
  rule.set_hold(static_cast<float>(1 - PullFor(steps, tuning)));
  return rule;
}

proto::OuterRule RuleAfter(const ClusterConfig& config, const proto::OuterRule& last,
                           const proto::OuterRule& wanted) {
  proto::OuterRule rule = wanted;
  if (OwesMomentum(last)) {
    if (const auto pay_out = PayOutFor(config, last, wanted)) {
      rule = PayingOutRule(last, *pay_out);
    } else if (SightAfter(last) == Sight::kNextStep) {
      rule = PlainRule(wanted.rate(), wanted.momentum(), Sight::kNextStep);
    } else if (!config.outer_momentum && !HasSight(last, Sight::kNextStep)) {
      // With a rate alone, the versions' usual length changes the look, and G makes up for that.
      rule.set_carry(last.look_ahead() - rule.look_ahead());
    }
  } else if (config.whitens()) {
    // The look-ahead is what M is worth to the prediction, so G makes up for any change of it.
    rule.set_carry(last.look_ahead() - rule.look_ahead());
  } else if (IsDefault(last)) {
    rule = SettlingRule(last);
  }
  rule.set_outage(wanted.outage());
  return rule;
}

proto::OuterRule RuleOfLastWork(const proto::OuterRule& last, const proto::OuterRule& wanted) {
  if (!IsDefault(last) || !IsDefault(wanted) ||
      AtOnce(wanted) + wanted.look_ahead() + kRounding >= AtOnce(last) + last.look_ahead()) {
    return wanted;
  }
  proto::OuterRule rule = RuleOf(last.rate(), last.momentum(), last.look_ahead());
  rule.set_hold(wanted.hold());
  return rule;
}

proto::OuterRule ClosingRule(const proto::OuterRule& last,
                             std::span<const proto::OuterRule> earlier, const proto::Drift& drift) {
  // Such a rule looks ahead by just what one more of its steps adds.
  const bool steps_once_more =
      HasSight(last, Sight::kNextStep) || (last.hold() == 0 && last.look_ahead() == 0);
  proto::OuterRule rule = steps_once_more ? RuleOf(last.rate(), last.momentum(), last.look_ahead())
                                          : SettlingRule(last);
  if (IsDefault(last)) {
    // The lead is right as far as the work was progress along M, or sites have come to rest on it.
    const double kept = std::clamp<double>(drift.alignment(), 1 - Vigor(drift), 1);
    const double least = std::min<double>(LeastCarry(last, earlier), last.look_ahead());
    rule.set_carry(static_cast<float>(std::lerp(least, double{last.look_ahead()}, kept)));
  } else if (!steps_once_more && OwesMomentum(last)) {
    // Earlier steps may have had less gain, unless a carry has made up for that.
    const double gain = std::min(1.0, GainOf(last));
    rule.set_rate(static_cast<float>(gain));
    if (last.carry() == 0)
      rule.set_carry(static_cast<float>(gain * last.momentum() * last.momentum()));
  }
  rule.set_closing(true);
  return rule;
}

proto::OuterRule OutageRule(const proto::OuterRule& last,
                            std::span<const proto::DeltaHeader> deltas) {
  proto::OuterRule rule = SettlingRule(last);
  for (const proto::DeltaHeader& delta : deltas) {
    rule.set_outage(std::max(rule.outage(), delta.length()));
  }
  return rule;
}

std::optional<double> ComingGain(const ClusterConfig& config, const proto::OuterRule& last) {
  // The default rule has no momentum only in single versions, whose gain says nothing of the next.
  if (config.whitens()) return last.momentum() > 0 ? std::optional(GainOf(last)) : std::nullopt;
  // A constant that the user has left to the leader depends on what versions hold.
  if (last.rate() > 0 && !(config.outer_rate && config.outer_momentum)) return GainOf(last);
  return GainOf(RuleAfter(config, last, UsersRule(config, 1, kUsualVersionSteps, 0)));
}

// Multiples of the golden ratio fill the interval evenly over any span of versions.
void SetArithmetic(std::uint64_t version, const proto::OuterRule& last, proto::OuterRule& rule) {
  constexpr std::uint64_t kGolden = 0x9E3779B97F4A7C15;
  const bool left_its_step =
      last.arithmetic() == proto::OuterRule::FORMAT_2 && last.momentum() == 0;
  rule.set_arithmetic(left_its_step ? proto::OuterRule::FORMAT_3_FROM_REST
                                    : proto::OuterRule::FORMAT_3);
  rule.set_dither(std::ldexp(static_cast<float>((version * kGolden) >> 40U | 1U), -24));
}

}  // namespace headwater
