#include "region/head/screen.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

namespace headwater::regional {
namespace {

using testing::HasSubstr;

constexpr double kWeights = 0.02;
constexpr double kStep = 1e-3;
constexpr std::uint64_t kValues = 1 << 26;

// Its steps may each have kStep, and together have the root mean square `size`.
SiteUpdate UpdateOf(double size, std::uint64_t steps = 4) {
  static const auto kLayout =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {kValues}}}));
  return {.layout = kLayout,
          .steps = steps,
          .squares = {.parameters = size * size * kValues, .block = size * size * kRunValues},
          .allowance = {.steps = kStep * static_cast<double>(steps), .step = kStep}};
}

std::string Refusal(const SiteUpdate& update) { return ScreenUpdate(update, kWeights); }

TEST(Screen, PassesAnyUpdateThatItsStepsCanHaveMade) {
  for (const std::uint64_t steps : {1, 4, 4000}) {
    for (const double share : {0.0, 1e-9, 0.1, 1.0})
      EXPECT_EQ(Refusal(UpdateOf(share * kStep * static_cast<double>(steps), steps)), "");
  }
}

TEST(Screen, RefusesALargerOneWithItsFigures) {
  EXPECT_THAT(Refusal(UpdateOf(12 * kStep)),
              HasSubstr("it is 2 times what its 4 steps allow, at a root mean square of 0.003"));
}

TEST(Screen, RefusesOneValueThatAFlippedBitHasMadeLarge) {
  SiteUpdate update = UpdateOf(kStep);
  update.squares.parameters += 16 * 16;
  ASSERT_EQ(Refusal(update), "");
  update.squares.block += 16 * 16;
  EXPECT_THAT(Refusal(update), HasSubstr("a part of it is"));
}

TEST(Screen, CountsTheWeightDecayThatIsReportedBesideAnUpdate) {
  SiteUpdate update = UpdateOf(kStep);
  update.decay = {4 * kStep};
  EXPECT_EQ(Refusal(update), "");
  update.decay = {0.5};
  EXPECT_THAT(Refusal(update), HasSubstr("weight decay"));
}

TEST(Screen, ADeclaredEditHasItsOwnLengthAndNoMore) {
  SiteUpdate update = UpdateOf(kStep);
  update.squares.parameters += 1e4;
  update.squares.block += 1e4;
  update.allowance.edits = 100;
  EXPECT_EQ(Refusal(update), "");
  update.allowance.edits = 10;
  EXPECT_NE(Refusal(update), "");
}

TEST(Screen, ANarrowTypesRoundingPassesEvenAtARateOfZero) {
  SiteUpdate update = UpdateOf(kWeights / 512);
  update.allowance = {.steps = 0, .rounding = 0x1p-7};
  EXPECT_EQ(Refusal(update), "");
  update.allowance.rounding = 0x1p-23;
  EXPECT_NE(Refusal(update), "");
}

// 400 steps of noise at 20 times the size add up to as much as 400 sound ones that agree.
TEST(Screen, StepsThatAreTooLargeDoNotHideInALongUpdate) {
  SiteUpdate update = UpdateOf(400 * kStep, 400);
  update.step_size = kStep;
  EXPECT_EQ(Refusal(update), "");
  update.step_size = 20 * kStep;
  EXPECT_THAT(Refusal(update), HasSubstr("root mean square of 0.02 a step"));
}

TEST(Screen, RefusesWhatNoTrainingMakesEvenWithoutABound) {
  SiteUpdate update = UpdateOf(1e6);
  update.allowance = {};
  EXPECT_THAT(Refusal(update), HasSubstr("huge"));
  update = UpdateOf(0);
  update.squares.finite = false;
  EXPECT_THAT(Refusal(update), HasSubstr("not finite"));
}

}  // namespace
}  // namespace headwater::regional
