// The properties of the default rule that docs/concepts.md states, and its open limits.
#include <gtest/gtest.h>

#include <cmath>
#include <functional>

#include "global/leader/beat.h"
#include "main/known_bug.h"
#include "numeric/kernels.h"
#include "study/update_rule.h"

namespace headwater::lab {
namespace {

// A region's change of one value, in a round that ends at `now`.
using Change = std::function<float(std::size_t region, int now, std::size_t at, float value)>;

// The closing version of a run in rounds of one step, from zeros.
Floats Export(const RuleSettings& settings, std::size_t regions, int steps, const Change& change) {
  const Floats zeros(kBlockValues, 0.0F);
  UpdateRule rule(settings, zeros, std::vector(regions, 1 / static_cast<float>(regions)), 1);
  std::vector changes(regions, zeros);
  for (int now = 1; now <= steps; ++now) {
    for (std::size_t region = 0; region < regions; ++region) {
      for (std::size_t at = 0; at < kBlockValues; ++at) {
        changes[region][at] = change(region, now, at, rule.regional(region)[at]);
      }
    }
    rule.CloseRound(now, changes);
  }
  rule.Close();
  return rule.acknowledged();
}

float HeldOfTheLastSteps(int steps) {
  const auto change = [steps](std::size_t, int now, std::size_t at, float) {
    return at > 0 ? 1.0F : now > steps - 20 ? 0.05F : 0;
  };
  return Export({.bits = 32}, 1, steps, change)[0];
}

TEST(Limits, TheExportOfAShortRunHoldsItsLastSteps) { EXPECT_GT(HeldOfTheLastSteps(150), 0.9); }

TEST(Limits, TheExportOfALongRunHoldsItsLastSteps) {
  EXPECT_NEAR(HeldOfTheLastSteps(1300), 1, 0.001);
}

// With no noise. One site alone leaves under 1e-5.
float ErrorLeftInABowl(const RuleSettings& settings) {
  const auto bottom = [](std::size_t at) { return std::sin(static_cast<float>(at)); };
  const auto change = [&](std::size_t, int, std::size_t at, float value) {
    return 0.05F * (bottom(at) - value);
  };
  const Floats weights = Export(settings, 4, 1500, change);
  float most = 0;
  for (std::size_t at = 0; at < kBlockValues; ++at) {
    most = std::max(most, std::abs(weights[at] - bottom(at)));
  }
  return most;
}

TEST(Limits, ShortVersionsReachTheBottomOfABowl) { EXPECT_LT(ErrorLeftInABowl({}), 0.005); }

TEST(Limits, AFewLongVersionsOnIdleLinksReachTheBottomOfABowl) {
  EXPECT_LT(ErrorLeftInABowl({.bits = 8, .version_steps = 200, .delay_steps = 3}), 0.005);
}

TEST(Limits, KnownBugLongVersionsReachTheBottomOfABowl) {
  const float left = ErrorLeftInABowl({.version_steps = 200, .delay_steps = 202.7});
  KnownBug([&] { EXPECT_LT(left, 0.005); });
}

RuleSettings UsersRule(double rate, double momentum, double bits, double steps) {
  RuleSettings settings{.bits = bits, .version_steps = steps, .delay_steps = steps + 2.7};
  settings.hub.outer_rate = rate;
  settings.hub.outer_momentum = momentum;
  return settings;
}

TEST(Limits, TheCodecsNoiseFadesUnderPlainAveraging) {
  for (const auto& [bits, steps] : {std::pair(1.2, 24.0), {1.2, 48.0}, {0.9, 24.0}}) {
    EXPECT_LT(ErrorLeftInABowl(UsersRule(1, 0, bits, steps)), 0.005) << bits << " " << steps;
  }
}

// The link carries 1.2 bits in these steps, and the leader chooses the bits.
TEST(Limits, TheCodecsNoiseFadesUnderAUsersMomentum) {
  for (const double steps : {8, 16, 24}) {
    EXPECT_LT(ErrorLeftInABowl(UsersRule(0.7, 0.9, kFewestBits, steps)), 0.005) << steps;
  }
}

TEST(Limits, KnownBugTheCodecsNoiseFadesUnderAUsersMomentumAndFewFixedBits) {
  RuleSettings settings = UsersRule(0.7, 0.9, kFewestBits, 24);
  settings.hub.wan_bits = kFewestBits;
  const float left = ErrorLeftInABowl(settings);
  KnownBug([&] { EXPECT_LT(left, 0.005); });
}

// The export's error over its move, after random steps that no gradient corrects.
double NoiseLeft(double version_steps) {
  const auto change = [](std::size_t, int now, std::size_t at, float) {
    return static_cast<float>(std::sin(static_cast<double>(at + 1) * now * now));
  };
  const auto steps = static_cast<int>(40 * version_steps);
  const Floats exact = Export({.bits = 32, .version_steps = version_steps}, 1, steps, change);
  Floats error = Export({.version_steps = version_steps}, 1, steps, change);
  AddScaled(exact, -1, error);
  return std::sqrt(SumOfSquares(error) / SumOfSquares(exact));
}

TEST(Limits, KnownBugLongVersionsTakeTheirNoiseBack) {
  EXPECT_LT(NoiseLeft(4), 0.25);
  KnownBug([] { EXPECT_LT(NoiseLeft(48), 0.25); });
}

// Data-parallel Adam moves both as far.
TEST(Limits, KnownBugAValueThatOneRegionTrainsMovesLikeOneThatAllTrain) {
  const auto change = [](std::size_t region, int, std::size_t at, float) {
    return at > 0 || region == 0 ? 1.0F : 0;
  };
  const Floats weights = Export({.bits = 32}, 4, 400, change);
  EXPECT_NEAR(weights[0] / weights[1], 0.25, 0.01);
  KnownBug([&] { EXPECT_GT(weights[0], 0.5 * weights[1]); });
}

// One region's data pulls to 0. The other's pulls to 1, in three times as many steps.
float SayOfTheFasterRegion(double version_steps) {
  const auto change = [](std::size_t region, int now, std::size_t, float value) {
    return region == 1 ? 0.01F * (1 - value) : now % 3 == 0 ? -0.01F * value : 0;
  };
  return Export({.bits = 32, .version_steps = version_steps, .delay_steps = version_steps}, 2,
                10'000, change)[0];
}

// Its tokens would give it 0.75.
TEST(Limits, KnownBugAFasterRegionHasItsSayInLongVersions) {
  const float say = SayOfTheFasterRegion(48);
  EXPECT_GT(say, 0.675);
  KnownBug([&] { EXPECT_NEAR(say, 0.75, 0.01); });
}

}  // namespace
}  // namespace headwater::lab
