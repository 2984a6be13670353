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

}  // namespace
}  // namespace headwater
