#include "study/study.h"

#include <gtest/gtest.h>

#include <cmath>

#include "main/known_bug.h"
#include "numeric/samples.h"
#include "study/update_rule.h"

namespace headwater::lab {
namespace {

TEST(UpdateRuleTest, FollowsTheRuleWithADeltaInFlight) {
  const RuleSettings settings{
      .bits = 32,
      .version_steps = 1,
      .seal_lag_steps = 0,
      .delay_steps = 1,
      .hub = {.outer_rate = 0.5F, .outer_momentum = 0.5F, .own_share = 0.25F}};
  UpdateRule rule(settings, Floats(kBlockValues), {0.75F, 0.25F}, 1);
  const auto round = [&](double now, float first, float second) {
    rule.CloseRound(now, {Floats(kBlockValues, first), Floats(kBlockValues, second)});
  };

  round(1, 4, 20);
  EXPECT_EQ(rule.acknowledged()[0], 0);
  EXPECT_EQ(rule.regional(1)[0], 20);

  // The first step is 8, so G = 0.5 (8 + 0.5 * 8), and the look-ahead is 0.25 * 8.
  round(2, 12, 0);
  EXPECT_EQ(rule.acknowledged()[0], 6);
  EXPECT_EQ(rule.regional(0)[0], 6 + 2 + 0.25 * 12);
  EXPECT_EQ(rule.regional(1)[0], 6 + 2);
}

TEST(UpdateRuleTest, RegionsSeeShardsBeforeTheirVersionIsAcknowledged) {
  const RuleSettings settings{.bits = 32,
                              .version_steps = 4,
                              .seal_lag_steps = 0,
                              .delay_steps = 6,
                              .preview_steps = 1,
                              .hub = {.outer_rate = 1, .outer_momentum = 0}};
  UpdateRule rule(settings, Floats(1024 * kBlockValues), {0.5F, 0.5F}, 1);
  for (const double now : {4, 7}) {
    rule.CloseRound(now,
                    {Floats(1024 * kBlockValues, now == 4 ? 2 : 0), Floats(1024 * kBlockValues)});
  }
  EXPECT_EQ(rule.regional(1).front(), 1);
  EXPECT_EQ(rule.regional(1).back(), 0);
  EXPECT_EQ(rule.acknowledged().front(), 0);
}

// Two regions of one site run SGD with a momentum of 0.9 from different errors. Each value has its
// own curvature, which times the rate is up to `stiffest`. Returns the largest error that is left.
float ErrorLeftWithMomentum(const RuleSettings& settings, float stiffest = 0.9F,
                            std::size_t regions = 2) {
  constexpr int kSteps = 3000;
  const Floats zeros(kBlockValues, 0.0F);
  UpdateRule rule(settings, zeros, std::vector(regions, 1 / static_cast<float>(regions)), 1);
  std::vector sites(regions, zeros);
  std::vector bases(regions, zeros);
  std::vector velocities(regions, zeros);
  velocities[0].assign(kBlockValues, 1);
  for (int now = 1; now <= kSteps; ++now) {
    for (std::size_t site = 0; site < regions; ++site) {
      for (std::size_t at = 0; at < kBlockValues; ++at) {
        const float stiffness = stiffest * static_cast<float>(at + 1) / kBlockValues;
        velocities[site][at] = 0.9F * velocities[site][at] - stiffness * sites[site][at];
        sites[site][at] += velocities[site][at];
        // A round closes after each even step, and its model comes one step later.
        if (now % 2 == 1) sites[site][at] += rule.regional(site)[at] - bases[site][at];
        bases[site][at] =
            now % 2 == 1 ? rule.regional(site)[at] : sites[site][at] - bases[site][at];
      }
    }
    if (now % 2 == 1) continue;
    rule.CloseRound(now, bases);
    bases = sites;
  }
  float most = 0;
  for (const float error : sites[0])
    most = std::isnan(error) ? INFINITY : std::max(most, std::abs(error));
  return most;
}

TEST(UpdateRuleTest, SitesWithMomentumSettleAtAnyPeriodAndDelayButRingWithoutTheHold) {
  for (const double period : {2, 4, 6, 7, 8, 12, 24}) {
    for (const double delay : {0.0, 2.0, 4.0, period, period + 4}) {
      const RuleSettings settings{
          .bits = 32, .version_steps = period, .delay_steps = delay, .preview_steps = delay};
      for (const std::size_t regions : {2, 5}) {
        EXPECT_LT(ErrorLeftWithMomentum(settings, 0.9F, regions), 0.01)
            << period << " steps, " << delay << " late, " << regions << " regions";
      }
    }
  }
  const RuleSettings no_hold{.bits = 32,
                             .version_steps = 4,
                             .delay_steps = 2,
                             .preview_steps = 2,
                             .outer = {.pull_steps = 1, .most_pull = 1}};
  EXPECT_GT(ErrorLeftWithMomentum(no_hold), 100);
}

// One site alone bears 3.8.
TEST(UpdateRuleTest, KnownBugSitesWithMomentumSettleAtTheRateThatOneBears) {
  EXPECT_LT(ErrorLeftWithMomentum({.bits = 32}, 0.95F), 0.01);
  KnownBug([] { EXPECT_LT(ErrorLeftWithMomentum({.bits = 32}, 3), 0.01); });
}

// Each pair of values wanders along a flat valley, and is pulled back from its sides, at a rate
// that decays to zero. So only the codecs cause a loss. Returns that of the closing version.
double LossInAValley(BeatKind beat, int idle_steps) {
  constexpr int kSteps = 1500;
  constexpr std::size_t kValues = 32 * kBlockValues;
  const auto side = [](const Floats& values, std::size_t at) {
    return 0.6F * values[at] - 0.8F * values[at + 1];
  };
  UpdateRule rule({.version_steps = 16, .delay_steps = 18.7, .hub = {.beat = beat}},
                  Floats(kValues, 0.0F), {0.5F, 0.5F}, 1);
  std::vector changes(2, Floats(kValues));
  for (int now = 1; now <= kSteps + idle_steps; ++now) {
    const float rate = std::max(0.0F, 1 - static_cast<float>(now) / kSteps);
    const std::vector<float> noise = Gaussian(kValues, now);
    for (std::size_t region = 0; region < 2; ++region) {
      for (std::size_t at = 0; at < kValues; at += 2) {
        const float pull = 0.2F * side(rule.regional(region), at);
        changes[region][at] = rate * (0.8F * noise[at + region] - 0.6F * pull);
        changes[region][at + 1] = rate * (0.6F * noise[at + region] + 0.8F * pull);
      }
    }
    rule.SetStepSize(rate);
    rule.CloseRound(now, changes);
  }
  rule.Close();
  double loss = 0;
  for (std::size_t at = 0; at < kValues; at += 2)
    loss += std::pow(side(rule.acknowledged(), at), 2);
  return loss;
}

TEST(UpdateRuleTest, StepsAtARateOfZeroLeaveLessLossThanFewBitsHadBeforeThem) {
  EXPECT_LT(LossInAValley(BeatKind::kAdaptive, 900), LossInAValley(BeatKind::kFastest, 0));
}

TEST(UpdateRuleTest, StepsAtARateOfZeroKeepTheLossAtTheFastestBeat) {
  EXPECT_LT(LossInAValley(BeatKind::kFastest, 900), 1.2 * LossInAValley(BeatKind::kFastest, 0));
}

TEST(StudyTest, LearnsAndDoesNotDependOnTheThreads) {
  for (const bool synchronous : {false, true}) {
    StudySettings settings{.values = 50'000,
                           .sites = {3, 2},
                           .steps = 120,
                           .loss_every = 60,
                           .synchronous = synchronous};
    const std::vector<LossPoint> curve = *RunStudy(settings);
    ASSERT_EQ(curve.size(), synchronous ? 2 : 3);
    EXPECT_LT(curve[1].loss, 3.3);
    settings.threads = 3;
    EXPECT_EQ(*RunStudy(settings), curve);
  }
}

}  // namespace
}  // namespace headwater::lab
