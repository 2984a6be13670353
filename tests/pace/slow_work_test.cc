// No time limit makes a version start over for ever while its work is merely slow.
#include <gtest/gtest.h>

#include "pace/paced_run.h"

namespace headwater::sim {
namespace {

constexpr double kSlowFromS = 30;

std::uint64_t VersionsIn(PacedRun& run, double seconds) {
  const std::uint64_t before = run.ledger().tip().versions;
  run.RunUntil(kSlowFromS + seconds);
  return run.ledger().tip().versions - before;
}

TEST(SlowWork, VersionsFollowTheDisksWhenAllAreSlow) {
  PacedRun run(5);
  run.RunUntil(kSlowFromS);
  for (RegionId region = 0; region < 5; ++region) run.SlowDisk(region, 40);
  EXPECT_GE(VersionsIn(run, 8 * 40), 5);
}

TEST(SlowWork, VersionsFollowTheSlowestDiskOfABareMajority) {
  for (RegionId slow = 0; slow < 3; ++slow) {
    PacedRun run(5);
    run.RunUntil(kSlowFromS);
    for (const RegionId dead : {3, 4}) run.Restart(dead, 1000);
    run.SlowDisk(slow, 20);
    EXPECT_GE(VersionsIn(run, 8 * 20), 5) << slow.value();
  }
}

TEST(SlowWork, AVersionThatTakesFarLongerThanAnyEstimateComesInTheEnd) {
  PacedRun run(5);
  run.RunUntil(kSlowFromS);
  for (RegionId region = 0; region < 5; ++region) run.SlowCombining(region, 15);
  VersionsIn(run, 10);
  EXPECT_GE(VersionsIn(run, 150), 1);
}

}  // namespace
}  // namespace headwater::sim
