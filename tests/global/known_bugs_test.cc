// The open bugs of the agreement and the leader. A test moves to its subject's file with its fix.
#include <gmock/gmock.h>

#include "config/config_change.h"
#include "global/leader/hub_roster.h"
#include "global/scripted_cluster.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

TEST(StaleFiles, KnownBugAHubWithoutAVoteShutsNoVoterOut) {
  const ClusterConfig config{.regions = {{"a"}, {"b"}, {.name = "c", .replica = false}, {"d"}}};
  const auto last_voter_counts = [&](std::uint32_t known_to_c) {
    HubRoster roster(config, Instant(1h));
    for (RegionId region = 0; region < 4; ++region) {
      proto::Report report;
      report.set_nonce(1);
      report.set_regions(region == 2 ? known_to_c : 4);
      roster.Take(region, report, Instant(1h));
    }
    roster.SetTime(Instant(1h));
    return roster.live(3);
  };
  ASSERT_TRUE(last_voter_counts(4));
  KnownBug([&] { EXPECT_TRUE(last_voter_counts(3)); });
}

TEST(StaleFiles, KnownBugAHubThatMissedAReplacementTakesTheNewVoterFromTheFile) {
  const ClusterConfig running{.regions = {{"a"}, {"b"}, {"c"}}};
  ClusterConfig wanted = running;
  wanted.regions.push_back({.name = "d", .replica = false});
  ASSERT_EQ(ChangeConfig(running, wanted, 2).config.regions.size(), 4);
  wanted.regions[0].removed = true;
  KnownBug([&] { EXPECT_EQ(ChangeConfig(running, wanted, 2).config.regions.size(), 4); });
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
  }
}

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
