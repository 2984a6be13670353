// The open bugs of the agreement and the leader. A test moves to its subject's file with its fix.
#include <gmock/gmock.h>

#include "global/scripted_cluster.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

TEST(TwoVoters, KnownBugASpareReplacesAHead) {
  for (const RegionId voters : {3, 2}) {
    ScriptedCluster cluster(voters, voters);
    for (RegionId region = 0; region < voters; ++region)
      cluster.Start(region, DiskTrust::kFormatted, MachineId(0));
    cluster.Run(4);
    cluster.Propose(0, 1);
    cluster.Run(1);
    cluster.Start(1, DiskTrust::kNone, MachineId(1));
    cluster.Run(30);
    const auto check = [&] { EXPECT_TRUE(cluster[1].voting()); };
    voters == 2 ? KnownBug(check) : check();
  }
}

TEST(OtherHistories, KnownBugAHubStopsThoughItsOwnVotersWereReplaced) {
  for (const bool is_replaced : {false, true}) {
    ScriptedCluster other(5, 3);
    ScriptedCluster cluster(5, 3);
    for (ScriptedCluster* each : {&other, &cluster}) {
      each->Boot();
      each->Propose(0, each == &other ? 90 : 1);
      each->Run(1);
    }
    for (const RegionId region : {3, 4, 1}) {
      cluster.Toggle(region, 0);
      cluster.Run(10);
    }
    if (is_replaced) cluster.Stop(1);
    cluster.Run(1);
    cluster.hub(2).disk = other.hub(2).disk;
    cluster.Start(2, DiskTrust::kMaybeOld);
    cluster.Run(30);
    const auto check = [&] { EXPECT_TRUE(cluster[2].outvoted()); };
    is_replaced ? KnownBug(check) : check();
    for (const RegionId region : {0, 3, 4}) EXPECT_FALSE(cluster[region].outvoted());
  }
}

}  // namespace
}  // namespace headwater
