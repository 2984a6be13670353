#include "global/stripe/echo.h"

#include <gtest/gtest.h>

#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

constexpr std::size_t kValues = 1 << 16;

// For one of eight regions, whose work is `times` in a step that also has the others' noise.
Following FollowingAt(float times, float hold = 0.5F, double alignment = 0.1, float size = 1) {
  std::vector<float> work = Gaussian(kValues, 1);
  std::vector<float> step = Gaussian(kValues, 2);
  Scale(size, work);
  AddScaled(work, times, step);
  return FollowingOf(step, {work, 0.125F, alignment}, hold);
}

TEST(Echo, ARegionIsBoldWhileWorkIsMostlyNoise) {
  EXPECT_FLOAT_EQ(FollowingAt(0.18F).echo, 0.5F);
  EXPECT_FLOAT_EQ(FollowingAt(0.18F).hold, 0.3F);
  EXPECT_FLOAT_EQ(FollowingAt(0.18F, 0.9F).hold, 0.8F);
}

TEST(Echo, ARegionFollowsTheRuleIfRegionsSwingOrUndoOrItHasNoWork) {
  for (const Following& following :
       {FollowingAt(1), FollowingAt(0), FollowingAt(0.18F, 0.5F, -0.01),
        FollowingAt(0.18F, 0.5F, 0.1, 0)}) {
    EXPECT_EQ(following.echo, 0);
    EXPECT_EQ(following.hold, 0.5F);
  }
  EXPECT_EQ(FollowingAt(0.18F, 0).echo, 0) << "A user's own rule has no hold.";
}

}  // namespace
}  // namespace headwater
