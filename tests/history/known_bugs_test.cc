// The open bugs of whole hubs and their stripes. A test moves to its subject's file with its fix.
#include <gmock/gmock.h>

#include "history/scripted_run.h"
#include "main/known_bug.h"

namespace headwater::sim {
namespace {

TEST(Stops, KnownBugAVeryThinVoterHoldsUpNoStopForMinutes) {
  ScriptedRun run({});
  ASSERT_TRUE(run.Advance(5));
  run.world().region(2).bytes_per_s /= 1000;
  const auto all_may_go = [&] {
    bool may = true;
    for (const RegionId region : {0, 1, 2}) may &= run.world().machine(region).process->Leave();
    return may;
  };
  int took_s = 0;
  for (; !all_may_go() && took_s < 60; ++took_s) run.Pass(1);
  KnownBug([&] { EXPECT_LT(took_s, 60); });
}

}  // namespace
}  // namespace headwater::sim
