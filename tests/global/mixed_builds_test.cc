// Hubs of different builds in one run. A later build is played by changing the manifests in flight.
#include <gmock/gmock.h>

#include "base/digest.h"
#include "global/scripted_cluster.h"

namespace headwater {
namespace {

using Message = ScriptedCluster::Message;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr int kLaterField = 1999;

std::string WithLaterField(const std::string& bytes) {
  proto::Manifest manifest = ManifestOf(bytes);
  proto::OuterRule::GetReflection()
      ->MutableUnknownFields(manifest.mutable_rule())
      ->AddVarint(kLaterField, 1);
  return manifest.SerializeAsString();
}

// Hub 0 proposes version 0 and dies. Nobody hears its proposal, which is returned.
Message LostProposal(ScriptedCluster& cluster) {
  cluster.Boot();
  Message proposal;
  cluster.loses = [&proposal](RegionId, RegionId, const Message& message) {
    if (message.has_proposal()) proposal = message;
    return true;
  };
  cluster.Propose(0, 7);
  cluster.Stop(0);
  cluster.loses = {};
  return proposal;
}

TEST(MixedBuilds, ANewLeaderAndAnEmptyDiskKeepTheBytesThatTheFirstLeaderWrote) {
  ScriptedCluster cluster(3, 3);
  Message message = LostProposal(cluster);
  // This build writes fields in the order of their numbers.
  proto::Manifest time;
  time.set_time_s(5);
  const std::string bytes = time.SerializeAsString() + message.proposal().manifest();
  ASSERT_NE(ManifestOf(bytes).SerializeAsString(), bytes);
  message.mutable_proposal()->set_manifest(bytes);
  cluster[1].OnMessage(0, message, cluster.now());
  cluster.Run(10);
  cluster.Start(0, DiskTrust::kNone);
  cluster.Run(10);
  for (const RegionId region : {0, 1, 2}) {
    EXPECT_THAT(cluster.hub(region).disk.manifests, ElementsAre(bytes));
    EXPECT_EQ(cluster[region].ledger().head(), DigestOf(AsBytes(bytes)));
  }
}

TEST(MixedBuilds, NoHubVotesForAFieldThatItLacks) {
  ScriptedCluster cluster(3, 3);
  Message message = LostProposal(cluster);
  message.mutable_proposal()->set_manifest(WithLaterField(message.proposal().manifest()));
  for (const RegionId region : {1, 2}) cluster[region].OnMessage(0, message, cluster.now());
  EXPECT_EQ(cluster[1].pinned(), nullptr);
  EXPECT_THAT(cluster[1].waiting_for(), HasSubstr("field 1999 of OuterRule"));

  cluster.Run(10);
  cluster.Propose(cluster[1].leader().value(), 8);
  cluster.Run(1);
  EXPECT_THAT(cluster.Names(1), ElementsAre(8));
  EXPECT_EQ(cluster[1].waiting_for(), "");
}

TEST(MixedBuilds, ALeaderDoesNotPassOverAVoteThatItCannotRead) {
  ScriptedCluster cluster(3, 3);
  const Message message = LostProposal(cluster);
  // With hub 0's, this vote has chosen the manifest.
  proto::AcceptorRecord record;
  ASSERT_TRUE(record.ParseFromString(cluster.hub(1).disk.acceptor));
  record.mutable_accepted()->set_ballot(message.proposal().ballot());
  record.mutable_accepted()->set_manifest(WithLaterField(message.proposal().manifest()));
  cluster.hub(1).disk.acceptor = record.SerializeAsString();
  cluster.Start(1, DiskTrust::kCurrent);
  for (int second = 0; second < 60; ++second) {
    cluster.Run(1);
    ASSERT_FALSE(cluster[1].can_propose() || cluster[2].can_propose());
  }
}

TEST(MixedBuilds, AHubStopsAtAChosenEntryThatItCannotRead) {
  ScriptedCluster cluster(3, 3);
  Message message = LostProposal(cluster);
  const std::string later = WithLaterField(message.proposal().manifest());
  message.mutable_entries()->add_manifests(later);
  cluster[1].OnMessage(0, message, cluster.now());
  EXPECT_THAT(cluster.hub(1).disk.manifests, IsEmpty());
  EXPECT_FALSE(cluster[1].voting());
  EXPECT_THAT(cluster[1].waiting_for(), HasSubstr("entry 1 of the ledger has field 1999"));
  EXPECT_THAT(Ledger().Load({&later, 1}).error().message, HasSubstr("field 1999"));
}

TEST(MixedBuilds, AnUnknownArithmeticIsNotTakenForAKnownOne) {
  proto::Manifest manifest;
  manifest.set_index(1);
  manifest.mutable_rule()->set_arithmetic(proto::OuterRule::FORMAT_3);
  ASSERT_TRUE(Ledger().Admits(manifest).ok());
  manifest.mutable_rule()->set_arithmetic(static_cast<proto::OuterRule::Arithmetic>(99));
  EXPECT_THAT(Ledger().Admits(manifest).error().message, HasSubstr("value 99 of Arithmetic"));
}

}  // namespace
}  // namespace headwater
