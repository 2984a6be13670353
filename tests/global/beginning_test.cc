// An operator's word that a run is new, in place of formatted disks.
#include <gmock/gmock.h>

#include "global/scripted_cluster.h"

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
  for (const RegionId region : {0, 1}) cluster.Start(region, DiskTrust::kFormatted);
  cluster.Run(5);
  cluster.Propose(0, 7);
  cluster.Run(1);
  cluster.Stop(0);
  for (const RegionId region : {1, 2}) cluster.Start(region, DiskTrust::kNone);
  cluster.Run(5);
  for (const RegionId region : {1, 2})
    EXPECT_THAT(cluster[region].BeginRun().error().message, HasSubstr("1 more replica"));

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
    Agreement& leader = cluster[cluster[2].leader().value()];
    const Seating& seating = leader.ledger().seating();
    const Voters voters = seating.changes() == 0 ? Voters{.regions = 7} : seating.voters();
    leader.Propose(leader.ChangeTo(voters.Toggled(region), {}), cluster.now());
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
  cluster.Run(5);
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
  EXPECT_THAT(begun.error().message, HasSubstr("2 more of the other hubs"));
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
  EXPECT_THAT(begun.error().message, HasSubstr("1 more of the other hubs"));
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
  cluster.Run(1.5);
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(30);
  for (const RegionId region : {0, 1}) {
    EXPECT_FALSE(cluster[region].may_vote());
    EXPECT_THAT(cluster.Names(region), ElementsAre(7));
  }
}

TEST(Beginning, TheWordNeedsNoRemovedRegionAndCountsNoSpare) {
  ScriptedCluster cluster(5, 3);
  cluster.Start(3, DiskTrust::kNone, MachineId(1));
  StartEmpty(cluster, 3);
  EXPECT_FALSE(cluster[0].BeginRun({4}).ok());
  cluster.Start(3, DiskTrust::kNone, MachineId(0));
  cluster.Run(2);
  for (const RegionId region : {0, 1, 2}) ASSERT_TRUE(cluster[region].BeginRun({4}).ok());
  ExpectAllToWork(cluster, 3);
}

TEST(Beginning, FormattedVotersBeginWithoutRegionsThatStaySilent) {
  ScriptedCluster cluster(5, 3);
  for (const RegionId region : {0, 1}) cluster.Start(region, DiskTrust::kFormatted);
  cluster.Run(10);
  ExpectAllToWork(cluster, 2);
}

}  // namespace
}  // namespace headwater
