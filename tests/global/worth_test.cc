#include "global/leader/worth.h"

#include <gtest/gtest.h>

#include <vector>

#include "main/known_bug.h"

namespace headwater {
namespace {

constexpr UsualPace kUsual{.period_s = 3, .step_s = 0.4, .bits = 1.2};
constexpr double kFullLinkS = 1.9;

// Equal regions, of which the last `thin` have this share of a link. The first five vote.
std::vector<Follower> Hubs(std::size_t count, std::size_t thin, double share) {
  std::vector<Follower> hubs;
  for (std::size_t hub = 0; hub < count; ++hub) {
    hubs.push_back({kFullLinkS / (hub + thin < count ? 1 : share), 1, hub < 5});
  }
  return hubs;
}

bool AllFollow(const UsualPace& usual, const std::vector<Follower>& hubs) {
  return Concede(usual, hubs, 3).longest_step_s >= hubs.back().step_s;
}

TEST(Worth, EqualLinksCostNothing) {
  const Concession concession = Concede(kUsual, Hubs(8, 0, 1), 3);
  EXPECT_LT(concession.period_s, kUsual.period_s);
  EXPECT_EQ(concession.step_bits, kUsual.bits);
}

TEST(Worth, HalfALinkFollowsOnCoarserStepsAndAPeriodThatHardlyGrows) {
  for (const auto& hubs : {Hubs(5, 1, 0.5), Hubs(28, 3, 0.5), Hubs(32, 1, 0.5)}) {
    const Concession concession = Concede(kUsual, hubs, 3);
    EXPECT_LE(concession.period_s, 1.1 * kUsual.period_s);
    EXPECT_GE(concession.step_bits, 0.95);
    EXPECT_LE(hubs.back().step_s * concession.step_bits / kUsual.bits, concession.period_s + 1e-9);
  }
}

TEST(Worth, ALinkThatWouldCostMoreThanItsRegionGivesIsLeftBehindForNothing) {
  for (const auto& hubs : {Hubs(5, 1, 0.2), Hubs(28, 3, 0.2)}) {
    EXPECT_FALSE(AllFollow(kUsual, hubs));
    EXPECT_EQ(Concede(kUsual, hubs, 3).step_bits, kUsual.bits);
    EXPECT_LT(Concede(kUsual, hubs, 3).period_s, kUsual.period_s);
  }
}

TEST(Worth, KnownBugRoomToCatchUpCostsNoMoreThanItsRegionGives) {
  constexpr UsualPace kLossless{
      .period_s = 0.75, .step_s = 0.8, .bits = 32, .bits_are_fixed = true};
  const std::vector<Follower> hubs{{0.6, 1, true}, {0.6, 1, true}, {4.8, 1, false, 2.3 * 4.8}};
  const Concession concession = Concede(kLossless, hubs, 2);
  ASSERT_EQ(concession.longest_step_s, 4.8);
  KnownBug([&] { EXPECT_LT(concession.period_s, kLossless.period_s + WorthS(kLossless, 1, 2)); });
}

TEST(Worth, QuickVersionsWaitALittleForTheSketchesOfAHubThatIsLeftBehind) {
  constexpr UsualPace kQuick{.period_s = 0.75, .step_s = 0.1, .bits = 1.2};
  std::vector<Follower> hubs(3, {.step_s = 0.25, .tokens = 1, .votes = true});
  hubs.push_back({.step_s = 3.5, .tokens = 1});
  const Concession concession = Concede(kQuick, hubs, 2);
  EXPECT_EQ(concession.longest_step_s, 0.25);
  EXPECT_EQ(concession.step_bits, kQuick.bits);
  EXPECT_NEAR(concession.period_s, 0.5, 0.1);

  hubs.back().step_s = 35;
  EXPECT_EQ(Concede(kQuick, hubs, 2).period_s, 0.25);
}

TEST(Worth, ALargerRegionIsWorthAThinnerLink) {
  std::vector<Follower> hubs = Hubs(5, 1, 0.25);
  EXPECT_FALSE(AllFollow(kUsual, hubs));
  hubs.back().tokens = 4;
  EXPECT_TRUE(AllFollow(kUsual, hubs));
}

TEST(Worth, AMajorityOfVotersFollowsWhateverItCosts) {
  std::vector<Follower> hubs = Hubs(5, 3, 0.05);
  for (Follower& hub : hubs) hub.tokens = hub.step_s > kFullLinkS ? 0 : 1;
  EXPECT_TRUE(AllFollow(kUsual, hubs));
}

TEST(Worth, WhatTheFewestBitsOfAStepCannotSaveIsALongerPeriod) {
  const std::vector<Follower> hubs = Hubs(5, 3, 0.05);
  const Concession concession = Concede(kUsual, hubs, 3);
  EXPECT_EQ(concession.step_bits, 0.9);
  EXPECT_DOUBLE_EQ(concession.period_s, hubs.back().step_s * 0.9 / kUsual.bits);
}

TEST(Worth, SpareBitsAreGivenUpForNothingUnlessTheUserFixedThem) {
  UsualPace usual{.period_s = 3, .step_s = 0.4, .bits = 8};
  EXPECT_TRUE(AllFollow(usual, Hubs(28, 1, 0.1)));
  usual.bits_are_fixed = true;
  EXPECT_FALSE(AllFollow(usual, Hubs(28, 1, 0.1)));
  EXPECT_EQ(Concede(usual, Hubs(5, 1, 0.5), 3).step_bits, 8);
}

TEST(Worth, OnlyAHubThatCanFollowGetsRoomToCatchUp) {
  for (const double share : {0.5, 0.2}) {
    std::vector<Follower> hubs = Hubs(5, 1, share);
    const double before = Concede(kUsual, hubs, 3).step_bits;
    hubs.back().catch_up_s = 2 * hubs.back().step_s;
    EXPECT_EQ(Concede(kUsual, hubs, 3).step_bits < before, share == 0.5);
  }
}

}  // namespace
}  // namespace headwater
