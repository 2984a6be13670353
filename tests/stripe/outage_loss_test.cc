// The loss of the versions around an outage, for regions that fit one noisy quadratic.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>
#include <vector>

#include "global/leader/update_rule.h"
#include "global/stripe/global_model.h"
#include "main/known_bug.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

constexpr std::size_t kValues = std::size_t{1} << 16U;
constexpr std::array kShares{0.5F, 0.25F, 0.25F};
constexpr int kVersionSteps = 100;

// The loss is the mean square of G. Each version's work starts from the prediction.
class Quadratic {
 public:
  Quadratic(float rate, float start) : rate_(rate), weights_(kValues, start) {}

  double Version() { return Apply(OuterRuleFor({}, kShares, kVersionSteps, run_), kVersionSteps); }
  double Outage(int versions) {
    std::array<proto::DeltaHeader, 1> deltas;
    deltas[0].set_length(static_cast<float>(versions));
    return Apply(OutageRule(last_, deltas), versions * kVersionSteps);
  }

 private:
  double Apply(const proto::OuterRule& wanted, int steps) {
    // So many steps of SGD keep this much of an error, and add this much noise.
    const auto kept = static_cast<float>(std::pow(1 - rate_, steps));
    const float noise = std::sqrt(rate_ / (2 - rate_) * (1 - kept * kept));
    std::vector<float> step(kValues);
    for (std::size_t at = 0; at < kValues; ++at) {
      const float error = weights_[at] + last_.look_ahead() * momentum_[at];
      for (const float share : kShares) step[at] += share * ((kept - 1) * error + noise * Noise());
    }
    proto::OuterRule rule = RuleAfter({}, last_, wanted);
    SetArithmetic(++version_, last_, rule);
    ApplyStep(step, rule, momentum_, weights_);
    last_ = rule;
    run_.steps += steps;
    return SumOfSquares(weights_) / kValues;
  }
  float Noise() { return static_cast<float>(dice_()) * 0x1p-32F * 3.46F - 1.73F; }

  float rate_;
  std::vector<float> weights_;
  std::vector<float> momentum_ = std::vector<float>(kValues);
  proto::OuterRule last_;
  // Sites at their noise floor take back what M holds.
  RunSoFar run_ = [] {
    RunSoFar run;
    run.drift.set_alignment(-0.1F);
    return run;
  }();
  std::uint64_t version_ = 0;
  std::mt19937 dice_{1};
};

// The largest loss of the next versions, over that of the last one before an outage of this length.
double RiseAfter(Quadratic job, int outage) {
  double before = 0;
  for (int version = 0; version < 20; ++version) before = job.Version();
  double most = outage > 0 ? job.Outage(outage) : 0;
  for (int version = 0; version < 8; ++version) most = std::max(most, job.Version());
  return most / before;
}

TEST(OutageLoss, DoesNotRiseWhileItIsFalling) { EXPECT_LT(RiseAfter({0.001F, 10}, 8), 1); }

TEST(OutageLoss, KnownBugNorAtItsNoiseFloor) {
  EXPECT_LT(RiseAfter({0.02F, 1}, 0), 1.05);
  KnownBug([] { EXPECT_LT(RiseAfter({0.02F, 1}, 8), 1.05); });
}

}  // namespace
}  // namespace headwater
