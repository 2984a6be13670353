#include "global/leader/beat.h"

#include <gtest/gtest.h>

#include "global/leader/update_rule.h"

namespace headwater {
namespace {

proto::Drift DriftAfter(std::initializer_list<double> levels) {
  proto::Drift drift;
  for (const double level : levels) {
    for (int version = 0; version < 50; ++version) drift = FollowDrift(drift, {level, 9, 0, level});
  }
  return drift;
}

TEST(Beat, StretchesAsDriftFallsButOnlySoFar) {
  const ClusterConfig config;
  EXPECT_LT(BeatS(config, 10, DriftAfter({1, 0.82})), 10);
  const double stretched_s = BeatS(config, 10, DriftAfter({1, 0.65}));
  EXPECT_GT(stretched_s, 12);
  EXPECT_LT(stretched_s, 30);
  EXPECT_DOUBLE_EQ(BeatS(config, 10, DriftAfter({1, 1e-6})), 30);
  EXPECT_LT(BeatS({.beat = BeatKind::kFastest}, 10, DriftAfter({1, 1e-6})), 10);
}

// Steps of one size that agree add up with their number, and drift is divided by its root.
TEST(Beat, DoesNotStretchAtAConstantRateAfterLongerVersions) {
  proto::Drift drift;
  for (const double steps : {16, 8}) {
    for (int version = 0; version < 50; ++version) drift = FollowDrift(drift, {steps, steps, 0, 1});
  }
  EXPECT_EQ(BeatS({}, 10, drift), 0);
}

// At the fewest bits a version takes 8 steps, of a second each.
TEST(Beat, SpendsItsStretchOnBitsWhileTheStepsRunOut) {
  proto::Drift drift;
  const auto after = [&](double level, int versions) {
    for (; versions > 0; --versions) drift = FollowDrift(drift, {level, 8, 0, level, 1});
    return std::pair(BeatS({}, 8, drift), ChooseBits({}, 8 / kFewestBits, 2, drift));
  };
  after(1, 100);
  EXPECT_EQ(after(0.1, 100), std::pair(24.0, kFewestBits));
  EXPECT_EQ(after(0, 5), std::pair(0.0, 3.5));
}

TEST(Beat, IgnoresABriefPeak) {
  proto::Drift drift;
  for (int version = 0; version < 50; ++version) {
    const double level = version < 10 ? 1.5 : 1;
    drift = FollowDrift(drift, {level, 9, 0, level});
    EXPECT_LT(BeatS({}, 10, drift), 10);
  }
}

TEST(Beat, SeesSitesUndoTheLastVersionsAndForgetsItSlowly) {
  proto::Drift drift;
  const auto undoes_after = [&](double alignment) {
    for (int version = 0; version < 10; ++version) drift = FollowDrift(drift, {1, 8, alignment});
    return UndoesNoise(drift);
  };
  EXPECT_FALSE(undoes_after(-0.002));
  EXPECT_FALSE(undoes_after(0.1));
  EXPECT_TRUE(undoes_after(-0.1));
  EXPECT_TRUE(undoes_after(0.1));
  undoes_after(0.1);
  EXPECT_FALSE(undoes_after(0.1));
}

TEST(Beat, HalvesTheFeedbackUnlessVersionsAreShortAndNotUndone) {
  EXPECT_TRUE(HalvesFeedback({}, 1.2, {}));
  EXPECT_FALSE(HalvesFeedback({}, 1.2, FollowDrift({}, {1, 8, 0.1})));
  EXPECT_TRUE(HalvesFeedback({}, 1.2, FollowDrift({}, {1, 8, -0.1})));
  EXPECT_TRUE(HalvesFeedback({}, 1.2, FollowDrift({}, {1, 48, 0.1})));
}

TEST(Beat, FeedsAllNoiseBackWhileAGentlePullHidesItFromSites) {
  ClusterConfig config;
  const proto::Drift overshooting = FollowDrift({}, {1, 5, -0.3});
  EXPECT_FALSE(HalvesFeedback(config, 1.2, overshooting));
  EXPECT_TRUE(HalvesFeedback(config, 0.9, overshooting));
  config.outer_rate = 0.7;  // A user's rule has no pull.
  EXPECT_TRUE(HalvesFeedback(config, 1.2, overshooting));
}

TEST(Beat, DoesNotStretchWhileSitesUndoTheLastVersions) {
  proto::Drift drift = DriftAfter({1, 1e-6});
  drift.set_alignment(-0.1F);
  EXPECT_LT(BeatS({}, 10, drift), 10);
}

TEST(Beat, SpendsSpareLinkTimeOnBits) {
  EXPECT_EQ(ChooseBits({}, 0.01, 1.6), 8);
  EXPECT_EQ(ChooseBits({}, 0.3, 1.6), 4);
  EXPECT_LT(ChooseBits({}, 2.6, 1.6), 2);
  EXPECT_EQ(ChooseBits({.wan_bits = 3}, 0.01, 1.6), 3);
}

}  // namespace
}  // namespace headwater
