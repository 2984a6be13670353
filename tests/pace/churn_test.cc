// What a run keeps while machines fail all over it, in virtual time.
#include <gtest/gtest.h>

#include "main/known_bug.h"
#include "pace/paced_run.h"

namespace headwater::sim {
namespace {

constexpr std::uint32_t kRegions = 6;
constexpr double kSettledS = 30;
constexpr double kEveryS = 7.1;          // Between faults.
constexpr double kTokensS = 1500 / 1.6;  // A marking region's mean, with no fault.

// As in `bench/run recovery churn`.
TEST(Churn, VersionsGoOnAndMostWorkCountsWhileEachRegionKeepsLosingWorkers) {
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
  const double share = counted / (kRegions * kTokensS * (kEndS - 100));
  EXPECT_GT(share, 0.55);
  KnownBug([&] { EXPECT_GT(share, 0.9); });
}

constexpr double kCutAtS = 60;

// Returns how many versions come while the hubs restart by turns. With a stride of 1, that is the
// order of the cluster file.
std::uint64_t RestartAfterACut(PacedRun& run, double cut_s, std::uint32_t restarts,
                               std::uint32_t stride = 1) {
  for (RegionId region = 0; region < 5; ++region) run.SetLink(region, 0.6);
  run.RunUntil(kCutAtS);
  for (RegionId region = 0; region < 5; ++region) run.CutOff(region, cut_s);
  const std::uint64_t before = run.ledger().tip().versions;
  for (std::uint32_t turn = 1; turn <= restarts; ++turn) {
    run.RunUntil(kCutAtS + cut_s + turn * kEveryS);
    run.Restart(turn * stride % 5, 0.5);
  }
  return run.ledger().tip().versions - before;
}

std::uint64_t VersionsAfterACut(double cut_s, std::uint32_t restarts = 9,
                                std::uint32_t stride = 1) {
  PacedRun run(5);
  return RestartAfterACut(run, cut_s, restarts, stride);
}

TEST(Churn, VersionsStartAgainAfterAnOutageIfNotEveryRestartIsOfTheLeader) {
  EXPECT_GE(VersionsAfterACut(90, /*restarts=*/14, /*stride=*/4), 4);
}

TEST(Churn, VersionsGoOnWhileHubsRestartInTheOrderOfTheClusterFile) {
  EXPECT_GE(VersionsAfterACut(0), 6);
}

TEST(Churn, VersionsStartAgainAfterAnOutage) { EXPECT_GE(VersionsAfterACut(90), 4); }

// A version takes 4 s and an election 2 s, so one would fit between any two restarts.
TEST(Churn, KnownBugNoTwoRestartsInARowPassWithoutAVersion) {
  constexpr std::uint32_t kRestarts = 20;
  PacedRun run(5);
  RestartAfterACut(run, 0, kRestarts);
  const double longest_s = run.PeriodsIn(kCutAtS, kCutAtS + kRestarts * kEveryS).longest_s;
  KnownBug([&] { EXPECT_LT(longest_s, 2 * kEveryS); });
}

TEST(Churn, KnownBugTheWorkOfAnOutageCountsThoughHubsThenRestart) {
  constexpr double kCutS = 90;
  const auto share_that_counts = [](std::uint32_t restarts) {
    constexpr double kEndS = kCutAtS + kCutS + 60;
    PacedRun run(5);
    RestartAfterACut(run, kCutS, restarts);
    run.RunUntil(kEndS);
    double counted = 0;
    for (RegionId region = 0; region < 5; ++region) counted += run.Counted(region, kCutAtS, kEndS);
    return counted / (5 * kTokensS * (kEndS - kCutAtS));
  };
  ASSERT_GT(share_that_counts(0), 0.6);
  const double share = share_that_counts(5);
  KnownBug([&] { EXPECT_GT(share, 0.6); });
}

}  // namespace
}  // namespace headwater::sim
