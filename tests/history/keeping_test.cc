// What hubs keep on their disks, and for whom.
#include <gtest/gtest.h>

#include "history/scripted_run.h"

namespace headwater::sim {
namespace {

constexpr std::uint64_t kEvery = ScriptedRun::kCheckpointEvery;

std::size_t Stored(const ScriptedRun& run) {
  return std::ranges::count_if(run.kept(),
                               [](const auto& each) { return each.second.has_payload(); });
}

void Restart(ScriptedRun& run, RegionId region, std::uint32_t history) {
  run.Kill(region);
  run.config(region).history = history;
  run.Start(region);
}

TEST(Keeping, HubsWithASmallerHistoryDeleteNothingOfAnothersEvenWhileItIsDown) {
  ScriptedRun run({.history = 4});
  ASSERT_TRUE(run.Advance(5 * kEvery + 4));
  ASSERT_EQ(Stored(run), 4);
  run.Kill(0);
  for (const RegionId region : {1, 2}) Restart(run, region, 0);
  ASSERT_TRUE(run.Advance(2 * kEvery));
  EXPECT_EQ(Stored(run), 4);
  run.Start(0);
  ASSERT_TRUE(run.Advance(2 * kEvery));
  EXPECT_EQ(Stored(run), 4);

  Restart(run, 0, 1);
  EXPECT_TRUE(run.Until([&] { return Stored(run) == 1; }));
}

TEST(Keeping, DisksThatAreReplacedOneByOneAsEachHubLacksNothingLoseNoPin) {
  ScriptedRun run({.marks = 512, .striped = true});
  std::vector<VersionNumber> pins;
  while (pins.size() < 20) {
    ASSERT_TRUE(run.Advance(2));
    pins.push_back(run.version() - 1);
    ASSERT_TRUE(run.Pin(0, pins.back()).ok());
  }
  for (const RegionId region : {0, 1, 2}) {
    run.ReplaceDisk(region);
    Head& hub = run.head(region);
    ASSERT_TRUE(run.Until([&] { return hub.serving() && hub.agreement().voting(); }));
    EXPECT_NE(hub.history().Lacking(), "");
    ASSERT_TRUE(run.Until([&] { return hub.history().Lacking().empty(); }));
    for (const VersionNumber pin : pins) ASSERT_TRUE(run.Holds(region, pin)) << pin;
  }
}

}  // namespace
}  // namespace headwater::sim
