// What a run keeps while machines fail all over it, in virtual time.
#include <gtest/gtest.h>

#include "pace/paced_run.h"

namespace headwater::sim {
namespace {

constexpr std::uint32_t kRegions = 6;
constexpr double kSettledS = 30;
constexpr double kTokensS = 1500 / 1.6;  // A marking region's mean, with no fault.

// As in `bench/run recovery churn`.
TEST(Churn, VersionsGoOnAndMostWorkCountsWhileEachRegionKeepsLosingWorkers) {
  constexpr double kEveryS = 7.1;
  constexpr double kEndS = 200;
  PacedRun run(kRegions, /*spares=*/true, /*stripes=*/2);
  run.RunUntil(kSettledS);
  for (std::uint32_t turn = 1; kSettledS + turn * kEveryS < kEndS + kEveryS; ++turn) {
    run.RestartWorker(turn % kRegions, 1, 3);
    run.RunUntil(kSettledS + turn * kEveryS);
  }
  EXPECT_LT(run.PeriodsIn(100, kEndS).longest_s, 3 * kEveryS);
  EXPECT_LT(run.PeriodsIn(100, kEndS).mean_s, 0.95 * kEveryS);
  double counted = 0;
  for (RegionId region = 0; region < kRegions; ++region) counted += run.Counted(region, 100, kEndS);
  EXPECT_GT(counted / (kRegions * kTokensS * (kEndS - 100)), 0.55);
}

// While the hubs restart by turns. With a stride of 1, that is the order of the cluster file.
std::uint64_t VersionsAfterACut(double cut_s, std::uint32_t restarts = 9,
                                std::uint32_t stride = 1) {
  constexpr double kCutAtS = 60;
  PacedRun run(5);
  for (RegionId region = 0; region < 5; ++region) run.SetLink(region, 0.6);
  run.RunUntil(kCutAtS);
  for (RegionId region = 0; region < 5; ++region) run.CutOff(region, cut_s);
  const std::uint64_t before = run.ledger().tip().versions;
  for (std::uint32_t turn = 1; turn <= restarts; ++turn) {
    run.RunUntil(kCutAtS + cut_s + turn * 7.1);
    run.Restart(turn * stride % 5, 0.5);
  }
  return run.ledger().tip().versions - before;
}

TEST(Churn, VersionsStartAgainAfterAnOutageIfNotEveryRestartIsOfTheLeader) {
  EXPECT_GE(VersionsAfterACut(90, /*restarts=*/14, /*stride=*/4), 4);
}

TEST(Churn, VersionsGoOnWhileHubsRestartInTheOrderOfTheClusterFile) {
  EXPECT_GE(VersionsAfterACut(0), 6);
}

TEST(Churn, VersionsStartAgainAfterAnOutage) { EXPECT_GE(VersionsAfterACut(90), 4); }

}  // namespace
}  // namespace headwater::sim
