// How an outage of all links ends, in virtual time.
#include <gtest/gtest.h>

#include "pace/paced_run.h"
#include "work/cutback.h"

namespace headwater::sim {
namespace {

// Of the version with the most steps, after all links were cut. With `quick_links`, a version takes
// only a few ticks.
float GainAfterAnOutage(double cut_s, double step_s = 1, bool quick_links = false) {
  const double cut_at_s = std::max(5.0, 80 * step_s);
  PacedRun run(5);
  for (RegionId region = 0; region < 5; ++region) {
    run.SetStep(region, step_s);
    if (!quick_links) continue;
    run.SetLink(region, 1 / step_s);
    for (RegionId to = 0; to < 5; ++to) run.SetDelay(region, to, FromSeconds(0.1 * step_s));
  }
  run.RunUntil(cut_at_s);
  std::uint64_t seen = run.ledger().size();
  for (RegionId region = 0; region < 5; ++region) run.CutOff(region, cut_s);
  float most_steps = 0;
  float gain = 0;
  const double due_steps = 0.5 * cut_s / step_s;
  for (int waited_s = 0; most_steps < due_steps && waited_s < 60; ++waited_s) {
    run.RunUntil(cut_at_s + cut_s + std::max(5.0, 30 * step_s) + waited_s);
    while (seen < run.ledger().size()) {
      const proto::Manifest manifest = run.ledger().at(++seen);
      float steps = 0;
      for (const proto::Judgement& judgement : manifest.judgements()) {
        steps += judgement.share() * judgement.steps();
      }
      if (steps <= most_steps) continue;
      most_steps = steps;
      gain = manifest.rule().rate() / (1 - manifest.rule().momentum());
    }
  }
  EXPECT_GE(most_steps, due_steps) << "no version holds the outage's work";
  return gain;
}

TEST(Outage, ALongOneEndsWithNoGain) { EXPECT_NEAR(GainAfterAnOutage(70), 1, 0.1); }

TEST(Outage, OneOfManyQuickStepsEndsWithNoGainHoweverFewSecondsItTook) {
  EXPECT_NEAR(GainAfterAnOutage(1.5, 0.015, /*quick_links=*/true), 1, 0.1);
}

class TwoOutages : public testing::TestWithParam<double> {};

TEST_P(TwoOutages, AFewSecondsApartGiveNoMomentumToTheWorkOfEither) {
  constexpr double kCutS = 15;
  constexpr double kStepS = 0.1;
  PacedRun run(5);
  for (RegionId region = 0; region < 5; ++region) {
    run.SetLink(region, 6);
    run.SetStep(region, kStepS);
  }
  double at_s = 8;
  for (const double healed_s : {GetParam(), 20.0}) {
    run.RunUntil(at_s);
    for (RegionId region = 0; region < 5; ++region) run.CutOff(region, kCutS);
    at_s += kCutS + healed_s;
  }
  run.RunUntil(at_s);
  ASSERT_GT(run.ledger().last_outage().version, 0);
  for (std::uint64_t index = 1; index <= run.ledger().size(); ++index) {
    const proto::Manifest manifest = run.ledger().at(index);
    if (manifest.rule().momentum() == 0) continue;
    for (const proto::Judgement& judgement : manifest.judgements()) {
      const double counted = judgement.steps() * FromProto(judgement.cutback()).discount;
      EXPECT_LT(counted, 0.8 * kCutS / kStepS) << manifest.version();
    }
  }
}

INSTANTIATE_TEST_SUITE_P(HealsOfSeconds, TwoOutages, testing::Values(2, 3, 5));

// At the main job's pace, these 60 steps are those of six versions.
TEST(Outage, OneOfSixVersionsEndsWithNoGain) { EXPECT_NEAR(GainAfterAnOutage(24, 0.4), 1, 0.1); }

class OutageOfAFewLongVersions : public testing::TestWithParam<double> {};

// A cut of 10 s has 50 steps, which are those of three versions.
TEST_P(OutageOfAFewLongVersions, EndsWithNoGain) {
  EXPECT_NEAR(GainAfterAnOutage(GetParam(), 0.2), 1, 0.1);
}

INSTANTIATE_TEST_SUITE_P(CutsOfSeconds, OutageOfAFewLongVersions,
                         testing::Values(9.5, 10, 10.5, 11, 12));

TEST(Outage, OneOfFourLongVersionsEndsWithNoGain) { EXPECT_EQ(GainAfterAnOutage(13, 0.2), 1); }

// The momentum remembers as many, so ordinary versions of that length have this gain too.
TEST(Outage, OneOfUnder45StepsEndsWithTheUsualGain) { EXPECT_GT(GainAfterAnOutage(30), 2); }

}  // namespace
}  // namespace headwater::sim
