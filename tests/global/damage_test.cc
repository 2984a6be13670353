// Agreement on ledgers that have lost entries, and beside hubs of another history.
#include <gmock/gmock.h>

#include "global/scripted_cluster.h"

namespace headwater {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

void Choose(ScriptedCluster& cluster, std::initializer_list<std::uint64_t> names) {
  for (const std::uint64_t name : names) {
    cluster.Propose(cluster[0].leader().value(), name);
    cluster.Run(1);
  }
}

// As the store would find it. Returns the ledger that was written.
std::vector<std::string> LoseEntry(JournalContents& disk, std::uint64_t index) {
  std::vector<std::string> whole = disk.manifests;
  disk.fsynced_entries = whole.size();
  disk.manifests.resize(index - 1);
  for (std::uint64_t later = index + 1; later <= whole.size(); ++later) {
    disk.salvaged[later] = whole[later - 1];
  }
  return whole;
}

TEST(Damage, ReplicasThatHaveEachLostAnotherEntryMendOneAnother) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  Choose(cluster, {1, 2, 3, 4, 5});
  for (RegionId region = 0; region < 3; ++region) {
    LoseEntry(cluster.hub(region).disk, region + 1);
    cluster.Start(region, DiskTrust::kMaybeOld);
  }
  cluster.Run(10);
  Choose(cluster, {6});
  for (RegionId region = 0; region < 3; ++region) {
    EXPECT_THAT(cluster.Names(region), ElementsAre(1, 2, 3, 4, 5, 6));
  }
}

TEST(Damage, AnEntryWithNoGoodCopyStopsTheRunAndIsNamed) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  Choose(cluster, {1, 2, 3, 4});
  for (RegionId region = 0; region < 3; ++region) {
    LoseEntry(cluster.hub(region).disk, 2);
    cluster.Start(region, DiskTrust::kCurrent);
  }
  cluster.TakeTranscript();
  cluster.Run(10);
  EXPECT_THAT(cluster.TakeTranscript(), testing::Not(HasSubstr("fsyncs")));
  EXPECT_FALSE(cluster[0].recovered());
  EXPECT_THAT(cluster[0].waiting_for(), HasSubstr("entry 2 of the ledger"));
}

TEST(Damage, AnEntryThatOnlyOneHubLearnedComesBackFromAVote) {
  ScriptedCluster cluster(2, 2);
  cluster.Boot();
  Choose(cluster, {1});
  cluster.loses = [](RegionId, RegionId, const auto& message) { return message.has_entries(); };
  Choose(cluster, {2});
  cluster.Propose(0, 3);
  ASSERT_THAT(cluster.Names(1), ElementsAre(1));
  LoseEntry(cluster.hub(0).disk, 2);
  cluster.Start(0, DiskTrust::kCurrent);
  cluster.loses = nullptr;
  cluster.Run(10);
  EXPECT_THAT(cluster.Names(1), ElementsAre(1, 2, 3));
}

TEST(Damage, ARunningHubReplacesAnOldEntryWithAPeers) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.delay = {};
  for (std::uint64_t name = 1; name <= 1400; ++name) {
    cluster.Propose(0, name);
    while (!cluster[0].can_propose()) cluster.Run(0.05);
  }
  cluster.Run(1);
  ScriptedCluster::Hub& hub = cluster.hub(1);
  hub.disk.read_back = [&hub](std::uint64_t first, std::uint64_t count) {
    const auto stored = std::span(hub.disk.manifests).subspan(first - 1, count);
    std::vector<std::string> read(stored.begin(), stored.end());
    if (first == 1 && hub.mended.empty()) read[6].clear();
    return read;
  };
  cluster.Start(1, DiskTrust::kCurrent);
  hub.rotten = {7};
  cluster.Run(20);
  EXPECT_EQ(hub.mended, (LedgerEntries{{7, hub.disk.manifests[6]}}));
  EXPECT_EQ(cluster[1].damage().found(), 1);
  EXPECT_EQ(cluster[1].damage().unrepaired(), "");
}

TEST(Damage, ALoneReplicaGoesOnWhenItsDiskReadsAgain) {
  ScriptedCluster cluster(1, 1);
  cluster.Boot();
  Choose(cluster, {1, 2, 3, 4});
  ScriptedCluster::Hub& hub = cluster.hub(0);
  const std::vector<std::string> whole = LoseEntry(hub.disk, 2);
  cluster.Start(0, DiskTrust::kCurrent);
  cluster.Run(20);
  ASSERT_FALSE(cluster[0].recovered());
  hub.regained = {whole[1]};
  cluster.Run(20);
  Choose(cluster, {5});
  EXPECT_THAT(cluster.Names(0), ElementsAre(1, 2, 3, 4, 5));
}

// Its ledger shares `common` entries with the others', and is then longer or shorter.
class AnotherHistory : public testing::TestWithParam<std::tuple<int, int>> {};

TEST_P(AnotherHistory, ItsHubIsOutvotedAndChangesNothing) {
  const auto [common, own] = GetParam();
  ScriptedCluster other(3, 3);
  ScriptedCluster cluster(3, 3);
  for (ScriptedCluster* each : {&other, &cluster}) {
    each->Boot();
    for (int name = 1; name <= common; ++name) Choose(*each, {static_cast<std::uint64_t>(name)});
  }
  for (int name = 0; name < own; ++name) Choose(other, {90});
  Choose(cluster, {10, 11, 12});
  const std::vector<std::uint64_t> names = cluster.Names(0);
  cluster.hub(2).disk = other.hub(2).disk;
  cluster.Start(2, DiskTrust::kMaybeOld);
  cluster.Run(2);
  EXPECT_TRUE(cluster[2].outvoted());
  EXPECT_FALSE(cluster[2].recovered());
  EXPECT_FALSE(cluster[0].outvoted());
  EXPECT_TRUE(cluster[0].leading());
  EXPECT_EQ(cluster.Names(1), names);

  cluster.Start(2, DiskTrust::kNone);
  cluster.Run(5);
  EXPECT_TRUE(cluster[2].voting());
  EXPECT_THAT(cluster[0].strangers(), ElementsAre());
}

INSTANTIATE_TEST_SUITE_P(Damage, AnotherHistory,
                         testing::Combine(testing::Values(0, 2), testing::Values(1, 3, 6)));

}  // namespace
}  // namespace headwater
