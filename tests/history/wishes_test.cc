// What an operator is told of a pin or a restore stays true.
#include <gmock/gmock.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

using testing::HasSubstr;

constexpr std::uint64_t kEvery = ScriptedRun::kCheckpointEvery;

Disk::Payloads& LastStripe(ScriptedRun& run, RegionId region) {
  return run.world().machine(region).disk.stripes.at(run.world().stripes() - 1);
}

void Rot(ScriptedRun& run, RegionId region, VersionNumber version) {
  LastStripe(run, region).at(run.CheckpointOf(version)).shards.back().flipped = true;
}

TEST(Wishes, AFinishedUnpinNeverActsAgain) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(kEvery + 4) && run.Drain());
  ASSERT_TRUE(run.Pin(0, kEvery).ok());
  run.Pass(5);
  const std::uint64_t entries = run.ledger().size();
  ASSERT_TRUE(run.Unpin(0, kEvery).ok());
  ASSERT_TRUE(run.Pin(1, kEvery).ok());
  run.Pass(10);
  EXPECT_TRUE(run.kept().at(kEvery).pinned());
  EXPECT_EQ(run.ledger().size(), entries + 2);
}

TEST(Wishes, AnUnpinThatReachesTheLeaderLateUndoesNoLaterPin) {
  ScriptedRun run({.regions = 4});
  ASSERT_TRUE(run.Advance(kEvery + 4) && run.Drain());
  ASSERT_TRUE(run.Pin(0, kEvery).ok());
  run.Pass(5);
  constexpr Duration kDelay = std::chrono::seconds(6);
  const Instant heard_at = run.world().now() + kDelay;
  for (RegionId peer = 0; peer < 3; ++peer) run.world().link(3, peer).delay = kDelay;
  ASSERT_TRUE(run.Ask(3, PinOrder(kEvery, false)).ok());
  ASSERT_TRUE(run.Unpin(0, kEvery).ok());
  ASSERT_TRUE(run.Pin(0, kEvery).ok());
  ASSERT_LT(run.world().now(), heard_at);
  const std::uint64_t entries = run.ledger().size();
  run.Pass(15);
  EXPECT_EQ(run.ledger().size(), entries);
}

TEST(Wishes, ACommandThatReachesItsHubLateUndoesNoLaterOne) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(kEvery + 4) && run.Drain());
  const auto set_state = [&](proto::Quarantine::State state, std::uint64_t seen) {
    proto::Order order = QuarantineOrder(MakeQuarantine(2, "", state));
    order.set_seen(seen);
    EXPECT_TRUE(run.head(0).Submit(order).ok());
    run.Pass(5);
    return run.ledger().quarantines().At(2, "");
  };
  using Quarantine = proto::Quarantine;
  ASSERT_TRUE(run.Pin(0, kEvery).ok());
  ASSERT_EQ(set_state(Quarantine::ORDERED, run.ledger().size()), Quarantine::ORDERED);
  const std::uint64_t seen = run.ledger().size();
  ASSERT_TRUE(run.Unpin(0, kEvery).ok() && run.Pin(0, kEvery).ok());
  ASSERT_EQ(set_state(Quarantine::NONE, run.ledger().size()), Quarantine::NONE);
  ASSERT_EQ(set_state(Quarantine::ORDERED, run.ledger().size()), Quarantine::ORDERED);

  proto::Order unpin = PinOrder(kEvery, false);
  unpin.set_seen(seen);
  ASSERT_EQ(run.head(0).Submit(unpin)->stage(), proto::OrderState::LATE);
  EXPECT_EQ(set_state(Quarantine::NONE, seen), Quarantine::ORDERED);
  EXPECT_TRUE(run.kept().contains(kEvery) && run.kept().at(kEvery).pinned());
}

// Gives two hubs new disks. `recent` is then a version that only hub 0 can rebuild.
void LeaveOneHolder(ScriptedRun& run, VersionNumber& recent) {
  ASSERT_TRUE(run.Advance(3 * kEvery + 2) && run.Drain());
  for (const RegionId region : {1, 2}) {
    run.ReplaceDisk(region);
    ASSERT_TRUE(run.Until([&] { return run.head(region).agreement().voting(); }) && run.Drain());
  }
  recent = run.head(0).history().List()->first_recent() + 1;
  for (const RegionId region : {1, 2})
    ASSERT_GT(run.head(region).history().List()->first_recent(), recent);
}

TEST(Wishes, AVersionThatOnlyOneHubCanRebuildIsPinnedAndRestored) {
  for (const bool striped : {false, true}) {
    ScriptedRun run({.striped = striped});
    VersionNumber recent = 0;
    ASSERT_NO_FATAL_FAILURE(LeaveOneHolder(run, recent));
    const Status pinned = run.Pin(0, recent);
    ASSERT_TRUE(pinned.ok()) << pinned.error().message;
    EXPECT_TRUE(run.Until([&] { return run.Holds(1, recent) && run.Holds(2, recent); }));
    EXPECT_TRUE(run.Restore(1, recent).ok());
  }
}

// Call it while the payload is written, so that its checksums fit.
void Forge(Disk::Payload& payload, bool momentum = false) {
  Disk::Shard& shard = payload.shards.front();
  if (!shard.bytes || shard.forged) return;
  Bytes bytes = *shard.bytes;
  if (momentum) {
    std::ranges::fill(std::span(bytes).last(sizeof(float)), std::byte{0x3f});
  } else {
    std::ranges::fill(bytes, std::byte{});
  }
  shard = {.bytes = MakeBlob(std::move(bytes)), .forged = true};
}

void ForgeIfWritten(ScriptedRun& run, RegionId region, VersionNumber version, bool momentum) {
  Disk::Payloads& payloads = LastStripe(run, region);
  const auto payload = payloads.find(run.CheckpointOf(version));
  if (payload != payloads.end()) Forge(payload->second, momentum);
}

// No majority is alike, so the ledger never gets the checkpoint's own digest.
void ExpectAnUndoDespiteAWrongCheckpoint(bool momentum) {
  for (const bool striped : {false, true}) {
    for (const RegionId wrong : {0, 1}) {
      ScriptedRun run({.regions = 2, .replicas = 2, .striped = striped});
      ASSERT_TRUE(run.Advance(kEvery + 2) && run.Pin(0, kEvery).ok());
      run.Watch([&](RegionId /*region*/) { ForgeIfWritten(run, wrong, run.version(), momentum); });
      ASSERT_TRUE(run.Advance(2) && run.Drain());
      const VersionNumber undo = run.version();
      run.Watch([&](RegionId /*region*/) { ForgeIfWritten(run, wrong, undo, momentum); });
      ASSERT_TRUE(run.Restore(0, kEvery).ok());
      ASSERT_TRUE(run.Until([&] { return run.Holds(0, undo) && run.Holds(1, undo); }));
      run.Watch([](RegionId /*region*/) {});
      const auto is_right = [&] {
        return run.Holds(wrong, undo) &&
               !LastStripe(run, wrong).at(run.CheckpointOf(undo)).shards.front().forged;
      };
      ASSERT_FALSE(is_right());

      EXPECT_TRUE(run.Until(is_right));
      EXPECT_EQ(run.head(1 - wrong).damage().found(), 0);
      EXPECT_TRUE(run.Restore(wrong, undo).ok());
    }
  }
}

TEST(Wishes, ARestoreIsUndoneThoughOneOfTwoReplicasWroteAWrongCheckpoint) {
  ExpectAnUndoDespiteAWrongCheckpoint(/*momentum=*/false);
}

TEST(Wishes, ARestoreIsUndoneThoughTwoCheckpointsDifferOnlyInMomentum) {
  ExpectAnUndoDespiteAWrongCheckpoint(/*momentum=*/true);
}

TEST(Wishes, AWrongCheckpointThatTheOthersHaveCopiedIsNotRestored) {
  ScriptedRun run({.striped = true});
  VersionNumber recent = 0;
  ASSERT_NO_FATAL_FAILURE(LeaveOneHolder(run, recent));
  run.Watch([&, name = run.CheckpointOf(recent)](RegionId /*region*/) {
    Disk::Payloads& payloads = run.world().machine(0).disk.stripes.at(1);
    if (payloads.contains(name)) Forge(payloads.at(name));
  });
  ASSERT_TRUE(run.Pin(0, recent).ok());
  const Status refused = run.Restore(1, recent);
  ASSERT_FALSE(refused.ok());
  EXPECT_THAT(refused.error().message, HasSubstr("other weights"));
  run.Pass(5);
  EXPECT_EQ(run.ledger().tip().restored_at, 0);
}

// Its steps are deleted with the next checkpoint, while the wish is on its way.
TEST(Wishes, APinOfAVersionThatIsAboutToGoIsStored) {
  ScriptedRun run({.regions = 4, .history = 0});
  ASSERT_TRUE(run.Advance(4 * kEvery - 1));
  const VersionNumber oldest = run.head(3).history().List()->first_recent() + 1;
  for (RegionId peer = 0; peer < 3; ++peer) run.world().link(3, peer).delay = FromSeconds(4);
  ASSERT_TRUE(run.Pin(3, oldest).ok());
  EXPECT_TRUE(run.Until([&] { return run.Holds(0, oldest); }));
}

TEST(Wishes, TheOnlyCopyOfAVersionIsNotRestoredIfItHasRotted) {
  ScriptedRun run({.regions = 1, .replicas = 1, .history = 4, .striped = true});
  ASSERT_TRUE(run.Advance(4 * kEvery + 2));
  Rot(run, 0, kEvery);
  ASSERT_EQ(run.head(0).damage().found(), 0);
  const Status refused = run.Restore(0, kEvery);
  ASSERT_FALSE(refused.ok());
  EXPECT_THAT(refused.error().message, HasSubstr("damaged"));
  EXPECT_TRUE(run.Advance(5));
  EXPECT_TRUE(run.Restore(0, 2 * kEvery).ok());
  EXPECT_TRUE(run.Advance(5));
}

TEST(Wishes, ARottenVersionIsRepairedBeforeItIsRestored) {
  ScriptedRun run({.history = 4});
  ASSERT_TRUE(run.Advance(4 * kEvery + 2));
  Rot(run, 1, kEvery);
  ASSERT_EQ(run.head(1).damage().found(), 0);
  bool restored_rot = false;
  run.Watch([&](RegionId /*region*/) {
    restored_rot |= run.ledger().tip().restored_at != 0 && run.world().machine(1).disk.Flipped();
  });
  EXPECT_TRUE(run.Restore(1, kEvery).ok());
  EXPECT_FALSE(restored_rot);
}

TEST(Wishes, TheVersionThatUndoesASecondRestoreStays) {
  for (const std::uint32_t history : {0, 2}) {
    ScriptedRun run({.history = history});
    ASSERT_TRUE(run.Advance(4) && run.Drain());
    for (const VersionNumber version : {2, 3}) ASSERT_TRUE(run.Pin(0, version).ok());
    ASSERT_TRUE(run.Restore(0, 3).ok());
    ASSERT_TRUE(run.Unpin(0, 3).ok());
    run.Pass(3);
    ASSERT_TRUE(run.Restore(0, 2).ok());
    run.Resume();
    ASSERT_TRUE(run.Advance(12 * kEvery));
    EXPECT_TRUE(run.Restore(1, 3).ok()) << history;
  }
}

TEST(Wishes, TheVersionBeforeEachRestoreHasItsDigest) {
  ScriptedRun run({.striped = true});
  ASSERT_TRUE(run.Advance(4));
  ASSERT_TRUE(run.Pin(0, 3).ok());
  run.world().weather().lateness = 0.1;  // Some jobs are slow.
  for (int turn = 0; turn < 40; ++turn) {
    ASSERT_TRUE(run.Advance(1));
    ASSERT_TRUE(run.Restore(turn % 3, 3).ok());
    const VersionNumber restored_at = run.ledger().tip().restored_at;
    ASSERT_TRUE(run.Until([&] { return run.ledger().Attested(restored_at).has_value(); }));
    ASSERT_TRUE(run.ledger().Attested(restored_at - 1)) << turn;
  }
}

TEST(Wishes, ALeaderThatIsFarBehindStillRestores) {
  ScriptedRun run({.marks = 512});
  ASSERT_TRUE(run.Advance(4));
  ASSERT_TRUE(run.Pin(0, 3).ok());
  const RegionId leader = run.head(0).agreement().leader().value();
  const RegionId other = (leader + 1) % 3;
  run.world().region(leader).bytes_per_s /= 1000;
  ASSERT_TRUE(run.Advance(20));
  ASSERT_EQ(run.head(other).agreement().leader(), leader);
  ASSERT_LT(run.head(leader).applied().value().number + 10, run.version());
  ASSERT_TRUE(run.Restore(other, 3).ok());
  EXPECT_TRUE(run.ledger().Attested(run.ledger().tip().restored_at - 1));
  EXPECT_TRUE(run.Advance(3));
}

// Asks for a restore while a follower stores each version, and applies them ever later.
void ExpectVersionsAfterARestore(bool bare_majority) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(4));
  ASSERT_TRUE(run.Pin(0, 3).ok());
  const RegionId leader = run.head(0).agreement().leader().value();
  const RegionId slow = (leader + 1) % 3;
  if (bare_majority) run.Kill((leader + 2) % 3);
  run.world().machine(slow).model_job_delay = FromSeconds(3);
  ASSERT_TRUE(run.Advance(40));
  ASSERT_LT(run.head(slow).applied().value().number + 15, run.version());
  const auto goes_on = [&, end = run.version() + 5] {
    // As the command does, since a wish that isn't repeated lapses.
    if (run.ledger().tip().restored_at == 0) std::ignore = run.head(leader).Submit(RestoreOrder(3));
    return run.version() >= end;
  };
  EXPECT_TRUE(run.Until(goes_on, 30)) << "versions have stopped";
  const VersionNumber restored_at = run.ledger().tip().restored_at;
  ASSERT_GT(restored_at, 0);
  const std::optional<Digest> undo = run.ledger().Attested(restored_at - 1);
  ASSERT_TRUE(undo);

  run.world().machine(slow).model_job_delay = {};
  ASSERT_TRUE(run.Restore(leader, restored_at - 1).ok());
  const VersionNumber undone_at = run.ledger().tip().restored_at;
  ASSERT_TRUE(run.Until([&] { return run.ledger().Attested(undone_at).has_value(); }));
  EXPECT_EQ(run.ledger().Attested(undone_at), undo);
}

TEST(Wishes, ARestoreDoesNotStopVersionsForASlowFollower) { ExpectVersionsAfterARestore(false); }

TEST(Wishes, NorDoesItInABareMajority) { ExpectVersionsAfterARestore(true); }

}  // namespace
}  // namespace headwater::sim
