// Only an operator's wish ends a drain.
#include "ledger/drains.h"

#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

TEST(Drains, NoFaultEndsOne) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    ScriptedRun run({.regions = 4, .striped = seed % 2 == 0, .seed = seed});
    ASSERT_TRUE(run.Advance(3) && run.Drain());
    const VersionNumber closing = run.version();
    const std::uint64_t ordered_at = run.ledger().drains().changed_at();
    Random& random = run.world().random();
    for (int fault = 0; fault < 6; ++fault) {
      const RegionId victim = random.Below(4);
      if (random.Chance(0.3)) {
        run.ReplaceDisk(victim);
      } else if (random.Chance(0.3)) {
        for (RegionId region = 0; region < 4; ++region) run.Kill(region);
        for (RegionId region = 0; region < 4; ++region) run.Start(region);
      } else {
        run.Kill(victim);
        run.Pass(random.OneOf({0.1, 2.0, 10.0}));
        run.Start(victim);
      }
      run.Pass(20);
    }
    EXPECT_EQ(run.version(), closing);
    EXPECT_EQ(run.ledger().drains().changed_at(), ordered_at);
    run.Resume();
    EXPECT_TRUE(run.Advance(3));
  }
}

TEST(Drains, AHubThatWasDownLearnsOfADrainAndOfItsEnd) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(3));
  run.Kill(2);
  ASSERT_TRUE(run.Drain());
  run.Start(2);
  EXPECT_TRUE(run.Until([&] { return run.head(2).at_rest(); }));
  run.Kill(2);
  run.Resume();
  ASSERT_TRUE(run.Advance(3));
  run.Start(2);
  EXPECT_TRUE(run.Until([&] { return run.head(2).intake() == Intake::kAll; }));
}

TEST(Drains, AHubWithASilentWorkerStillPassesWishesOn) {
  ScriptedRun run({.values = 8000, .striped = true});
  ASSERT_TRUE(run.Advance(3) && run.Drain());
  const RegionId asked = (run.head(0).agreement().leader().value() + 1) % 3;
  run.world().machine(asked).stripe_paused_until.at(1) = run.world().now() + std::chrono::hours(1);
  run.Pass(10);
  const proto::Drains before = run.ledger().drains();
  proto::Order resume = DrainOrder(kWholeRun, proto::NOT_DRAINED);
  resume.set_seen(before.changed_at());
  EXPECT_TRUE(run.Until([&] {
    std::ignore = run.head(asked).Submit(resume);
    std::ignore =
        run.Ask(asked, QuarantineOrder(MakeQuarantine(0, "", proto::Quarantine::ORDERED)));
    return run.ledger().drains().changed_at() > before.changed_at() &&
           run.ledger().quarantines().At(0) == proto::Quarantine::ORDERED;
  }));
}

std::uint64_t CountJudged(const Ledger& ledger, std::uint64_t after, Verdict verdict) {
  std::uint64_t count = 0;
  for (std::uint64_t index = after + 1; index <= ledger.size(); ++index) {
    const proto::Manifest manifest = ledger.at(index);
    count += std::ranges::count(manifest.judgements(), verdict, VerdictOf);
  }
  return count;
}

// Deltas are then in cuts, on their way, and in a hub that is cut off and hears of no freeze.
TEST(Drains, NoWorkIsAppliedFromAFreezeUntilItsEnd) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    ScriptedRun run({.regions = 4, .striped = seed % 2 == 0, .seed = seed});
    ASSERT_TRUE(run.Advance(3));
    for (RegionId peer = 0; peer < 3; ++peer) run.world().link(3, peer).delay = FromSeconds(5);
    run.Pass(0.13 * static_cast<double>(seed));
    for (RegionId region = 0; region < 4; ++region)
      run.world().region(region).drained = run.world().region(region).freezes = true;
    ASSERT_TRUE(run.Until([&] { return run.ledger().drains().frozen() != 0; }));
    const std::uint64_t frozen_at = run.ledger().drains().changed_at();
    run.Pass(15);
    for (RegionId peer = 0; peer < 3; ++peer) run.world().link(3, peer).delay = FromSeconds(0.05);
    ASSERT_TRUE(run.Drain());
    EXPECT_EQ(CountJudged(run.ledger(), frozen_at, Verdict::kApplied), 0);
    EXPECT_GT(CountJudged(run.ledger(), frozen_at, Verdict::kRefusedFrozen), 0);
    run.Resume();
    ASSERT_TRUE(run.Advance(3));
    EXPECT_GT(CountJudged(run.ledger(), frozen_at, Verdict::kApplied), 0);
  }
}

TEST(Drains, ARestoreFreezesOnlyTheDrainedRegionsAndOnlyUntilTheyResume) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(4) && run.Pin(0, 3).ok() && run.Restore(0, 3).ok());
  EXPECT_EQ(run.ledger().drains().frozen(), 0);
  run.world().region(1).drained = true;
  ASSERT_TRUE(run.Until([&] { return run.head(1).at_rest(); }) && run.Restore(0, 3).ok());
  ASSERT_TRUE(run.Advance(3) && run.Drain());
  EXPECT_EQ(run.ledger().drains().frozen(), BitOf(1));
  run.Resume();
  ASSERT_TRUE(run.Advance(3) && run.Drain());
  EXPECT_EQ(run.ledger().drains().frozen(), 0);
}

TEST(Drains, AWishThatComesLateChangesNothing) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(3));
  proto::Order late = DrainOrder(kWholeRun, proto::DRAINED);
  late.set_seen(run.ledger().size());
  ASSERT_TRUE(run.Drain());
  run.Resume();
  ASSERT_TRUE(run.Advance(1));
  const std::uint64_t resumed_at = run.ledger().drains().changed_at();
  ASSERT_TRUE(run.head(1).Submit(late).ok());
  ASSERT_TRUE(run.Advance(3));
  EXPECT_EQ(run.ledger().drains().changed_at(), resumed_at);
}

}  // namespace
}  // namespace headwater::sim
