#include "study/study.h"

#include <gtest/gtest.h>

#include "study/update_rule.h"

namespace headwater::lab {
namespace {

TEST(UpdateRuleTest, FollowsTheRuleWithADeltaInFlight) {
  const RuleSettings settings{
      .bits = 32,
      .version_steps = 1,
      .seal_lag_steps = 0,
      .delay_steps = 1,
      .hub = {.outer_rate = 0.5F, .outer_momentum = 0.5F, .own_share = 0.25F},
      .look_ahead = 0.25F};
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

TEST(StudyTest, LearnsAndDoesNotDependOnTheThreads) {
  for (const bool synchronous : {false, true}) {
    StudySettings settings{.values = 50'000,
                           .sites = {3, 2},
                           .steps = 120,
                           .loss_every = 60,
                           .synchronous = synchronous};
    const std::vector<LossPoint> curve = *RunStudy(settings);
    ASSERT_EQ(curve.size(), 2);
    EXPECT_LT(curve[1].loss, 3.3);
    settings.threads = 3;
    EXPECT_EQ(*RunStudy(settings), curve);
  }
}

}  // namespace
}  // namespace headwater::lab
