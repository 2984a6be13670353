// What a hub says while it mends its disk, or fetches what it never had.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

TEST(Repairs, APinThatIsBeingMendedIsNotCalledGone) {
  constexpr std::uint64_t kPin = ScriptedRun::kCheckpointEvery;
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(kPin + 2) && run.Pin(0, kPin).ok());
  ASSERT_TRUE(run.Advance(4 * kPin) && run.Holds(0, kPin));
  Machine& machine = run.world().machine(0);
  World& world = run.world();
  for (RegionId peer = 1; peer < world.regions(); ++peer)
    world.link(0, peer).cut_until = world.link(peer, 0).cut_until =
        world.now() + std::chrono::seconds(10);
  machine.disk.stripes.at(0).at(run.CheckpointOf(kPin)).shards.front().flipped = true;
  VersionSource& versions = static_cast<WholeHub&>(*machine.process).stripe(0).versions();
  versions.Read(*versions.Open(kPin), 0, Vectors::kWeights, [](const Result<Shards>&) {});
  ASSERT_TRUE(run.Until([&] { return run.head(0).damage().found() > 0; }));
  const auto held = versions.Hold(kPin);
  EXPECT_TRUE(held.ok() || held.error().code == ErrorCode::kUnavailable);
  EXPECT_TRUE(run.Until([&] { return versions.Hold(kPin).ok(); }));
}

TEST(Repairs, AChapterThatIsStillToBeFetchedIsNoDamage) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Until([&] { return run.version() >= 300; }, 2000));
  run.ReplaceDisk(2);
  const Agreement& agreement = run.head(2).agreement();
  bool lacked = false;
  run.Watch([&](RegionId /*region*/) {
    const Ledger& ledger = agreement.ledger();
    for (const std::uint64_t chapter : ledger.lacked_chapters())
      lacked |= !ledger.Read((chapter + 1) * ledger.chapter_entries()).ok();
  });
  ASSERT_TRUE(run.Until([&] { return agreement.voting(); }, 600) && lacked);
  EXPECT_EQ(run.head(2).damage().found(), 0);
}

}  // namespace
}  // namespace headwater::sim
