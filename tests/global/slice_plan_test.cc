#include "global/leader/slice_plan.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

namespace headwater {
namespace {

constexpr std::uint32_t kShards = 256;

TEST(SlicePlan, EqualLinksReachTheAllReduceBound) {
  for (const std::uint32_t hubs : {4U, 8U, 32U}) {
    const std::vector<double> rates(hubs, 1);
    const SlicePlan plan = DealShards({}, kShards, rates, hubs);
    EXPECT_DOUBLE_EQ(SecondsPerByte(plan, rates, hubs), 2.0 * (hubs - 1) / hubs);
  }
}

TEST(SlicePlan, ALinkAtHalfRateOwnsNothing) {
  std::vector<double> rates(8, 1);
  rates[3] = 0.5;
  EXPECT_THAT(DealShards({}, kShards, rates, 8), testing::Each(testing::Ne(3)));
}

TEST(SlicePlan, LosingAnOwnerMovesLittleButItsShards) {
  std::vector<double> rates(8, 1);
  const SlicePlan before = DealShards({}, kShards, rates, 8);
  rates[5] = 0;
  const SlicePlan after = DealShards(before, kShards, rates, 7);
  EXPECT_THAT(after, testing::Each(testing::Ne(5)));
  int moved = 0;
  for (std::uint32_t shard = 0; shard < kShards; ++shard) moved += before[shard] != after[shard];
  EXPECT_LE(moved, kShards / 8 + 4);  // A few more keep the spread even.
}

TEST(SlicePlan, EachOwnerHasShardsAllThroughTheVector) {
  const SlicePlan plan = DealShards({}, kShards, std::vector<double>{1, 1.1, 0.9, 1}, 4);
  for (auto part = plan.begin(); part != plan.end(); part += 16) {
    for (RegionId owner = 0; owner < 4; ++owner) EXPECT_GT(std::count(part, part + 16, owner), 0);
  }
}

TEST(SlicePlan, AStripeThatOwnsMoreHasMoreToCarry) {
  const std::vector<double> rates(4, 1);
  const SlicePlan plan = {0, 0, 1, 1, 2, 2, 3, 3};
  EXPECT_DOUBLE_EQ(SecondsPerByte(plan, rates, 4), 1.5);
  EXPECT_THAT(LoadsOfStripes(plan, 0, 4, 2), testing::ElementsAre(8, 4));
  EXPECT_THAT(LoadsOfStripes({}, 0, 4, 2), testing::ElementsAre(1, 1));
}

TEST(SlicePlan, HubsOwnEqualPartsAlsoIfAStripesShardsDoNotDivideAmongThem) {
  for (const std::uint32_t hubs : {8U, 32U}) {
    const SlicePlan plan = DealShards({}, kShards, std::vector<double>(hubs, 1), hubs, 12);
    for (RegionId hub = 0; hub < hubs; ++hub) {
      EXPECT_EQ(std::ranges::count(plan, hub), kShards / hubs);
      const auto [least, most] = std::ranges::minmax(LoadsOfStripes(plan, hub, hubs, 12));
      EXPECT_LE(most - least, hubs - 1) << "stripes differ by over one owned shard";
    }
  }
}

TEST(SlicePlan, AHubThatComesBackGetsItsShareAllThroughEveryStripe) {
  constexpr std::uint32_t kStripes = 4;
  for (RegionId away = 0; away < 8; ++away) {
    std::vector<double> rates(8, 1);
    SlicePlan plan = DealShards({}, kShards, rates, 8, kStripes);
    rates[away] = 0;
    plan = DealShards(plan, kShards, rates, 7, kStripes);
    rates[away] = 1;
    plan = DealShards(plan, kShards, rates, 8, kStripes);
    for (RegionId hub = 0; hub < 8; ++hub) {
      EXPECT_THAT(LoadsOfStripes(plan, hub, 8, kStripes), testing::Each(1.75 * kShards / kStripes));
    }
    for (auto half = plan.begin(); half != plan.end(); half += kShards / kStripes / 2) {
      EXPECT_GE(std::count(half, half + kShards / kStripes / 2, away), 2);
    }
  }
}

}  // namespace
}  // namespace headwater
