#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "model/adamw.h"
#include "model/network.h"
#include "model/validation.h"

namespace headwater::lab {
namespace {

class ModelTest : public testing::Test {
 protected:
  Architecture architecture_ = *Architecture::Sized(200'000);
  Corpus corpus_ = *Corpus::Open();
  Floats weights_ = architecture_.InitialWeights(1);
  Network network_{architecture_};
  Random random_{2};
};

TEST(ArchitectureTest, HasTheAskedSizeWithinFivePercent) {
  for (std::uint64_t values = Architecture::kMinValues; values < Architecture::kMaxValues;
       values += values / 50) {
    const Architecture architecture = *Architecture::Sized(values);
    EXPECT_NEAR(static_cast<double>(architecture.values()) / static_cast<double>(values), 1, 0.05);
    for (const Matrix& matrix : architecture.matrices()) EXPECT_GT(matrix.values(), 0) << values;
  }
  EXPECT_FALSE(Architecture::Sized(Architecture::kMinValues - 1).ok());
  EXPECT_FALSE(Architecture::Sized(Architecture::kMaxValues + 1).ok());
}

TEST_F(ModelTest, EachMatrixsGradientMatchesFiniteDifferences) {
  const Batch batch = corpus_.TrainingBatch({}, random_);
  std::vector<float> gradient(weights_.size(), NAN);
  network_.Forward(weights_, batch);
  network_.Backward(weights_, [&](std::size_t first, const float* tile) {
    std::copy_n(tile, kTileValues, &gradient[first]);
  });

  // Along a random half of the gradient's own values, where the slope stands clear of rounding.
  for (const Matrix& matrix : architecture_.matrices()) {
    std::vector<float> direction(weights_.size());
    double slope = 0;
    for (std::size_t at = matrix.first; at < matrix.first + matrix.values(); ++at) {
      direction[at] = random_.Below(2) == 0 ? gradient[at] : 0;
      slope += direction[at] * gradient[at];
    }
    const auto loss_at = [&](float distance) {
      Floats moved = weights_;
      for (std::size_t at = 0; at < moved.size(); ++at) moved[at] += distance * direction[at];
      return network_.Forward(moved, batch);
    };
    const auto distance = static_cast<float>(2e-3 / slope);
    EXPECT_NEAR((loss_at(distance) - loss_at(-distance)) / (2 * distance) / slope, 1, 0.01)
        << matrix.name;
  }
}

TEST_F(ModelTest, UpdatingDuringTheBackwardPassChangesNoGradient) {
  const Batch batch = corpus_.TrainingBatch({}, random_);
  std::vector<float> expected(weights_.size());
  network_.Forward(weights_, batch);
  network_.Backward(weights_, [&](std::size_t first, const float* tile) {
    std::copy_n(tile, kTileValues, &expected[first]);
  });
  network_.Backward(weights_, [&](std::size_t first, const float* tile) {
    EXPECT_TRUE(std::equal(tile, tile + kTileValues, &expected[first]));
    std::fill_n(&weights_[first], kTileValues, NAN);
  });
}

TEST_F(ModelTest, TrainingLowersTheValidationLoss) {
  EXPECT_GT(ValidationLoss(architecture_, corpus_, weights_, 2), 4.5);
  AdamW optimizer(weights_.size(), Random(3));
  const Schedule schedule{PeakRate(architecture_)};
  for (int step = 0; step < 400; ++step) {
    network_.Forward(weights_, corpus_.TrainingBatch({}, random_));
    network_.Backward(weights_, optimizer.Step(schedule.RateAt(step), weights_));
  }
  const double loss = ValidationLoss(architecture_, corpus_, weights_, 2);
  EXPECT_LT(loss, 3.1);
  EXPECT_EQ(loss, ValidationLoss(architecture_, corpus_, weights_, 1));
}

TEST_F(ModelTest, TrainingNeverSeesAValidationByte) {
  std::set<const char*> held_out;
  for (const Batch& batch : corpus_.ValidationBatches()) {
    for (const std::string_view example : batch) held_out.insert(&example.back());
  }
  for (int draw = 0; draw < 2000; ++draw) {
    for (const std::string_view example : corpus_.TrainingBatch({2, 3, 0.5}, random_)) {
      const auto next = held_out.lower_bound(example.data());
      ASSERT_TRUE(next == held_out.end() || *next > &example.back());
    }
  }
}

TEST_F(ModelTest, FullSkewKeepsRegionsApart) {
  std::vector<const char*> first;
  std::vector<const char*> second;
  for (int draw = 0; draw < 100; ++draw) {
    for (const auto text : corpus_.TrainingBatch({0, 8, 1}, random_)) first.push_back(text.data());
    for (const auto text : corpus_.TrainingBatch({2, 8, 1}, random_)) second.push_back(text.data());
  }
  EXPECT_LT(std::ranges::max(first), std::ranges::min(second));
}

// The gradient's size jumps tenfold midway, which moments rounded to nearest would not follow.
TEST(AdamWTest, FollowsAReferenceInDoubles) {
  constexpr double kRate = 1e-3;
  AdamW optimizer(kTileValues, Random(1));
  Random random(2);
  std::vector<float> weights(kTileValues, 1);
  std::vector<double> expected(kTileValues, 1);
  std::vector<double> first(kTileValues);
  std::vector<double> second(kTileValues);
  for (int step = 1; step <= 1000; ++step) {
    std::vector<float> gradient(kTileValues);
    for (std::size_t at = 0; at < kTileValues; ++at) {
      gradient[at] = (step < 300 ? 1.0F : 0.1F) * (random.Normal() + 0.5F);
      first[at] = 0.9 * first[at] + 0.1 * gradient[at];
      second[at] = 0.99 * second[at] + 0.01 * gradient[at] * gradient[at];
      const double direction = first[at] / (1 - std::pow(0.9, step)) /
                               std::sqrt(second[at] / (1 - std::pow(0.99, step)));
      expected[at] -= kRate * (direction + 0.1 * expected[at]);
    }
    optimizer.Step(kRate, weights)(0, gradient.data());
  }
  // Each weight travels about 0.4. Random rounding may scatter that a little, but not shift it.
  double shift = 0;
  for (std::size_t at = 0; at < kTileValues; ++at) {
    ASSERT_NEAR(weights[at], expected[at], 0.012);
    shift += (weights[at] - expected[at]) / kTileValues;
  }
  EXPECT_NEAR(shift, 0, 0.002);
}

TEST(ScheduleTest, WarmsUpThenHoldsOrDecays) {
  EXPECT_LT(Schedule{1}.RateAt(0), 0.05);
  EXPECT_EQ(Schedule{1}.RateAt(100'000), 1);
  EXPECT_EQ((Schedule{1, 1000}.RateAt(750)), 0.25);
  EXPECT_EQ((Schedule{1, 1000}.RateAt(2000)), 0);
}

}  // namespace
}  // namespace headwater::lab
