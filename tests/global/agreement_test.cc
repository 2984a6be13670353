#include <gmock/gmock.h>

#include "global/scripted_cluster.h"

namespace headwater {
namespace {

using Message = ScriptedCluster::Message;
using testing::ElementsAre;
using testing::IsEmpty;

auto Isolating(RegionId region) {
  return [region](RegionId from, RegionId to, const Message& /*message*/) {
    return from == region || to == region;
  };
}

TEST(Agreement, AVoteIsNotCastIfItsPayloadWasLostWhileItWasWritten) {
  for (const RegionId loser : {0, 1}) {
    ScriptedCluster cluster(3, 3);
    cluster.Boot();
    cluster.Stop(2);
    cluster.hub(loser).loses_base_in_a_write = true;
    cluster.Propose(0, 7);
    cluster.Run(1);
    EXPECT_TRUE(cluster.Names(0).empty()) << loser;
    cluster.hub(loser).loses_base_in_a_write = false;
    cluster.hub(loser).holds_base = true;
    cluster.Run(1);
    EXPECT_EQ(cluster.Names(0).size(), 1) << loser;
  }
}

TEST(Agreement, AVersionTakesOneRoundTripAndTwoWritesAHub) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  cluster.loses = [](RegionId, RegionId, const Message& message) {
    return message.has_heartbeat();
  };
  cluster.Run(0.2);
  cluster.Propose(0, 7);
  cluster.Run(0.3);
  EXPECT_EQ(cluster.TakeTranscript(), R"(
0 > 1 proposal
0 > 2 proposal
0 fsyncs its record
1 fsyncs its record
1 > 0 ack
2 fsyncs its record
2 > 0 ack
0 > 1 entries
0 > 2 entries
0 > 3 entries
0 fsyncs its ledger
0 learns 7
1 fsyncs its ledger
1 learns 7
2 fsyncs its ledger
2 learns 7
3 fsyncs its ledger
3 learns 7
)");
}

TEST(Agreement, TheNextReplicaInTurnSucceedsADeadLeader) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Stop(0);
  cluster.loses = [](RegionId, RegionId to, const Message& message) {
    return to == 0 || message.has_fetch();
  };
  cluster.Run(2);
  EXPECT_EQ(cluster.TakeTranscript(), R"(
1 > 2 canvass
2 > 1 support
1 fsyncs its record
1 > 2 prepare
2 > 1 canvass
2 fsyncs its record
2 > 1 promise
)");
  EXPECT_TRUE(cluster[1].can_propose());
  EXPECT_EQ(cluster[2].leader(), 1);
}

TEST(Agreement, EightReplicasFarApartElectOnce) {
  ScriptedCluster cluster(8, 8);
  cluster.delay = std::chrono::milliseconds(200);
  cluster.Boot();
  const RegionId first = cluster[0].leader().value_or(8);
  ASSERT_LT(first, 8);
  const std::uint64_t ballot = cluster[first].ballot();
  cluster.Stop(first);
  cluster.Run(2.3);
  EXPECT_TRUE(cluster[(first + 1) % 8].can_propose());
  cluster.Run(10);
  EXPECT_EQ(cluster[(first + 1) % 8].ballot(), ballot + 1);
}

TEST(Agreement, ReplicasThatAreSecondsApartElectALeaderAndKeepIt) {
  for (const RegionId replicas : {3, 5}) {
    for (const double round_trip_s : {2.0, 2.4, 3.0, 5.0}) {
      SCOPED_TRACE(testing::Message() << replicas << " replicas, " << round_trip_s << " s");
      ScriptedCluster cluster(replicas, replicas);
      cluster.Boot();
      for (RegionId region = 0; region < replicas / 2; ++region) cluster.Stop(region);
      cluster.delay = FromSeconds(round_trip_s / 2);
      cluster.Run(60);
      const std::optional<RegionId> leader = cluster[replicas - 1].leader();
      ASSERT_TRUE(leader.has_value());
      const Ballot ballot = cluster[*leader].ballot();
      cluster.Run(120);
      EXPECT_TRUE(cluster[*leader].can_propose());
      EXPECT_EQ(cluster[*leader].ballot(), ballot);
    }
  }
}

TEST(Agreement, AnIdleClusterTalksOnlyToAndFromItsLeader) {
  ScriptedCluster cluster(12, 8);
  cluster.Boot();
  int messages = 0;
  cluster.loses = [&](RegionId from, RegionId to, const Message& message) {
    EXPECT_TRUE(from == 0 || to == 0);
    EXPECT_LT(message.ByteSizeLong(), 40);
    ++messages;
    return false;
  };
  cluster.Run(10);
  EXPECT_EQ(messages, 10 * (7 * 4 * 2 + 4));
}

TEST(Agreement, ADeafReplicaDisturbsNobodyNorDoesItsReturn) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  const std::uint64_t ballot = cluster[0].ballot();
  cluster.loses = [](RegionId, RegionId to, const Message&) { return to == 1; };
  cluster.Propose(0, 7);
  cluster.Run(20);
  cluster.loses = nullptr;
  cluster.Run(2);
  EXPECT_TRUE(cluster[0].leading());
  EXPECT_EQ(cluster[1].ballot(), ballot);
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
}

TEST(Agreement, ADeafLeaderResignsAndIsReplaced) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.loses = [](RegionId, RegionId to, const Message&) { return to == 0; };
  cluster.Run(4.5);
  EXPECT_FALSE(cluster[0].leading());
  EXPECT_TRUE(cluster[1].leading());
}

TEST(Agreement, AReplicaThatHoldsTheNewestVersionLeadsFirstButAnyWillDo) {
  ScriptedCluster cluster(5, 5);
  cluster.Boot();
  cluster.hub(1).holds_base = cluster.hub(2).holds_base = cluster.hub(3).holds_base = false;
  cluster.Stop(0);
  cluster.Run(4);
  EXPECT_TRUE(cluster[4].leading());
  cluster.Stop(4);
  cluster.Run(4);
  EXPECT_TRUE(cluster[1].leading());
}

TEST(Agreement, VotesWaitForThePayloadWhichTheLeaderMayLack) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.hub(0).lacks = cluster.hub(2).lacks = {7};
  cluster.Propose(0, 7);
  cluster.Run(3);
  EXPECT_THAT(cluster.Names(0), IsEmpty());
  ASSERT_NE(cluster[1].pinned(), nullptr);
  EXPECT_EQ(FromProto(cluster[1].pinned()->payload().name()), (Digest{0, 7}));
  EXPECT_EQ(cluster[2].pinned(), nullptr);

  cluster.hub(2).lacks = {};
  cluster.Run(0.3);
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
  EXPECT_EQ(cluster[1].pinned(), nullptr);
}

TEST(Agreement, ALargeManifestKeepsItsBallotForAsLongAsAThinLinkNeeds) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  const Ballot ballot = cluster[0].ballot();
  cluster.loses = [](RegionId, RegionId, const Message& message) { return message.has_proposal(); };
  std::vector<TensorSpec> tensors;
  tensors.reserve(1000);
  for (int tensor = 0; tensor < 1000; ++tensor)
    tensors.push_back({std::string(60, 'w') + std::to_string(tensor), {1}});
  proto::Manifest manifest;
  manifest.mutable_payload()->mutable_name()->set_low(7);
  *manifest.mutable_model() = ToProto(tensors);
  cluster[0].Propose(manifest, cluster.now());
  cluster.Run(30);
  cluster.loses = nullptr;
  cluster.Run(1);
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
  EXPECT_EQ(cluster[0].ballot(), ballot);
}

TEST(Agreement, APayloadThatComesAfterALaterPromiseGetsNoVote) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.hub(1).lacks = cluster.hub(2).lacks = {7};
  cluster.Propose(0, 7);
  cluster.Run(0.5);
  cluster.Stop(0);
  bool has_promised = false;
  cluster.loses = [&](RegionId from, RegionId, const Message& message) {
    has_promised |= from == 2 && message.has_promise();
    return message.has_promise();
  };
  cluster.Run(10);
  ASSERT_TRUE(has_promised);
  cluster.hub(2).lacks.clear();
  cluster.Run(1);
  proto::AcceptorRecord record;
  ASSERT_TRUE(record.ParseFromString(cluster.hub(2).disk.acceptor));
  EXPECT_NE(ScriptedCluster::NameOf(ManifestOf(record.accepted().manifest())), 7);
}

TEST(Agreement, ANewLeaderFinishesWhatTheOldOneChoseInSecret) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.loses = [](RegionId from, RegionId to, const Message& message) {
    return from == 0 && (to == 1 || message.has_entries());
  };
  cluster.Propose(0, 7);
  cluster.Run(0.3);
  ASSERT_THAT(cluster.Names(0), ElementsAre(7));
  cluster.Stop(0);
  cluster.Run(4);
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
}

TEST(Agreement, AManifestWhosePayloadIsLostIsGivenUp) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.hub(1).lacks = cluster.hub(2).lacks = {7};
  cluster.Propose(0, 7);
  cluster.hub(0).lacks = {7};
  cluster.Run(13);
  ASSERT_TRUE(cluster[0].can_propose());
  cluster.Propose(0, 8);
  cluster.Run(1);
  EXPECT_THAT(cluster.Names(2), ElementsAre(8));
}

TEST(Agreement, ALongLedgerIsCopiedInBatchesWithNoLeader) {
  ScriptedCluster cluster(3, 2);
  cluster.Boot();
  cluster.loses = Isolating(2);
  for (std::uint64_t name = 1; name <= 5000; ++name) {
    cluster.Propose(0, name);
    cluster.Run(0.2);
  }
  cluster.Stop(0);
  cluster.loses = [](RegionId, RegionId, const Message& message) {
    EXPECT_LT(message.ByteSizeLong(), 80'000);
    return false;
  };
  cluster.Run(8);
  EXPECT_EQ(cluster[2].leader(), std::nullopt);
  EXPECT_EQ(cluster[2].ledger().size(), 5000);
}

TEST(Agreement, IgnoresMessagesThatCannotBeRight) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  Message prepare;
  prepare.mutable_crash_vector()->Resize(3, 1);
  prepare.set_promised(30);
  prepare.mutable_prepare()->set_ballot(30);  // Replica 2's.
  for (const RegionId impostor : {0, 1, 3, 99})
    cluster[1].OnMessage(impostor, prepare, cluster.now());

  Message short_vector = prepare;
  short_vector.mutable_crash_vector()->RemoveLast();
  Message huge = prepare;
  huge.set_crash_vector(1, ~std::uint64_t{0});
  Message stray = prepare;
  proto::Manifest second;
  second.set_index(2);
  stray.mutable_entries()->add_manifests(second.SerializeAsString());
  for (const Message& message : {short_vector, huge, stray, Message{}}) {
    cluster[1].OnMessage(2, message, cluster.now());
  }
  EXPECT_EQ(cluster.TakeTranscript(), "\n");

  cluster[1].OnMessage(2, prepare, cluster.now());
  EXPECT_THAT(cluster.TakeTranscript(), testing::HasSubstr("1 > 2 promise"));
}

TEST(Agreement, AConfirmedLedgerHoldsAllThatWasChosenBeforeItWasAsked) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  const auto confirms = [&cluster](RegionId region) {
    const std::uint64_t ticket = cluster[region].Confirm();
    EXPECT_FALSE(cluster[region].Confirmed(ticket));
    cluster.Run(2);
    return cluster[region].Confirmed(ticket);
  };
  for (RegionId region = 0; region < 4; ++region) EXPECT_TRUE(confirms(region));

  // Hub 2 hears the leader's beats, and nothing of what is chosen.
  cluster.loses = [](RegionId, RegionId to, const Message& message) {
    return to == 2 && (message.has_entries() || message.has_proposal());
  };
  cluster.Propose(0, 7);
  cluster.Run(1);
  ASSERT_THAT(cluster.Names(0), ElementsAre(7));
  EXPECT_FALSE(confirms(2));
  cluster.loses = nullptr;
  cluster.Run(2);
  EXPECT_TRUE(confirms(2));
  EXPECT_THAT(cluster.Names(2), ElementsAre(7));

  // The leader is cut off with the hub that doesn't vote, and for now believes that it leads.
  cluster.loses = [](RegionId from, RegionId to, const Message&) {
    return (from % 3 == 0) != (to % 3 == 0);
  };
  const std::uint64_t at_leader = cluster[0].Confirm();
  EXPECT_FALSE(confirms(3));
  EXPECT_FALSE(cluster[0].Confirmed(at_leader));
}

TEST(Agreement, AHandoverNeedsNoSilenceAndKeepsTheOpenManifest) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.loses = [](RegionId, RegionId to, const Message& message) {
    return to == 0 && message.has_ack();
  };
  cluster.Propose(0, 7);
  cluster[0].HandOver(2);
  cluster.Run(0.7);
  EXPECT_TRUE(cluster[2].leading());
  EXPECT_EQ(cluster[0].leader(), 2U);
  EXPECT_THAT(cluster.Names(2), ElementsAre(7));
}

TEST(Agreement, ALeaderGoesOnIfItsHandoverIsLostAndALateOneDisturbsNobody) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  Message late;
  cluster.loses = [&](RegionId, RegionId to, const Message& message) {
    if (message.has_handover() && to == 2) late = message;
    return message.has_handover() && to == 2;
  };
  cluster[0].HandOver(2);
  cluster[0].HandOver(3);  // It is no replica.
  cluster.Run(3);
  EXPECT_TRUE(cluster[0].leading());

  cluster[0].HandOver(1);
  cluster.Run(1);
  const std::uint64_t ballot = cluster[1].ballot();
  ASSERT_TRUE(late.has_handover());
  cluster[2].OnMessage(0, late, cluster.now());
  cluster.Run(3);
  EXPECT_TRUE(cluster[1].leading());
  EXPECT_EQ(cluster[1].ballot(), ballot);
}

}  // namespace
}  // namespace headwater
