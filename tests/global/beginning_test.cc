// The roll call, by which empty, formatted and old disks learn what the other machines hold.
#include <gmock/gmock.h>

#include "global/scripted_cluster.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

void StartEmpty(ScriptedCluster& cluster, RegionId replicas) {
  for (RegionId region = 0; region < replicas; ++region) cluster.Start(region, DiskTrust::kNone);
  cluster.Run(5);
}

void ExpectAllToWork(ScriptedCluster& cluster, RegionId replicas) {
  cluster.Run(10);
  cluster.Propose(cluster[0].leader().value(), 7);
  cluster.Run(1);
  for (RegionId region = 0; region < replicas; ++region) {
    EXPECT_TRUE(cluster[region].voting());
    EXPECT_THAT(cluster.Names(region), ElementsAre(7));
  }
}

TEST(Beginning, EmptyDisksVoteOnlyAfterTheWord) {
  for (const RegionId replicas : {1, 2, 3, 5}) {
    ScriptedCluster cluster(replicas, replicas);
    StartEmpty(cluster, replicas);
    for (RegionId region = 0; region < replicas; ++region) {
      EXPECT_FALSE(cluster[region].may_vote());
      EXPECT_THAT(cluster[region].waiting_for(), HasSubstr("headwater begin"));
      EXPECT_FALSE(*cluster[region].BeginRun());
    }
    ExpectAllToWork(cluster, replicas);
    EXPECT_TRUE(*cluster[0].BeginRun());
  }
}

TEST(Beginning, MayBeRepeatedAfterTheOnlyHubThatWasToldHasFailed) {
  for (const DiskTrust trust : {DiskTrust::kNone, DiskTrust::kMaybeOld, DiskTrust::kCurrent}) {
    ScriptedCluster cluster(3, 3);
    StartEmpty(cluster, 3);
    ASSERT_TRUE(cluster[0].BeginRun().ok());
    cluster.Run(5);
    cluster.Start(0, trust);
    cluster.Run(5);
    for (const RegionId region : {0, 1, 2}) ASSERT_TRUE(cluster[region].BeginRun().ok());
    ExpectAllToWork(cluster, 3);
  }
}

TEST(Beginning, AMistakenWordRollsNothingBack) {
  // Hubs 0 and 1 choose a version that hub 2 never hears of. Then hub 1 loses its disk.
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Stop(2);
  cluster.Propose(0, 7);
  cluster.Run(1);
  cluster.Stop(0);
  for (const RegionId region : {1, 2}) cluster.Start(region, DiskTrust::kNone);
  cluster.Run(5);
  for (const RegionId region : {1, 2})
    EXPECT_THAT(cluster[region].BeginRun().error().message, HasSubstr("hear from region 0,"));

  cluster.loses = [](RegionId, RegionId, const auto& message) { return message.has_entries(); };
  cluster.Start(0, DiskTrust::kCurrent);
  cluster.Run(5);
  for (const RegionId region : {1, 2}) EXPECT_TRUE(*cluster[region].BeginRun());
  cluster.Run(20);
  for (const RegionId region : {1, 2}) EXPECT_FALSE(cluster[region].may_vote());
}

TEST(Beginning, ASpareTakesNoWord) {
  ScriptedCluster cluster(3, 3);
  StartEmpty(cluster, 2);
  cluster.Start(2, DiskTrust::kNone, MachineId(1));
  cluster.Run(5);
  EXPECT_THAT(cluster[2].BeginRun().error().message, HasSubstr("a spare has stripe 0"));
}

// The voters go from 0, 1 and 2 to 2, 3 and 4. Then all hubs stop.
void ReplaceTwoVoters(ScriptedCluster& cluster) {
  cluster.Boot();
  cluster.Propose(0, 1);
  cluster.Run(1);
  for (const RegionId region : {3, 0, 4, 1}) {
    cluster.Toggle(region, 2);
    cluster.Run(10);
  }
  cluster.Propose(cluster[2].leader().value(), 7);
  cluster.Run(2);
  for (RegionId region = 0; region < 5; ++region) cluster.Stop(region);
}

TEST(Beginning, FormerVotersThatAreFormattedFollowTheRunOfThoseWhoAnswerLate) {
  ScriptedCluster cluster(5, 3);
  ReplaceTwoVoters(cluster);
  for (const RegionId region : {0, 1}) cluster.Start(region, DiskTrust::kFormatted);
  cluster.Run(600);
  for (const RegionId region : {0, 1}) EXPECT_FALSE(cluster[region].may_vote());
  for (const RegionId region : {3, 4}) cluster.Start(region, DiskTrust::kCurrent);
  cluster.Run(30);
  for (const RegionId region : {0, 1})
    EXPECT_EQ(cluster[region].ledger().head(), cluster[3].ledger().head());
}

TEST(Beginning, AFormattedDiskThatHasHeardOfLaterVotersNeverBeginsARun) {
  ScriptedCluster cluster(5, 3);
  ReplaceTwoVoters(cluster);
  cluster.loses = [](RegionId, RegionId, const auto& message) { return message.has_entries(); };
  cluster.Start(3, DiskTrust::kCurrent);
  for (const RegionId region : {0, 1}) cluster.Start(region, DiskTrust::kFormatted);
  cluster.Run(2);
  cluster.Stop(3);
  for (const RegionId region : {0, 1}) cluster.Start(region, DiskTrust::kCurrent);
  cluster.Run(60);
  for (const RegionId region : {0, 1}) {
    ASSERT_EQ(cluster[region].ledger().seating().changes(), 0U);
    EXPECT_FALSE(cluster[region].may_vote());
  }
}

TEST(Beginning, TheWordNeedsAnAnswerFromEveryRegion) {
  ScriptedCluster cluster(5, 3);
  ReplaceTwoVoters(cluster);
  StartEmpty(cluster, 3);
  cluster.Run(60);
  const Result<bool> begun = cluster[0].BeginRun();
  ASSERT_FALSE(begun.ok());
  EXPECT_THAT(begun.error().message, HasSubstr("hear from region 3, region 4,"));
}

// Hub 0 learns from hub 1 that it has had an epoch, before either has an entry.
TEST(Beginning, AHubThatHasOnlyHeardOfItsPastDoesNotCallTheRunNew) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  cluster.Propose(0, 7);
  cluster.Run(2);
  cluster.loses = [](RegionId, RegionId, const auto&) { return true; };
  cluster.Run(1);
  cluster.loses = [](RegionId from, RegionId to, const auto& message) {
    return message.has_entries() || (from == 3 && to == 0);
  };
  StartEmpty(cluster, 3);
  const Result<bool> begun = cluster[0].BeginRun();
  ASSERT_FALSE(begun.ok());
  EXPECT_THAT(begun.error().message, HasSubstr("hear from region 3,"));
  cluster.loses = [](RegionId, RegionId, const auto& message) { return message.has_entries(); };
  cluster.Run(2);
  EXPECT_TRUE(*cluster[0].BeginRun());
}

TEST(Beginning, AFormattedMajorityWaitsForTheOneHubThatHoldsTheRun) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Propose(0, 7);
  cluster.Run(2);
  for (const RegionId region : {0, 1, 2}) cluster.Stop(region);
  cluster.Run(1);
  for (const RegionId region : {0, 1}) cluster.Start(region, DiskTrust::kFormatted);
  cluster.Run(600);
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(30);
  for (const RegionId region : {0, 1}) {
    EXPECT_FALSE(cluster[region].may_vote());
    EXPECT_THAT(cluster.Names(region), ElementsAre(7));
  }
}

TEST(Beginning, TheWordNeedsEveryMachineButThoseOfARemovedRegion) {
  ScriptedCluster cluster(5, 3);
  cluster.removed = {4};
  cluster.hub(3).machines.add_silent(0);
  cluster.Start(3, DiskTrust::kNone, MachineId(1));
  StartEmpty(cluster, 3);
  EXPECT_THAT(cluster[0].BeginRun().error().message, HasSubstr("from machine 0 of region 3,"));
  cluster.hub(3).machines.Clear();
  cluster.Run(2);
  for (const RegionId region : {0, 1, 2}) ASSERT_TRUE(cluster[region].BeginRun().ok());
  ExpectAllToWork(cluster, 3);
}

TEST(Beginning, FormattedVotersWaitThroughRebootsUntilAMachineIsHeardAndEmpty) {
  for (const RegionId replicas : {1, 2, 3, 5}) {
    ScriptedCluster cluster(replicas, replicas);
    proto::Machines& machines = cluster.hub(replicas - 1).machines;
    const auto expect_to_wait = [&](DiskTrust trust, const char* reason) {
      for (RegionId region = 0; region < replicas; ++region)
        cluster.Start(region, trust, MachineId(0));
      cluster.Run(60);
      for (RegionId region = 0; region < replicas; ++region) {
        EXPECT_FALSE(cluster[region].may_vote() || cluster[region].may_be_vouched_for());
        EXPECT_THAT(cluster[region].waiting_for(), HasSubstr(reason));
      }
    };
    machines.add_silent(1);
    expect_to_wait(DiskTrust::kFormatted, "needs to hear from machine 1");
    expect_to_wait(DiskTrust::kMaybeOld, "needs to hear from machine 1");
    machines.Clear();
    machines.add_holding(1);
    expect_to_wait(DiskTrust::kCurrent, "is left on machine 1");
    machines.Clear();
    ExpectAllToWork(cluster, replicas);
  }
}

TEST(Beginning, OnlyAFormattedHeadBeginsWithoutItsSpare) {
  ScriptedCluster cluster(3, 3);
  cluster.hub(2).machines.add_spares_down(1);
  StartEmpty(cluster, 3);
  for (const RegionId region : {0, 1, 2})
    EXPECT_THAT(cluster[region].BeginRun().error().message, HasSubstr("machine 1 of region 2"));
  cluster.Boot();
  ExpectAllToWork(cluster, 3);
}

TEST(Beginning, NoVoterIsLeftCallingTheRollOfARunThatHasBegun) {
  ScriptedCluster cluster(4, 3);
  cluster.loses = [](RegionId from, RegionId to, const auto&) { return from == 3 && to == 2; };
  cluster.Boot();
  EXPECT_THAT(cluster[0].waiting_for(), HasSubstr("needs 3 recovered replicas of 3"));
  cluster.loses = nullptr;
  ExpectAllToWork(cluster, 3);
}

// Five voters bear two old disks. Hub 2 misses both promotions. Then all hubs stop.
void GrowToFiveAndRollTwoBack(ScriptedCluster& cluster) {
  cluster.Boot();
  cluster.Propose(0, 1);
  cluster.Run(1);
  cluster.Stop(2);
  const std::array old{cluster.hub(0).disk, cluster.hub(1).disk};
  for (const RegionId region : {3, 4}) {
    cluster.Toggle(region, 0);
    cluster.Run(10);
  }
  for (RegionId region = 0; region < 5; ++region) cluster.Stop(region);
  cluster.Run(1);
  for (const RegionId region : {0, 1}) cluster.hub(region).disk = old.at(region);
}

TEST(RollCall, KnownBugOldDisksWithOldClusterFilesWaitForRegionsThatWereAddedSince) {
  ScriptedCluster grown(5, 3);
  GrowToFiveAndRollTwoBack(grown);
  ScriptedCluster cluster(3, 3);
  for (const RegionId region : {0, 1, 2}) {
    cluster.hub(region).disk = grown.hub(region).disk;
    cluster.Start(region, DiskTrust::kMaybeOld);
  }
  cluster.Run(30);
  KnownBug([&] { EXPECT_FALSE(cluster[0].leader()); });
}

TEST(RollCall, OldDisksOfTheFirstVotersWaitForThoseThatWerePromotedSince) {
  for (const bool empty_spares_answer : {false, true}) {
    ScriptedCluster cluster(5, 3);
    GrowToFiveAndRollTwoBack(cluster);
    const std::array promoted{cluster.hub(3).disk, cluster.hub(4).disk};
    for (const RegionId region : {0, 1}) {
      cluster.Start(region, DiskTrust::kMaybeOld);
      cluster.hub(region + 3).machines.add_silent(0);
      if (empty_spares_answer) cluster.Start(region + 3, DiskTrust::kNone, MachineId(1));
    }
    cluster.Start(2, DiskTrust::kCurrent);
    cluster.Run(60);
    EXPECT_FALSE(cluster[0].may_vote() || cluster[1].may_vote());
    EXPECT_THAT(cluster[0].waiting_for(), HasSubstr("region 4, since several disks may be old"));

    for (const RegionId region : {3, 4}) {
      cluster.hub(region).disk = promoted.at(region - 3);
      cluster.Start(region, DiskTrust::kCurrent);
    }
    cluster.Run(30);
    for (RegionId region = 0; region < 5; ++region) {
      EXPECT_TRUE(cluster[region].voting());
      EXPECT_EQ(cluster[region].ledger().seating().changes(), 2U);
    }
  }
}

TEST(RollCall, ADeadRegionHoldsUpNoSingleRecovery) {
  for (const RegionId replicas : {1, 2, 3, 4, 5}) {
    for (const DiskTrust trust : {DiskTrust::kMaybeOld, DiskTrust::kNone}) {
      ScriptedCluster cluster(replicas + 1, replicas);
      cluster.Boot();
      cluster.Stop(replicas);
      cluster.Start(0, replicas == 1 ? DiskTrust::kMaybeOld : trust);
      ExpectAllToWork(cluster, replicas);
    }
  }
}

TEST(RollCall, AfterEveryVoterRebootsADeadRegionIsRemovedOrDisksAreVouchedFor) {
  for (const bool removes : {false, true}) {
    ScriptedCluster cluster(4, 3);
    cluster.Boot();
    cluster.Stop(3);
    for (const RegionId region : {0, 1, 2}) cluster.Start(region, DiskTrust::kMaybeOld);
    cluster.Run(30);
    EXPECT_THAT(cluster[2].waiting_for(), HasSubstr("hear from region 3,"));
    if (removes) cluster.removed = {3};
    for (const RegionId region : {0, 1})
      ASSERT_TRUE(removes || cluster[region].Vouch(cluster.now()).ok());
    ExpectAllToWork(cluster, 3);
  }
}

}  // namespace
}  // namespace headwater
