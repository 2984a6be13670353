#include "client/site/pace.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

TEST(Pace, OneOddStepHardlyMovesIt) {
  for (const double odd_s : {1e-5, 60.0}) {
    Pace pace;
    for (int step = 0; step < 20; ++step) pace.Add(0.2);
    EXPECT_NEAR(pace.Add(odd_s), 0.2, 0.011);
    for (int step = 0; step < 40; ++step) EXPECT_NEAR(pace.Add(0.2), 0.2, 0.011);
  }
}

TEST(Pace, IsNearTheMeanOfALoaderThatWorksInBursts) {
  Pace pace;
  for (int step = 0; step < 100; ++step) {
    const double step_s = pace.Add(step % 4 == 0 ? 0.8 : 1e-4);
    EXPECT_TRUE(step < 16 || (step_s > 0.15 && step_s < 0.25)) << step << ": " << step_s;
  }
}

TEST(Pace, ForgetsASlowStartAtOnceAndFollowsAChange) {
  Pace pace;
  EXPECT_EQ(pace.Add(30), 30);
  EXPECT_EQ(pace.Add(0.25), 0.25);
  for (int step = 0; step < 32; ++step) pace.Add(2);
  EXPECT_EQ(pace.Add(2), 2);
}

}  // namespace
}  // namespace headwater
