#include "global/leader/hub_roster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "global/leader/leavers.h"
#include "global/leader/slice_plan.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

class HubRosterTest : public ::testing::Test {
 protected:
  // Each hub that is given reports that it knows that many regions.
  void Hear(const std::vector<std::uint32_t>& known) {
    now_ += 400ms;
    for (RegionId region = 0; region < known.size(); ++region) {
      proto::Report report;
      report.set_nonce(region + 1);
      report.set_serial(++serial_);
      report.set_current(true);
      report.set_bytes_per_s(100);
      report.set_regions(known[region]);
      roster_.Take(region, report, now_);
    }
    roster_.SetTime(now_);
  }

  ClusterConfig config_{.regions = {{"a"}, {"b"}}};
  Instant now_{1h};
  std::uint64_t serial_ = 0;
  HubRoster roster_{config_, now_};
};

TEST_F(HubRosterTest, AHubWithAStripeCutOffIsNotWaitedForThoughItsHeadIsHeard) {
  Hear({2, 2});
  proto::Report report = roster_.report(1);
  report.set_serial(++serial_);
  report.set_stripe_cut_off(true);
  roster_.Take(1, report, now_);
  EXPECT_THAT(roster_.live_regions(), ElementsAre(0));
  Hear({2, 2});
  EXPECT_THAT(roster_.live_regions(), ElementsAre(0, 1));
}

TEST(HubRoster, ANewLeaderWaitsBrieflyForTheLastHubUnlessThatLedBefore) {
  const ClusterConfig config{.regions = std::vector<RegionConfig>(3, {.replica = true})};
  for (const Ballot former : {1, 3}) {  // Of the first hub, and of the last.
    HubRoster roster(config, Instant(1h), former);
    proto::Report report;
    report.set_nonce(1);
    for (const RegionId region : {0, 1}) roster.Take(region, report, Instant(1h));
    roster.SetTime(Instant(1h + 100ms));
    EXPECT_EQ(roster.settled(), former == 3);
    roster.SetTime(Instant(1h + 1s));
    EXPECT_TRUE(roster.settled());
  }
}

TEST_F(HubRosterTest, ANewRegionCountsOnlyWhileEveryHubKnowsIt) {
  config_.regions.push_back({.name = "c", .replica = false});
  Hear({3, 2, 3});
  EXPECT_THAT(roster_.live_regions(), ElementsAre(0, 1));
  Hear({3, 4, 3});
  EXPECT_THAT(roster_.live_regions(), ElementsAre(0, 1, 2));
  Hear({3, 2, 3});
  EXPECT_FALSE(roster_.facts(2).live);
}

// Each hub's file has so many regions, and a hub with none is down.
std::vector<RegionId> LiveWith(const std::vector<std::uint32_t>& known, const Voters& voters,
                               std::uint32_t granted) {
  ClusterConfig config;
  for (RegionId id = 0; id < known.size(); ++id)
    config.regions.push_back({.replica = voters.has(id)});
  HubRoster roster(config, Instant(1h));
  for (RegionId id = 0; id < known.size(); ++id) {
    proto::Report report;
    report.set_nonce(1);
    report.set_voting(voters.has(id));
    report.set_regions(known[id]);
    if (known[id] > 0) roster.Take(id, report, Instant(1h));
  }
  roster.SetGranted(granted);
  roster.SetTime(Instant(1h));
  return roster.live_regions();
}

TEST(StaleFiles, AHubWithoutAVoteShutsNoVoterOut) {
  EXPECT_THAT(LiveWith({4, 4, 4, 4}, Voters::Of({0, 1, 3}), 0), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(LiveWith({4, 4, 3, 4}, Voters::Of({0, 1, 3}), 0), ElementsAre(0, 1, 3));
}

TEST(StaleFiles, AVoterShutsAWorkingRegionOutOnlyIfTheMajorityNeedsIt) {
  EXPECT_THAT(LiveWith({4, 4, 3, 4}, Voters::Of({0, 1, 2}), 4), ElementsAre(0, 1, 3));
  EXPECT_THAT(LiveWith({4, 0, 3, 4}, Voters::Of({0, 1, 2}), 4), ElementsAre(0, 2));
  EXPECT_THAT(LiveWith({4, 4, 3, 0}, Voters::Of({0, 1, 2}), 4), ElementsAre(0, 1, 2));
}

TEST(StaleFiles, LiveHubsKnowEachOtherAndThoseWithoutAVoteNeverCostTheMajority) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int trial = 0; trial < 20'000; ++trial) {
    const Voters voters{.regions = 1 + random() % 127};
    std::vector<std::uint32_t> known(7);
    std::vector<std::uint32_t> of_voters(7);
    for (std::uint32_t id = 0; id < 7; ++id) {
      if (random() % 5 > 0) known[id] = random() % 2 == 0 ? 7 : id + 1 + random() % (7 - id);
      if (voters.has(id)) of_voters[id] = known[id];
    }
    const std::uint32_t granted = random() % 8;
    const auto has_majority = [&](const std::vector<RegionId>& live) {
      return std::ranges::count_if(live, std::bind_front(&Voters::has, voters)) >=
             voters.majority();
    };
    const std::vector<RegionId> live = LiveWith(known, voters, granted);
    for (const RegionId id : live) ASSERT_GT(known[id], live.back());
    ASSERT_TRUE(has_majority(live) || !has_majority(LiveWith(of_voters, voters, granted))) << trial;
  }
}

TEST_F(HubRosterTest, ARemovedRegionIsLeavingAndIsGoneOnlyOnceSilent) {
  config_.regions.push_back({.name = "c", .replica = false, .removed = true});
  for (int beat = 0; beat < 30; ++beat) Hear({3, 3, 3});
  EXPECT_TRUE(roster_.facts(2).live);
  EXPECT_TRUE(roster_.facts(2).leaving);
  for (int beat = 0; beat < 10; ++beat) Hear({3, 3});
  EXPECT_FALSE(roster_.gone(2));
  for (int beat = 0; beat < 5; ++beat) Hear({3, 3});
  EXPECT_TRUE(roster_.gone(2));
}

TEST_F(HubRosterTest, HubsThatAllStopWaitUntilEachHasTheLastVersion) {
  for (int beat = 0; beat < 30; ++beat) Hear({2, 2});
  const auto leaves_with = [this](RegionId region, std::uint64_t version) {
    proto::Report report = roster_.report(region);
    report.set_serial(++serial_);
    report.set_leaving(true);
    report.mutable_applied()->set_number(version);
    roster_.Take(region, report, now_);
  };
  Leavers leavers(roster_, 1);
  leaves_with(0, 10);
  leaves_with(1, 9);
  leavers.Review({}, {}, 10, false);
  EXPECT_FALSE(leavers.may_go(0) || leavers.may_go(1));
  leaves_with(1, 10);
  leavers.Review({}, {}, 10, false);
  EXPECT_TRUE(leavers.may_go(0) && leavers.may_go(1));
}

TEST(FormerPlanTest, MayNameARegionThatTheLeaderDoesNotKnow) {
  const std::vector<double> rates{1, 1};
  EXPECT_THAT(DealShards({0, 63, 0, 63}, 4, rates, 2), ElementsAre(0, 1, 0, 1));
}

}  // namespace
}  // namespace headwater
