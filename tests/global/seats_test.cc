// Which machine's disk a voter begins on after a change of voters.
#include <gmock/gmock.h>

#include "global/scripted_cluster.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

// Five voters have spares. The demotion of hub 4 stays open while spares replace these heads.
void TakeOverDuringAChange(ScriptedCluster& cluster, const std::vector<RegionId>& regions) {
  for (RegionId region = 0; region < 5; ++region)
    cluster.Start(region, DiskTrust::kFormatted, MachineId(0));
  cluster.Run(4);
  cluster.Propose(0, 1);
  cluster.Run(1);
  cluster.loses = [](RegionId, RegionId, const auto& message) { return message.has_proposal(); };
  cluster.Toggle(4, 0);
  for (const RegionId region : regions) {
    cluster.Start(region, DiskTrust::kNone, MachineId(1));
    cluster.Run(3);
    ASSERT_TRUE(cluster[region].voting());
  }
  cluster.loses = nullptr;
  cluster.Run(20);
  ASSERT_EQ(cluster[0].ledger().seating().changes(), 1U);
}

TEST(Seats, ASpareThatTookOverDuringAChangeStaysAndVotesAgain) {
  ScriptedCluster cluster(5, 5);
  TakeOverDuringAChange(cluster, {1});
  EXPECT_FALSE(cluster[1].displaced());
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Seats, KnownBugHalfOfTheNewVotersMayLoseTheirHeadsWhileAChangeIsOpen) {
  ScriptedCluster cluster(5, 5);
  TakeOverDuringAChange(cluster, {1, 2});
  KnownBug([&] { EXPECT_TRUE(cluster[0].leader()); });
  cluster.Start(1, DiskTrust::kNone);  // The way out: without spares, it can have no rival.
  cluster.Run(10);
  EXPECT_TRUE(cluster[2].voting());
}

// Region 1 loses its spare after a takeover. Its one head goes on with either machine's disk, or
// with none, and is down during a change.
TEST(Seats, ARegionThatOnceHadSparesKeepsItsVoteThroughAChange) {
  for (const int kept : {0, 1, 2}) {
    SCOPED_TRACE(kept);
    ScriptedCluster cluster(4, 4);
    cluster.Boot();
    cluster.Propose(0, 1);
    cluster.Run(1);
    const JournalContents replaced = cluster.hub(1).disk;
    cluster.Start(1, DiskTrust::kNone, MachineId(1));
    cluster.Run(5);
    if (kept == 0) cluster.hub(1).disk = replaced;
    for (const DiskTrust trust :
         {kept == 2 ? DiskTrust::kNone : DiskTrust::kMaybeOld, DiskTrust::kMaybeOld}) {
      cluster.Start(1, trust);
      cluster.Run(5);
      ASSERT_TRUE(cluster[1].voting());
    }
    cluster.Stop(1);
    cluster.Toggle(3, 0);
    cluster.Run(5);
    cluster.Stop(2);
    cluster.Start(1, DiskTrust::kCurrent);
    cluster.Run(10);
    EXPECT_EQ(cluster[1].ledger().seating().changes(), 1U);
    EXPECT_TRUE(cluster[1].voting() && cluster[1].leader());
  }
}

TEST(Seats, ASpareThatWasTakenOutOfTheFileGetsNoSeat) {
  ScriptedCluster cluster(4, 4);
  cluster.Boot();
  cluster.Start(1, DiskTrust::kNone, MachineId(1));
  cluster.Run(5);
  cluster.Start(1, DiskTrust::kNone);
  cluster.Run(5);
  EXPECT_EQ(cluster[0].ChangeTo(Voters::Of({0, 1, 2}), {}).voters(1).machine(), 0U);
}

}  // namespace
}  // namespace headwater
