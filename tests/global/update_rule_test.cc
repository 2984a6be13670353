#include "global/leader/update_rule.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <optional>
#include <vector>

namespace headwater {
namespace {

constexpr double kWarm = 200;
constexpr double kOld = 1e6;

std::vector<float> EqualShares(std::size_t regions) {
  return std::vector<float>(regions, 1 / static_cast<float>(regions));
}

double Gain(const proto::OuterRule& rule) { return rule.rate() / (1 - rule.momentum()); }

double FullGain() { return std::pow(8, OuterTuning().gain_power); }

// Of a run whose steps have shrunk to this share of their usual size.
proto::Drift DriftAt(float share) {
  proto::Drift drift;
  drift.set_lasting(1);
  drift.set_recent(share);
  drift.set_alignment(0.1F);
  return drift;
}

// Its deltas have this cosine with M. The default is a language model's.
RunSoFar Aligned(double steps, float alignment = 0.1F) {
  RunSoFar run{steps};
  run.drift.set_alignment(alignment);
  return run;
}

// Only the default rule adds a carry, which makes up for the change of its look-ahead.
bool IsAsWanted(const ClusterConfig& config, const proto::OuterRule& last,
                const proto::OuterRule& rule, proto::OuterRule wanted) {
  const bool follows_length = !config.outer_momentum && last.look_ahead() > 0;
  if (config.whitens() || follows_length) wanted.set_carry(last.look_ahead() - wanted.look_ahead());
  return rule.SerializeAsString() == wanted.SerializeAsString();
}

// Of a version of two steps after the `last` one, or none if that is the rule that is set.
std::optional<proto::OuterRule> ChangeOfRule(const ClusterConfig& config,
                                             const proto::OuterRule& last,
                                             std::size_t regions = 1) {
  const proto::OuterRule wanted = OuterRuleFor(config, EqualShares(regions), 2, Aligned(kOld));
  const proto::OuterRule rule = RuleAfter(config, last, wanted);
  return IsAsWanted(config, last, rule, wanted) ? std::nullopt : std::optional(rule);
}

// What is left of an error of 1, in a direction where a period of training removes the share
// `stiffness` of it, and a step lands `late` periods after its seal.
double ErrorLeft(const proto::OuterRule& rule, double own_share, double stiffness,
                 std::size_t late) {
  double weights = 1;
  double velocity = 0;
  double regional = weights;
  std::deque<double> in_flight(late, 0.0);
  for (int version = 0; version < 20'000; ++version) {
    double guess = weights + rule.look_ahead() * velocity;
    for (const double delta : in_flight) guess += own_share * delta;
    regional = std::lerp(guess, regional, rule.hold());
    in_flight.push_back(-stiffness * regional);
    regional += in_flight.back();
    velocity = rule.momentum() * velocity + in_flight.front();
    weights += rule.rate() * (in_flight.front() + rule.momentum() * velocity);
    in_flight.pop_front();
  }
  return std::abs(weights);
}

TEST(OuterRuleTest, ConvergesOnAQuadraticForAnyPeriodAndAnyRegions) {
  const ClusterConfig config;
  for (const double steps : {0.0, 2.0, 8.0, 27.0, 200.0, 1e5}) {
    for (const std::size_t regions : {1, 2, 8, 32}) {
      for (const RunSoFar& run : {Aligned(kWarm), Aligned(3 * kWarm), Aligned(kOld),
                                  Aligned(kOld, -1), Aligned(kWarm, 1), Aligned(kOld, 1)}) {
        const proto::OuterRule rule = OuterRuleFor(config, EqualShares(regions), steps, run);
        for (const double stiffness : {0.01, 0.3, 1.0}) {
          for (const std::size_t late : {0, 1}) {
            EXPECT_LT(ErrorLeft(rule, config.own_share, stiffness, late), 1e-6)
                << steps << " steps, " << regions << " regions, " << stiffness << ", late " << late
                << ", after " << run.steps << ", aligned by " << run.drift.alignment();
          }
        }
      }
    }
  }
}

TEST(OuterRuleTest, GainsOnlyFromRegionsThatCount) {
  const std::vector<float> lopsided{0.98F, 0.01F, 0.01F};
  EXPECT_NEAR(Gain(OuterRuleFor({}, EqualShares(1), 8, Aligned(kWarm))), 1, 1e-4);
  EXPECT_NEAR(Gain(OuterRuleFor({}, lopsided, 8, Aligned(kWarm))), 1, 0.03);
  EXPECT_NEAR(Gain(OuterRuleFor({}, EqualShares(8), 8, Aligned(kWarm))), FullGain(), 1e-4);
  EXPECT_NEAR(Gain(OuterRuleFor({}, EqualShares(32), 200, Aligned(kOld))), FullGain(), 1e-4);
}

TEST(OuterRuleTest, GainsAsMuchAsTheSitesBear) {
  const auto gain_at = [](double steps, float alignment) {
    return Gain(OuterRuleFor({}, EqualShares(8), steps, Aligned(kOld, alignment)));
  };
  EXPECT_NEAR(gain_at(8, -0.5F), 1, 1e-3);
  EXPECT_NEAR(gain_at(8, 0), std::sqrt(FullGain()), 1e-3);
  EXPECT_NEAR(gain_at(8, 0.5F), std::pow(FullGain(), 1.5), 1e-3);
  EXPECT_NEAR(gain_at(200, 0.5F), FullGain(), 1e-3);
}

TEST(OuterRuleTest, OnceTheSitesStandStillSoDoesThePrediction) {
  for (const double steps : {2, 8, 200}) {
    const proto::OuterRule moving = OuterRuleFor({}, EqualShares(8), steps, Aligned(kOld));
    const proto::OuterRule still = OuterRuleFor({}, EqualShares(8), steps, {kOld, DriftAt(0)});
    EXPECT_EQ(still.look_ahead(), moving.look_ahead());
    // For each unit of M, G gains as much as the look-ahead loses.
    EXPECT_NEAR(still.rate() * still.momentum() * still.momentum(),
                still.look_ahead() * (1 - still.momentum()), 1e-6);
  }
}

TEST(OuterRuleTest, ClosesOnThePredictionHoweverLongTheRunIs) {
  for (const ClusterConfig& config : {ClusterConfig{},
                                      {.outer_rate = 0.1F, .outer_momentum = 0.9F},
                                      {.outer_rate = 0.7F, .outer_momentum = 0.9F}}) {
    for (const double steps : {100.0, 600.0, kOld}) {
      const proto::OuterRule last = OuterRuleFor(config, EqualShares(8), 8, Aligned(steps));
      const proto::OuterRule rule = ClosingRule(last);
      EXPECT_TRUE(rule.closing());
      EXPECT_NEAR(rule.carry() + rule.rate() * std::pow(rule.momentum(), 2), last.look_ahead(),
                  1e-6);
    }
  }
}

TEST(OuterRuleTest, AUsersRuleBeginsAtTheDefaultOnesPredictionWithNoMomentum) {
  const ClusterConfig own{.outer_rate = 0.7F, .outer_momentum = 0.9F};
  const proto::OuterRule last = OuterRuleFor({}, EqualShares(8), 2, Aligned(kOld));
  const proto::OuterRule first = ChangeOfRule(own, last).value();
  EXPECT_EQ(first.carry(), last.look_ahead());
  EXPECT_EQ(first.momentum(), 0);
  EXPECT_FALSE(ChangeOfRule(own, first));
  EXPECT_FALSE(ChangeOfRule({}, last));
}

TEST(OuterRuleTest, TheMomentumOfAUsersRuleOutlastsAChange) {
  const proto::OuterRule last =
      OuterRuleFor({.outer_rate = 0.1F, .outer_momentum = 0.9F}, EqualShares(8), 2, Aligned(kOld));
  EXPECT_FALSE(ChangeOfRule({.outer_rate = 0.1001F, .outer_momentum = 0.9F}, last));
  const proto::OuterRule longer =
      ChangeOfRule({.outer_rate = 0.09F, .outer_momentum = 0.91F}, last).value();
  EXPECT_EQ(longer.momentum(), 0.91F);
  EXPECT_NEAR(longer.carry() + Gain(longer) * 0.91 * 0.91, Gain(last) * 0.9 * 0.9, 1e-5);
  EXPECT_GT(ChangeOfRule({}, last).value().momentum(), 0.88);
}

TEST(OuterRuleTest, ThePredictionDoesNotJumpWhenAUsersRuleGivesWayToTheDefault) {
  const proto::OuterRule last = OuterRuleFor({.outer_rate = 0.02F, .outer_momentum = 0.98F},
                                             EqualShares(8), 2, Aligned(kOld));
  const proto::OuterRule next =
      ChangeOfRule({}, last).value_or(OuterRuleFor({}, EqualShares(8), 2, Aligned(kOld)));
  EXPECT_NEAR(next.carry() + next.look_ahead(), last.look_ahead(), 0.2);
}

TEST(OuterRuleTest, AShorterMemoryPaysOutAllOfTheMomentumAndNoneFaster) {
  for (const ClusterConfig& next : {ClusterConfig{},
                                    {.outer_rate = 1.0F, .outer_momentum = 0.0F},
                                    {.outer_rate = 0.1F, .outer_momentum = 0.9F},
                                    {.outer_rate = 0.3F},
                                    {.outer_momentum = 0.5F}}) {
    proto::OuterRule rule = OuterRuleFor({.outer_rate = 0.02F, .outer_momentum = 0.98F},
                                         EqualShares(1), 2, Aligned(kOld));
    const double owed = Gain(rule) * std::pow(rule.momentum(), 2);
    const proto::OuterRule chosen = OuterRuleFor(next, EqualShares(1), 2, Aligned(kOld));
    double momentum = 1;
    double paid = 0;
    for (int version = 0; version < 200; ++version) {
      rule = ChangeOfRule(next, rule).value_or(chosen);
      const double move = momentum * (rule.carry() + rule.rate() * std::pow(rule.momentum(), 2));
      momentum *= rule.momentum();
      paid += move;
      EXPECT_LT(move, 0.021) << version;
      EXPECT_TRUE(version <= 52 || rule.SerializeAsString() == chosen.SerializeAsString())
          << version;
    }
    EXPECT_NEAR(paid, owed, 1e-3);
  }
}

TEST(OuterRuleTest, AGainThatWasLoweredHoldsAtOnce) {
  const proto::OuterRule last =
      OuterRuleFor({.outer_rate = 0.7F, .outer_momentum = 0.9F}, EqualShares(8), 2, Aligned(kOld));
  EXPECT_NEAR(Gain(ChangeOfRule({.outer_rate = 1.0F, .outer_momentum = 0.0F}, last).value()), 1,
              1e-4);
}

TEST(OuterRuleTest, AMomentumAloneIsPaidOutWithTheGainOfItsRegions) {
  const proto::OuterRule last =
      OuterRuleFor({.outer_momentum = 0.98F}, EqualShares(8), 2, Aligned(kOld));
  EXPECT_NEAR(Gain(ChangeOfRule({.outer_momentum = 0.9F}, last, 8).value()), Gain(last), 1e-4);
}

TEST(OuterRuleTest, ARuleThatStaysIsNoChangeWhateverItsVersionsHold) {
  for (const ClusterConfig& config : {ClusterConfig{},
                                      {.outer_rate = 0.1F, .outer_momentum = 0.9F},
                                      {.outer_rate = 1.0F, .outer_momentum = 0.0F},
                                      {.outer_rate = 0.3F},
                                      {.outer_rate = 0.001F},
                                      {.outer_momentum = 0.99F}}) {
    std::vector<proto::OuterRule> rules;
    for (const double steps : {0, 1, 8, 200}) {
      for (const std::size_t regions : {1, 3, 8}) {
        for (const RunSoFar& run : {Aligned(0), Aligned(kOld), RunSoFar{kOld, DriftAt(0)}}) {
          rules.push_back(OuterRuleFor(config, EqualShares(regions), steps, run));
        }
      }
    }
    std::vector<proto::OuterRule> lasts = rules;
    for (const proto::OuterRule& rule : rules) lasts.push_back(ClosingRule(rule));
    for (const proto::OuterRule& last : lasts) {
      for (const proto::OuterRule& wanted : rules) {
        ASSERT_TRUE(IsAsWanted(config, last, RuleAfter(config, last, wanted), wanted));
      }
    }
  }
}

TEST(OuterRuleTest, MomentumThatSitesHaveNotSeenIsNeitherShownNorClosedOnAtOnce) {
  const ClusterConfig config{.outer_rate = 0.1F, .outer_momentum = 0.9F};
  const proto::OuterRule wanted = OuterRuleFor(config, EqualShares(8), 2, Aligned(kOld));
  proto::OuterRule of_last_release = wanted;
  of_last_release.set_look_ahead(0.081F);
  const proto::OuterRule next = RuleAfter(config, of_last_release, wanted);
  // Its memory is one version shorter, and it still looks ahead by a single step.
  EXPECT_NEAR(next.momentum(), 8.0 / 9, 1e-6);
  EXPECT_NEAR(next.look_ahead(), 1.0 / 9 * 64 / 81, 1e-6);
  EXPECT_EQ(ClosingRule(next).momentum(), next.momentum());
}

TEST(OuterRuleTest, KeepsTheConstantsThatTheUserChose) {
  const proto::OuterRule both =
      OuterRuleFor({.outer_rate = 0.5F, .outer_momentum = 0.5F}, EqualShares(8), 8, Aligned(0));
  EXPECT_EQ(both.rate(), 0.5F);
  EXPECT_EQ(both.momentum(), 0.5F);
  EXPECT_EQ(both.look_ahead(), 0.25F);
  EXPECT_EQ(both.hold(), 0);
  EXPECT_NEAR(Gain(OuterRuleFor({.outer_momentum = 0.99F}, EqualShares(8), 27, Aligned(kOld))), 2,
              1e-3);
  EXPECT_NEAR(OuterRuleFor({.outer_rate = 0.3F}, EqualShares(8), 8, Aligned(kOld)).momentum(),
              std::exp(-8.0 / 45), 1e-6);
}

}  // namespace
}  // namespace headwater
