// Fetching entries of the ledger over links that take long for an answer.
#include <gmock/gmock.h>

#include "agreement/ledger_server.h"
#include "global/scripted_cluster.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using Message = ScriptedCluster::Message;

// Of five hubs, the last has skipped to a snapshot, and lacks two short chapters.
void SkipChapters(ScriptedCluster& cluster) {
  cluster.Boot();
  for (std::uint64_t name = 1; name <= 10; ++name) {
    cluster.Propose(0, name);
    cluster.Run(1);
  }
  for (RegionId region = 0; region < 5; ++region) {
    JournalContents& disk = cluster.hub(region).disk;
    disk.chapter_entries = 4;
    if (region == 4) {
      disk.snapshot = cluster[0].ledger().snapshot();
      disk.manifests.erase(disk.manifests.begin(), disk.manifests.begin() + 8);
    }
    cluster.Start(region, DiskTrust::kCurrent);
  }
  ASSERT_THAT(cluster[4].ledger().lacked_chapters(), testing::SizeIs(2));
}

TEST(Fetching, OlderEntriesAreAskedForOnceThoughEachAnswerTakesSeconds) {
  ScriptedCluster cluster(5, 5);
  SkipChapters(cluster);
  std::map<std::uint64_t, int> asked;
  Instant link_free_at;  // Answers come one after another.
  cluster.loses = [&](RegionId /*from*/, RegionId /*to*/, const Message& message) {
    if (message.fetch().stored() && message.fetch().count() > 0)
      ++asked[message.fetch().first_index()];
    cluster.delay = 100ms;
    if (message.entries().stored().empty()) return false;
    link_free_at = std::max(link_free_at, cluster.now()) + 10s;
    cluster.delay = link_free_at - cluster.now();
    return false;
  };
  cluster.Run(30);
  EXPECT_THAT(cluster[4].ledger().lacked_chapters(), testing::IsEmpty());
  EXPECT_THAT(asked, testing::Each(testing::Pair(testing::_, 1)));
}

TEST(Fetching, OlderEntriesComeFromAnotherPeerIfTheFirstFallsSilent) {
  ScriptedCluster cluster(5, 5);
  SkipChapters(cluster);
  std::optional<RegionId> silent;
  cluster.loses = [&](RegionId from, RegionId to, const Message& message) {
    if (!silent && message.fetch().stored() && message.fetch().count() > 0) silent = to;
    return from == silent && to == 4;
  };
  cluster.Run(30);
  EXPECT_TRUE(silent);
  EXPECT_THAT(cluster[4].ledger().lacked_chapters(), testing::IsEmpty());
}

// Hub 2 starts on a new disk, and the ledger's only entry is larger than a batch.
void LoseLargeEntry(ScriptedCluster& cluster) {
  cluster.Boot();
  std::vector<TensorSpec> tensors(3000, {.shape = {4}});
  for (std::size_t at = 0; at < tensors.size(); ++at)
    tensors[at].name = std::string(40, 'w') + std::to_string(at);
  proto::Manifest first;
  first.mutable_payload()->mutable_name()->set_low(1);
  *first.mutable_model() = ToProto(tensors);
  ASSERT_GT(first.ByteSizeLong(), paxos::kBatchBytes);
  cluster[0].Propose(first, cluster.now());
  cluster.Run(1);
  cluster.Start(2, DiskTrust::kNone);
}

// A hub asks again each second, and only bulk is not sent anew while it is on its way.
TEST(Fetching, AnEntryThatIsLargerThanABatchGoesAsBulk) {
  ScriptedCluster cluster(3, 3);
  LoseLargeEntry(cluster);
  int answers = 0;
  cluster.loses = [&](RegionId /*from*/, RegionId /*to*/, const Message& message) {
    answers += message.entries().manifests().empty() ? 0 : 1;
    return false;
  };
  cluster.Run(5);
  EXPECT_THAT(cluster.Names(2), testing::ElementsAre(1));
  EXPECT_EQ(cluster.bulk_messages, answers);
}

TEST(Fetching, KnownBugALargeEntryThatTakesSecondsComesFromOnePeer) {
  ScriptedCluster cluster(5, 5);
  LoseLargeEntry(cluster);
  std::set<RegionId> senders;
  cluster.loses = [&](RegionId from, RegionId /*to*/, const Message& message) {
    if (!message.entries().manifests().empty()) senders.insert(from);
    cluster.delay = message.entries().manifests().empty() ? 100ms : 7s;
    return false;
  };
  cluster.Run(15);
  EXPECT_THAT(cluster.Names(2), testing::ElementsAre(1));
  KnownBug([&] { EXPECT_THAT(senders, testing::SizeIs(1)); });
}

}  // namespace
}  // namespace headwater
