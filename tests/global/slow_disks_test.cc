// Agreement on disks whose every fsync succeeds, but late.
#include <gtest/gtest.h>

#include "global/scripted_cluster.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

// Proposes whenever a hub can. Returns how many entries hub 0 learns in that time.
std::size_t Entries(ScriptedCluster& cluster, std::uint64_t minutes = 5) {
  for (std::uint64_t tick = 1; tick <= 1200 * minutes; ++tick) {
    for (RegionId region = 0; region < 3; ++region) {
      const ScriptedCluster::Hub& hub = cluster.hub(region);
      if (hub.agreement && hub.busy_until <= cluster.now() && hub.agreement->can_propose())
        cluster.Propose(region, tick);
    }
    cluster.Run(0.05);
  }
  return cluster.Names(0).size();
}

TEST(SlowDisks, ABareMajorityWithOneGoesOn) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Stop(2);
  cluster.hub(1).fsync = 1100ms;
  EXPECT_GE(Entries(cluster), 20);
}

TEST(SlowDisks, ABareMajorityGoesOnThoughEachVoteTakesTwentySeconds) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Stop(2);
  cluster.hub(1).fsync = 10s;
  EXPECT_GE(Entries(cluster), 3);
}

// An entry takes five of them, and nine if the leader gives up its ballot meanwhile.
TEST(SlowDisks, ABareMajorityGoesOnThoughEachFsyncTakesTwentySeconds) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Stop(2);
  cluster.hub(1).fsync = 20s;
  EXPECT_GE(Entries(cluster, 15), 3);
}

TEST(SlowDisks, ReplicasThatAllHaveOneGoOn) {
  for (const Duration fsync : {600ms, 1100ms}) {
    ScriptedCluster cluster(3, 3);
    cluster.Boot();
    for (RegionId region = 0; region < 3; ++region) cluster.hub(region).fsync = fsync;
    EXPECT_GE(Entries(cluster), 10);
  }
}

}  // namespace
}  // namespace headwater
