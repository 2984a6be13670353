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

}  // namespace
}  // namespace headwater::sim
