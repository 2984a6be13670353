// When a hub answers readers and commands, and when it calls itself ready.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

TEST(Serving, AHubThatBeganAtACheckpointServesOnWhileTheNextVersionIsInDoubt) {
  ScriptedRun run({});
  run.config(0).checkpoint_every = run.config(1).checkpoint_every = run.config(2).checkpoint_every =
      1;
  ASSERT_TRUE(run.Advance(5) && run.Drain());
  run.Pass(5);
  run.Kill(2);
  run.Start(2);
  ASSERT_TRUE(run.Until([&] { return run.head(2).serving(); }));

  const VersionNumber loaded = run.version();
  int gaps = 0;
  run.Watch([&](RegionId /*region*/) { gaps += run.head(2).serving() ? 0 : 1; });
  run.Resume();
  ASSERT_TRUE(run.Advance(5));
  EXPECT_EQ(gaps, 0);
  EXPECT_GT(run.head(2).served().value().number, loaded + 1);
}

TEST(Serving, ARestartedHubNeverTakesItsOwnOldLedgerForTheLeaders) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(3));
  const RegionId follower = (run.head(0).agreement().leader().value() + 1) % 3;
  run.Kill(follower);
  ASSERT_TRUE(run.Advance(10));

  const VersionNumber missed = run.version();
  std::optional<VersionNumber> first;
  run.Start(follower);
  run.Watch([&](RegionId /*region*/) {
    if (!first) first = run.head(follower).leaders_version();
  });
  ASSERT_TRUE(run.Until([&] { return first.has_value(); }));
  EXPECT_GE(first, missed);
}

TEST(Serving, AHubThatWasCutOffNeverTakesItsOldAgendaForTheLeaders) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    ScriptedRun run({.seed = seed});
    ASSERT_TRUE(run.Advance(3));
    const RegionId follower = (run.head(0).agreement().leader().value() + 1) % 3;
    const auto cut_until = [&](Instant end) {
      for (RegionId peer = 0; peer < 3; ++peer) {
        run.world().link(follower, peer).cut_until = end;
        run.world().link(peer, follower).cut_until = end;
      }
    };
    cut_until(Instant::max());
    ASSERT_TRUE(run.Advance(10));

    const VersionNumber missed = run.version();
    std::optional<VersionNumber> first;
    cut_until({});
    run.Watch([&](RegionId /*region*/) {
      if (!first) first = run.head(follower).leaders_version();
    });
    ASSERT_TRUE(run.Until([&] { return first.has_value(); }));
    EXPECT_GE(first, missed) << seed;
  }
}

}  // namespace
}  // namespace headwater::sim
