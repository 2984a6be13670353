// What a region trains from while its hub catches up after a cut, in virtual time.
#include <gtest/gtest.h>

#include <atomic>
#include <numeric>

#include "global/head/long_work.h"
#include "pace/paced_run.h"

namespace headwater::sim {
namespace {

constexpr RegionId kCut = 4;

// Every round of a marking region adds as much to the sum of its model.
double SumOfModel(PacedRun& run, RegionId region) {
  std::atomic<double> sum = 0;
  run.EditModel(
      region, [&](std::span<float> model) { sum += std::reduce(model.begin(), model.end(), 0.0); });
  return sum;
}

// As if its sites had got as far by themselves.
void RaiseModel(PacedRun& run, RegionId region, double sum) {
  const double lacks =
      (sum - SumOfModel(run, region)) / static_cast<double>(run.ledger().layout()->values());
  run.EditModel(region, [&](std::span<float> model) {
    for (float& value : model) value += static_cast<float>(lacks);
  });
}

class Rejoining : public testing::TestWithParam<double> {};

TEST_P(Rejoining, ARegionThatGotAsFarAsTheOthersNeitherFallsBackNorDoublesThat) {
  constexpr double kCutAtS = 15;
  const double healed_s = kCutAtS + GetParam();
  PacedRun run(5);
  run.RunUntil(kCutAtS);
  run.CutOff(kCut, GetParam());
  run.RunUntil(healed_s);
  const double reached = SumOfModel(run, 0);
  RaiseModel(run, kCut, reached);
  double least = 1;
  double most = 1;
  for (int tenths = 0; tenths < 600; ++tenths) {
    run.RunUntil(healed_s + tenths / 10.0);
    least = std::min(least, SumOfModel(run, kCut) / reached);
    most = std::max(most, SumOfModel(run, kCut) / SumOfModel(run, 0));
  }
  EXPECT_GT(least, 0.7);  // A sketch is coarse.
  EXPECT_LT(most, 1.15);
  EXPECT_GT(SumOfModel(run, kCut), 1.1 * reached);
}

INSTANTIATE_TEST_SUITE_P(CutsOfSeconds, Rejoining, testing::Values(25, 50, 100));

// Its work is too young for a discount, so a guess would have it on top of the others' progress.
TEST(ShortCut, KnownBugLeavesARegionOnItsOwnModelUntilAVersionHoldsItsWork) {
  PacedRun run(5);
  run.RunUntil(15);
  run.CutOff(kCut, 12);
  run.RunUntil(27);
  RaiseModel(run, kCut, 100 * SumOfModel(run, 0));
  const double reached = SumOfModel(run, kCut);
  const auto is_applied = [&](double at_s) {
    return std::ranges::any_of(run.AppliedIn(kCut, 27, at_s),
                               [](const auto& delta) { return delta.tokens > 0; });
  };
  double at_s = 27;
  for (; at_s < 60 && !is_applied(at_s); run.RunUntil(at_s += 0.1)) {
    ASSERT_GE(SumOfModel(run, kCut), reached) << at_s;
  }
  run.RunUntil(at_s + 60);
  EXPECT_LT(SumOfModel(run, kCut), 1.1 * SumOfModel(run, 0));
}

TEST(LateRegion, DoesNotFallBackToAVersionFromBeforeTheEndOfAnOutage) {
  PacedRun run(5);
  run.RunUntil(15);
  for (RegionId region = 0; region < kCut; ++region) run.CutOff(region, 100);
  run.CutOff(kCut, 140);
  run.RunUntil(155);
  ASSERT_GT(run.ledger().last_outage().version, 0);
  const double reached = SumOfModel(run, 0);
  RaiseModel(run, kCut, reached);
  double least = 1;
  for (int tenths = 0; tenths < 600; ++tenths) {
    run.RunUntil(155 + tenths / 10.0);
    least = std::min(least, SumOfModel(run, kCut) / reached);
  }
  EXPECT_GT(least, 0.7);
  EXPECT_GT(SumOfModel(run, kCut), 1.1 * reached);
}

TEST(LongWork, IsAsOldAsRebasedUpdatesOnlyIfTheyAreMostOfIt) {
  EXPECT_EQ(BaseOfMost({.base = 50, .steps = 100, .counted_steps = 45, .rebased = {{30, 21}}}), 30);
  EXPECT_EQ(BaseOfMost({.base = 50, .steps = 100, .counted_steps = 99, .rebased = {{30, 21}}}), 50);
}

// A restarted hub doesn't know that its region's deltas usually have far more than the run's steps.
TEST(FastRegion, EndsNoOutageWhenItComesBackAlone) {
  PacedRun run(5);
  run.SetStep(kCut, 0.05);
  double at_s = 30;
  run.RunUntil(at_s);
  run.Restart(kCut, 0);
  do {
    run.RunUntil(at_s += 0.01);
  } while (!run.region(kCut).OpenBase() && at_s < 60);
  run.CutOff(kCut, 45);
  run.RunUntil(at_s + 110);
  EXPECT_EQ(run.ledger().last_outage().version, 0);
  EXPECT_FALSE(run.AppliedIn(kCut, at_s + 45, at_s + 110).empty());
}

}  // namespace
}  // namespace headwater::sim
