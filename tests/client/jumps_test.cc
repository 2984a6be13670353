#include "client/site/jumps.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace headwater {
namespace {

// A loop that has nearly converged, and is then moved from outside.
class ConvergedLoop : public testing::Test {
 protected:
  void SetUp() override {
    for (int step = 0; step < 20; ++step) ASSERT_EQ(*Step(1e-4F), "");
  }
  void Move(float by) {
    std::ranges::for_each(weights_, [by](float& value) { value += by; });
  }
  Result<std::string> Step(float by) {
    Move(by);
    return jumps_.AfterStep();
  }

  std::vector<float> weights_ = std::vector<float>(256, 1);
  Jumps jumps_{{{.spec = {.name = "w", .shape = {256}}, .data = weights_.data(), .count = 256}},
               false};
};

TEST_F(ConvergedLoop, TakingBackAMergeIsWork) {
  Move(0.1F);
  jumps_.AfterMerge();
  EXPECT_EQ(*Step(-0.1F), "");
}

TEST_F(ConvergedLoop, GoingBackMuchFurtherThanAMergeIsALoad) {
  for (int merge = 0; merge < 10; ++merge) {
    Move(0.01F);
    jumps_.AfterMerge();
    ASSERT_EQ(*Step(1e-4F), "");
  }
  EXPECT_NE(*Step(-0.1F), "");
}

TEST_F(ConvergedLoop, ASpikeAndTheWayBackAreWork) {
  for (int spike = 0; spike < 5; ++spike) {
    EXPECT_EQ(*Step(0.3F), "");
    for (int step = 0; step < 100; ++step) EXPECT_EQ(*Step(1e-4F), "");
    EXPECT_EQ(*Step(-0.3F), "");
  }
}

TEST_F(ConvergedLoop, AJumpIsUndoneOnlyOnce) {
  Move(0.1F);
  jumps_.AfterReset();
  EXPECT_NE(*Step(-0.1F), "");
  for (int again = 0; again < 5; ++again) {
    Move(0.1F);
    jumps_.AfterReset();
    EXPECT_EQ(*Step(-0.1F), "");
  }
}

TEST_F(ConvergedLoop, ASolverMayDoItAllInTheFirstStepOfANewRun) {
  jumps_ = {{{.spec = {.name = "w", .shape = {256}}, .data = weights_.data(), .count = 256}}, true};
  EXPECT_EQ(*Step(1), "");
  EXPECT_EQ(*Step(1e-4F), "");
  EXPECT_NE(*Step(1e-4F), "");
  Move(-1);
  jumps_.AfterReset();
  EXPECT_FALSE(jumps_.CheckAtEnd().ok());
  for (const float size : {1.0F, 1e-4F, 1e-4F, 1e-4F}) EXPECT_EQ(*Step(size), "");
  EXPECT_FALSE(jumps_.in_doubt());
}

}  // namespace
}  // namespace headwater
