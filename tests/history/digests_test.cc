// The digests that a hub gives for its older versions.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

TEST(Digests, EveryVersionHasOneAfterAllHubsHaveCrashed) {
  ScriptedRun run({});
  for (const RegionId region : {0, 1, 2}) {
    run.config(region).checkpoint_every = 1;
    run.config(region).beat = BeatKind::kFastest;
  }
  for (int crash = 0; crash < 100; ++crash) {
    ASSERT_TRUE(run.Advance(4));
    run.Pass(0.005 * crash);
    for (const RegionId region : {0, 1, 2}) run.Kill(region);
    for (const RegionId region : {0, 1, 2}) run.Start(region);
  }
  ASSERT_TRUE(run.Advance(3) && run.Drain());
  int unknown = 0;
  for (std::uint64_t version = 0; version + 2 < run.version(); ++version)
    unknown += run.head(0).VersionAt(version)->version.digest == Digest() ? 1 : 0;
  EXPECT_EQ(unknown, 0);
}

TEST(Digests, EveryVersionHasOneUnderALeaderThatIsFarBehind) {
  int unknown = 0;
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    ScriptedRun run({.seed = seed});
    for (const RegionId region : {0, 1, 2}) run.config(region).beat = BeatKind::kFastest;
    ASSERT_TRUE(run.Advance(5));
    Machine& leader = run.world().machine(run.head(0).agreement().leader().value_or(0));
    leader.model_job_delay = std::chrono::seconds(5);
    ASSERT_TRUE(run.Advance(30));
    run.world().weather().loss = 0.1;  // So some versions are in one hub's reports only.
    run.Pass(30);
    run.world().weather().loss = 0;
    leader.model_job_delay = {};
    ASSERT_TRUE(run.Advance(3) && run.Drain());
    for (std::uint64_t version = 0; version + 2 < run.version(); ++version)
      unknown += run.ledger().Attested(version) ? 0 : 1;
  }
  EXPECT_EQ(unknown, 0);
}

}  // namespace
}  // namespace headwater::sim
