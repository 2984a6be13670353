// What a hub does after its process has restarted.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

// A worker that returns meanwhile wins its stripe back, and that ends the incarnation.
TEST(Restarts, WithSparesAHubGivesNoReceiptsUntilItHasFetchedItsStripes) {
  ScriptedRun run({.striped = true, .spares = true});
  ASSERT_TRUE(run.Advance(12));
  run.Kill(0);
  run.world().machine(0).disk.stripes.at(1).clear();
  run.world().region(0).bytes_per_s /= 4;
  run.Start(0);
  int early = 0;
  run.Watch([&](RegionId /*region*/) {
    early += run.head(0).incarnation() != 0 && !run.head(0).serving() ? 1 : 0;
  });
  ASSERT_TRUE(run.Until([&] { return run.head(0).serving() && run.head(0).incarnation() != 0; }));
  EXPECT_EQ(early, 0);
}

// The head that it replaces may be alive, and show every version until then.
TEST(Restarts, ASpareServesNoVersionFromBeforeItsGrant) {
  ScriptedRun run({.regions = 4, .spares = true});
  ASSERT_TRUE(run.Advance(12));
  run.world().machine(3).head = 1;
  run.world().machine(3).model_job_delay = FromSeconds(1.5);
  run.ReplaceDisk(3);
  std::optional<VersionNumber> granted_at;
  std::optional<VersionNumber> first;
  run.Watch([&](RegionId /*region*/) {
    const Head& spare = run.head(3);
    if (!granted_at && spare.incarnation() != 0) granted_at = spare.agreement().ledger().version();
    if (!first && spare.serving()) first = spare.served()->number;
  });
  ASSERT_TRUE(run.Until([&] { return first.has_value(); }));
  EXPECT_GE(first, granted_at.value());
}

TEST(Restarts, AHubWhoseCurrentDiskIsOfAnotherHistoryShowsNothing) {
  for (const RegionId region : {2, 3}) {
    ScriptedRun former({.regions = 4, .seed = 2});
    ScriptedRun run({.regions = 4});
    ASSERT_TRUE(former.Advance(3) && run.Advance(8));
    run.Kill(region);
    run.world().machine(region).disk = former.world().machine(region).disk;
    run.Start(region);
    run.Pass(10);
    EXPECT_TRUE(run.head(region).agreement().outvoted());
    EXPECT_FALSE(run.head(region).serving() || run.adopted(region));
  }
}

TEST(Restarts, WithSparesAReplicaHandsInWorkBeforeItVotesAgain) {
  for (const bool is_spare : {false, true}) {
    SCOPED_TRACE(is_spare);
    ScriptedRun run({.spares = true});
    ASSERT_TRUE(run.Advance(5));
    run.world().region(2).bytes_per_s /= 30;
    ASSERT_TRUE(run.Advance(20));
    run.Kill(2);
    const std::uint64_t before = run.ledger().standing(2).incarnation;
    if (is_spare) {
      run.world().machine(2).head = 1;
      run.ReplaceDisk(2);
    } else {
      run.world().machine(2).disk.LosePower(0);
      run.Start(2);
    }
    EXPECT_TRUE(run.Until([&] {
      const RegionStanding standing = run.ledger().standing(2);
      return standing.incarnation > before && standing.judged >= 3;
    }));
    EXPECT_FALSE(run.head(2).agreement().voting());
    // A spare needs one checkpoint, and then a sketch.
    EXPECT_TRUE(!is_spare || !run.head(2).serving());
  }
}

void CutOff(ScriptedRun& run, RegionId region) {
  for (RegionId peer = 0; peer < 3; ++peer) {
    run.world().link(region, peer).cut_until = Instant::max();
    run.world().link(peer, region).cut_until = Instant::max();
  }
}

void ExpectToServeAgain(ScriptedRun& run, RegionId region, bool has_idle_spares = false) {
  run.Pass(5);
  const Version served = run.head(region).served().value();
  run.Kill(region);
  run.Start(region);
  run.Watch([&](RegionId /*region*/) {
    if (has_idle_spares) run.head(region).OnShownElsewhere({});
    EXPECT_GE(run.head(region).served().value_or(served).number, served.number);
  });
  ASSERT_TRUE(run.Until([&] { return run.head(region).serving(); }));
  EXPECT_EQ(run.head(region).served(), served);
}

TEST(Restarts, ACutOffHubServesAgainAtEveryDistanceFromItsCheckpoint) {
  for (std::uint64_t beyond = 0; beyond < 3; ++beyond) {
    SCOPED_TRACE(beyond);
    ScriptedRun run({});
    bool cut = false;
    run.Watch([&](RegionId /*region*/) {
      if (cut || !run.world().machine(2).process || !run.head(2).serving()) return;
      cut = run.head(2).served()->number == ScriptedRun::kCheckpointEvery + beyond;
      if (cut) CutOff(run, 2);
    });
    ASSERT_TRUE(run.Until([&] { return cut; }));
    ExpectToServeAgain(run, 2);
  }
}

TEST(Restarts, ACutOffHubThatLacksTheNewestStepServesAgain) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(3));
  run.world().region(2).bytes_per_s /= 1000;
  ASSERT_TRUE(run.Until([&] {
    return run.head(2).agreement().ledger().version() > run.head(2).served().value().number + 2;
  }));
  CutOff(run, 2);
  ExpectToServeAgain(run, 2);
  EXPECT_LT(run.head(2).served().value().number, run.head(2).agreement().ledger().version());
}

TEST(Restarts, ACutOffHubWithSparesServesAgain) {
  ScriptedRun run({.spares = true});
  ASSERT_TRUE(run.Advance(3));
  CutOff(run, 2);
  ExpectToServeAgain(run, 2, /*has_idle_spares=*/true);
}

TEST(Restarts, ACutOffHubServesNothingIfASpareHasShownMore) {
  ScriptedRun run({.spares = true});
  ASSERT_TRUE(run.Advance(3));
  CutOff(run, 2);
  run.Pass(5);
  const Shown own = run.head(2).shown();
  run.Kill(2);
  run.Start(2);
  for (const Shown& others :
       {Shown{own.entries + 1, own.version}, {own.entries, own.version + 1}}) {
    run.Pass(10);
    run.head(2).OnShownElsewhere(others);
    EXPECT_FALSE(run.head(2).agreement().recovered());
  }
  run.head(2).OnShownElsewhere(own);
  EXPECT_TRUE(run.Until([&] { return run.head(2).serving(); }));
}

// The others have gone on, and every version that it must first fetch makes its sites' work older.
TEST(Restarts, AHubWithIdleSparesServesAgainFromWhereItWas) {
  ScriptedRun run({.striped = true, .spares = true});
  ASSERT_TRUE(run.Advance(3));
  const Version served = run.head(2).served().value();
  run.Kill(2);
  ASSERT_TRUE(run.Advance(12));
  run.world().region(2).bytes_per_s /= 4;
  run.Start(2);
  ASSERT_TRUE(run.Until([&] { return run.head(2).serving(); }));
  EXPECT_LE(run.head(2).served().value().number, served.number + 1);
}

TEST(Restarts, ACutOffRegionTrainsAfterARebootAtEveryDistanceFromItsCheckpoint) {
  for (std::uint64_t beyond = 0; beyond < 6; ++beyond) {
    SCOPED_TRACE(beyond);
    ScriptedRun run({.spares = beyond % 2 == 1});
    bool cut = false;
    run.Watch([&](RegionId /*region*/) {
      if (cut || !run.world().machine(2).process || !run.head(2).serving()) return;
      cut = run.head(2).served()->number == 2 * ScriptedRun::kCheckpointEvery + beyond / 2;
      if (cut) CutOff(run, 2);
    });
    ASSERT_TRUE(run.Until([&] { return cut; }));
    run.Pass(5);
    const VersionNumber served = run.head(2).served().value().number;
    run.Kill(2);
    run.world().machine(2).disk.LosePower(0);
    run.Start(2);
    ASSERT_TRUE(run.Until([&] { return run.adopted(2).has_value(); }));
    EXPECT_EQ(run.adopted(2), served);
    EXPECT_FALSE(run.head(2).serving() || run.head(2).agreement().voting());
  }
}

TEST(Stops, AHubWhoseMajorityNeedsAVeryThinLinkEndsWithItsWorkJudged) {
  ScriptedRun run({.regions = 2, .replicas = 2});
  ASSERT_TRUE(run.Advance(3));
  run.world().region(1).bytes_per_s /= 500;
  run.Pass(5);
  Process& hub = *run.world().machine(0).process;
  ASSERT_TRUE(run.Until([&] { return hub.Leave(); }, 900));
  EXPECT_TRUE(hub.finished());
}

}  // namespace
}  // namespace headwater::sim
