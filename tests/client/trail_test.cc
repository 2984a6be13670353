#include "client/site/trail.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace headwater {
namespace {

class TrailTest : public testing::Test {
 protected:
  TrailTest() {
    for (float& value : weights_) value = draw_(random_);
    Join(/*run_is_new=*/true);
  }

  void Join(bool run_is_new) {
    trail_.emplace(std::vector<Tensor>{{{"w", {weights_.size()}}, weights_.data(), 0, 4096}},
                   run_is_new);
  }

  // Returns how many were taken for loads.
  int Walk(int steps, float size = 0.01F) {
    int loads = 0;
    for (int step = 0; step < steps; ++step) {
      for (float& value : weights_) value += size * draw_(random_);
      loads += trail_->Look() ? 1 : 0;
    }
    return loads;
  }

  void Load(const std::vector<float>& saved) { std::ranges::copy(saved, weights_.begin()); }

  std::mt19937 random_{1};
  std::normal_distribution<float> draw_;
  std::vector<float> weights_ = std::vector<float>(4096);
  std::optional<Trail> trail_;
};

TEST_F(TrailTest, FindsALoadOfAnyAge) {
  for (const int age : {50, 300, 2000, 10'000}) {
    const std::vector<float> saved = weights_;
    EXPECT_EQ(Walk(age), 0);
    const std::vector<float> own = weights_;
    Load(saved);
    EXPECT_EQ(Walk(1), 1) << age;
    Load(own);
    trail_->AfterReset();
  }
}

TEST_F(TrailTest, AJumpThatComesAgainAtOnceIsTraining) {
  const std::vector<float> saved = weights_;
  Walk(100);
  const std::vector<float> own = weights_;
  for (const int loads : {1, 0}) {
    Load(own);
    trail_->AfterReset();
    Load(saved);
    EXPECT_EQ(Walk(1), loads);
  }
}

TEST_F(TrailTest, ASpikeAndTheWayBackAreTraining) {
  Walk(100);
  const std::vector<float> before = weights_;
  EXPECT_EQ(Walk(1, 1) + Walk(200), 0);
  Load(before);
  EXPECT_EQ(Walk(1), 0);
}

TEST_F(TrailTest, ASolverMayTakeEachMergeBack) {
  Walk(100, 1e-6F);
  const std::vector<float> solution = weights_;
  for (int round = 0; round < 30; ++round) {
    for (float& value : weights_) value += draw_(random_);
    trail_->AfterMerge();
    Load(solution);
    EXPECT_EQ(Walk(1, 1e-6F), 0);
  }
}

TEST_F(TrailTest, AFirstChangeIsALoadOnlyFarAboveTheNextFewAndInARunThatHasVersions) {
  const auto loads = [this](bool run_is_new, float first) {
    Join(run_is_new);
    const int at_first = Walk(1, first);
    return at_first + Walk(20);
  };
  EXPECT_EQ(loads(false, 0.2F), 1);
  EXPECT_EQ(loads(false, 0.04F), 0);
  EXPECT_EQ(loads(true, 0.2F), 0);
  Join(/*run_is_new=*/false);
  for (const float size : {0.01F, 1e-4F, 1e-4F, 0.01F}) EXPECT_EQ(Walk(1, size), 0);
}

TEST_F(TrailTest, ValuesWithoutGradientShowTheDecay) {
  for (const float decay : {1e-6F, 3e-5F, 0.01F}) {
    for (std::size_t at = 0; at < weights_.size(); ++at) {
      weights_[at] -= decay * weights_[at] + (at % 4 == 0 ? 0 : 0.01F * draw_(random_));
    }
    EXPECT_FALSE(trail_->Look());
    EXPECT_THAT(trail_->TakeDecay(), testing::ElementsAre(testing::FloatNear(decay, 1e-7F)));
  }
}

TEST_F(TrailTest, NoGradientOfAnySizeLooksLikeDecay) {
  for (const float size : {1e-7F, 1e-6F, 1e-5F, 1e-4F, 1e-3F, 1e-2F}) {
    Walk(1000, size);
    EXPECT_THAT(trail_->TakeDecay(), testing::IsEmpty()) << size;
  }
  std::ranges::fill(weights_, 1.0F);
  trail_->AfterReset();
  std::ranges::fill(weights_, 0.999F);
  EXPECT_FALSE(trail_->Look());
  EXPECT_THAT(trail_->TakeDecay(), testing::IsEmpty());
}

}  // namespace
}  // namespace headwater
