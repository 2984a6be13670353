// What a region trains from while its hub catches up after a cut, in virtual time.
#include <gtest/gtest.h>

#include <atomic>
#include <numeric>

#include "global/head/long_work.h"
#include "main/known_bug.h"
#include "pace/paced_run.h"
#include "sim/marking_region.h"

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

TEST(Shifts, AHeadThatMayHaveBeenReplacedServesAgainOnlyOnceALeaderConfirmsIt) {
  for (const bool spares : {false, true}) {
    PacedRun run(5, spares, /*stripes=*/2);
    run.RunUntil(15);
    run.CutOff(kCut, 20);
    run.RunUntil(20);
    ASSERT_TRUE(run.head(kCut).serving());
    run.RestartWorker(kCut, 1, 2);
    run.RunUntil(34);
    EXPECT_EQ(run.head(kCut).serving(), !spares);
    EXPECT_TRUE(run.region(kCut).adopted());
    run.RunUntil(45);
    EXPECT_TRUE(run.head(kCut).serving());
  }
}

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
  double least = reached;
  for (; at_s < 60 && !is_applied(at_s); run.RunUntil(at_s += 0.1))
    least = std::min(least, SumOfModel(run, kCut));
  run.RunUntil(at_s + 60);
  EXPECT_LT(SumOfModel(run, kCut), 1.1 * SumOfModel(run, 0));
  KnownBug([&] { EXPECT_GE(least, reached); });
}

// A hub is down for some versions, and a site then gives it a model that no version is like.
class RestartedHub : public testing::Test {
 protected:
  // That site had been away for `missed` versions when the hub failed.
  void Resume(std::uint64_t missed) {
    run_.RunUntil(at_s_);
    shown_ = Adopted().value();
    run_.Restart(kCut, 30);
    run_.After(30, [=, this] {
      dynamic_cast<MarkingRegion&>(run_.region(kCut)).Resume(shown_ - missed, 200);
      RaiseModel(run_, kCut, 100 * SumOfModel(run_, 0));
      given_sum_ = SumOfModel(run_, kCut);
    });
    run_.RunUntil(at_s_ += 30.1);
  }
  std::optional<std::uint64_t> Adopted() { return run_.region(kCut).adopted(); }
  bool Advance() {
    run_.RunUntil(at_s_ += 0.1);
    return at_s_ < 200;
  }

  PacedRun run_{5};
  double at_s_ = 60;
  std::uint64_t shown_ = 0;
  double given_sum_ = 0;
};

TEST_F(RestartedHub, PutsItsSitesOnItsOwnVersion) {
  Resume(0);
  while (!Adopted()) ASSERT_TRUE(Advance());
  EXPECT_LT(SumOfModel(run_, kCut), 0.1 * given_sum_);
}

TEST_F(RestartedHub, KnownBugLetsItsSitesKeepTheirProgress) {
  Resume(0);
  while (!Adopted()) ASSERT_TRUE(Advance());
  KnownBug([&] { EXPECT_GT(SumOfModel(run_, kCut), 0.5 * given_sum_); });
}

TEST_F(RestartedHub, GivesNoOlderModelOfASiteTheNumberOfItsOwnVersion) {
  Resume(6);
  while (!Adopted()) ASSERT_TRUE(Advance());
  EXPECT_LT(SumOfModel(run_, kCut), 1.1 * SumOfModel(run_, 0));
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

// The least share of its progress so far that the region's sites keep in the next 20 s.
double LeastKeptFrom(PacedRun& run, double from_s) {
  double most = 0;
  double least = 1;
  for (int tenths = 0; tenths < 200; ++tenths) {
    run.RunUntil(from_s + tenths / 10.0);
    most = std::max(most, SumOfModel(run, kCut));
    least = std::min(least, SumOfModel(run, kCut) / most);
  }
  return least;
}

// All regions make the same progress by themselves, and one misses the heal between two outages.
// Returns the least share of its progress so far that its sites then keep.
double LeastAfterMissingAHeal(double healed_s) {
  constexpr double kCutS = 15;
  const double back_at_s = 8 + 2 * kCutS + healed_s;
  PacedRun run(5);
  for (RegionId region = 0; region <= kCut; ++region) {
    run.SetLink(region, 6);
    run.SetStep(region, 0.1);
  }
  for (const double at_s : {8.0, 8 + kCutS + healed_s}) {
    run.RunUntil(at_s);
    for (RegionId region = 0; region < kCut; ++region) run.CutOff(region, kCutS);
    run.CutOff(kCut, back_at_s - at_s);
  }
  return LeastKeptFrom(run, back_at_s);
}

TEST(LateRegion, DoesNotFallBackIfTheHealThatItMissedMadeAVersion) {
  EXPECT_GT(LeastAfterMissingAHeal(12), 0.9);
}

// Its one delta is averaged with the first halves of the others' work.
TEST(LateRegion, KeepsMostOfItsProgressIfThatHealWasTooShortForOne) {
  for (const double healed_s : {5, 4, 6}) ASSERT_GT(LeastAfterMissingAHeal(healed_s), 0.6);
}

TEST(LateRegion, KnownBugDoesNotFallBackIfThatHealWasTooShortForAVersion) {
  double least = 1;
  for (const double healed_s : {3, 4, 5, 6, 7})
    least = std::min(least, LeastAfterMissingAHeal(healed_s));
  KnownBug([&] { EXPECT_GT(least, 0.9); });
}

// All links stall, and fail again just as the region has sealed its work of that time.
TEST(LongWork, ASealedDeltaHidesNoOutageFromThePrediction) {
  constexpr double kStallS = 10;
  constexpr double kCutS = 100;
  PacedRun run(5);
  for (RegionId region = 0; region <= kCut; ++region) run.SetStep(region, 0.2);
  double at_s = 16;
  run.RunUntil(at_s);
  for (RegionId region = 0; region <= kCut; ++region) run.CutOff(region, kStallS);
  run.RunUntil(at_s += kStallS);
  for (double steps = 0; run.region(kCut).view().open_steps >= steps && at_s < 60;) {
    steps = run.region(kCut).view().open_steps;
    run.RunUntil(at_s += 0.01);
  }
  for (RegionId region = 0; region <= kCut; ++region) run.CutOff(region, kCutS);
  const double least = LeastKeptFrom(run, at_s + kCutS);
  ASSERT_FALSE(run.AppliedIn(kCut, at_s + kCutS, at_s + 2 * kCutS).empty());
  EXPECT_GT(least, 0.99);
}

TEST(LateRegion, KnownBugItsWorkCountsHoweverManyVersionsItMissed) {
  PacedRun run(5);
  run.RunUntil(15);
  run.CutOff(kCut, 200);
  run.RunUntil(300);
  ASSERT_FALSE(run.AppliedIn(kCut, 215, 300).empty());
  const auto tokens = [&](RegionId region) {
    double sum = 0;
    for (const auto& delta : run.AppliedIn(region, 0, 300))
      sum += static_cast<double>(delta.tokens);
    return sum;
  };
  KnownBug([&] { EXPECT_GT(tokens(kCut), 0.8 * tokens(0)); });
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
  } while (!run.region(kCut).view().open_base && at_s < 60);
  run.CutOff(kCut, 45);
  run.RunUntil(at_s + 110);
  EXPECT_EQ(run.ledger().last_outage().version, 0);
  EXPECT_FALSE(run.AppliedIn(kCut, at_s + 45, at_s + 110).empty());
}

}  // namespace
}  // namespace headwater::sim
