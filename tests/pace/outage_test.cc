// How an outage of all links ends, in virtual time.
#include <gtest/gtest.h>

#include "pace/paced_run.h"

namespace headwater::sim {
namespace {

// Of the version with the most steps, after all links were cut. A step takes a second.
float GainAfterAnOutage(double cut_s) {
  constexpr double kCutAtS = 80;
  PacedRun run(5);
  for (RegionId region = 0; region < 5; ++region) run.SetStep(region, 1);
  run.RunUntil(kCutAtS);
  const std::uint64_t before = run.ledger().size();
  for (RegionId region = 0; region < 5; ++region) run.CutOff(region, cut_s);
  run.RunUntil(kCutAtS + cut_s + 30);
  float most_steps = 0;
  float gain = 0;
  for (std::uint64_t index = before + 1; index <= run.ledger().size(); ++index) {
    const proto::Manifest manifest = run.ledger().at(index);
    float steps = 0;
    for (const proto::Judgement& judgement : manifest.judgements()) {
      steps += judgement.share() * judgement.steps();
    }
    if (steps <= most_steps) continue;
    most_steps = steps;
    gain = manifest.rule().rate() / (1 - manifest.rule().momentum());
  }
  return gain;
}

TEST(Outage, ALongOneEndsWithNoGain) { EXPECT_NEAR(GainAfterAnOutage(70), 1, 0.1); }

TEST(Outage, KnownBugOneOfUnder45StepsEndsWithNoGain) {
  EXPECT_NEAR(GainAfterAnOutage(30), 1, 0.1);
}

}  // namespace
}  // namespace headwater::sim
