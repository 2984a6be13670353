#include "work/weigher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "work/lateness.h"

namespace headwater {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

struct Trainer {
  int ticks_a_step = 1;
  double batch = 1000;
  double noise = 0;

  int steps = 0;    // Not handed in yet.
  double pull = 0;  // Its steps, times their weights and how far each follows the gradient.
  double tokens = 0;
  double least_cap = 1;
};

// Rounds of two ticks. Returns the largest sum of a round's weights.
double Train(std::vector<Trainer>& trainers, int ticks = 2000) {
  Weigher weigher;
  double most = 0;
  const auto all = [](const std::string&) { return true; };
  for (int tick = 1; tick <= ticks; ++tick) {
    std::vector<Contribution> work;
    for (Trainer& one : trainers) {
      if (tick % one.ticks_a_step == 0) ++one.steps;
      if (tick % 2 != 0 || one.steps == 0) continue;
      work.push_back({std::to_string(&one - trainers.data()),
                      {one.batch, 1.0 * one.ticks_a_step, one.batch, one.noise},
                      1.0 * std::exchange(one.steps, 0)});
    }
    if (work.empty()) continue;
    const Instant now = Instant() + std::chrono::seconds(tick);
    const std::vector<Weight> weights = weigher.Enter(work, all, now);
    const double scale = weigher.Close(all, now).value().scale();
    double total = 0;
    for (std::size_t at = 0; at < work.size(); ++at) {
      Trainer& one = trainers[std::stoul(work[at].member)];
      const double weight = scale * weights[at].claim * weights[at].cap;
      one.pull += weight * work[at].steps * std::pow(one.batch, one.noise / 2);
      one.tokens += work[at].steps * one.batch;
      one.least_cap = std::min(one.least_cap, weights[at].cap);
      total += weight;
    }
    most = std::max(most, total);
  }
  return most;
}

double ShareOf(const std::vector<Trainer>& all, double Trainer::*field) {
  double sum = 0;
  for (const Trainer& one : all) sum += one.*field;
  return all.back().*field / sum;
}

TEST(Say, IsTheShareOfTheTokensForStepsUpToFourTimesApart) {
  for (const double noise : {0.0, 1.0}) {
    for (const int ticks : {1, 2, 3, 4}) {
      for (const double batch : {250, 1000, 4000, 16000}) {
        for (const std::size_t quick : {1, 5}) {
          std::vector<Trainer> all(quick, {.noise = noise});
          all.push_back({ticks, batch, noise});
          EXPECT_LE(Train(all), 1.6001);
          EXPECT_NEAR(ShareOf(all, &Trainer::pull), ShareOf(all, &Trainer::tokens), 0.005)
              << noise << " " << ticks << " " << batch << " " << quick;
          EXPECT_EQ(all.back().least_cap, 1);
        }
      }
    }
  }
}

TEST(Say, MembersOfOnePaceGetAWeightedMean) {
  std::vector<Trainer> all{{.batch = 1000}, {.batch = 3000}};
  EXPECT_DOUBLE_EQ(Train(all, 100), 1);
  EXPECT_DOUBLE_EQ(all[0].pull, 25);
}

TEST(Say, AVerySlowMemberIsCappedAndHoldsNobodyBack) {
  std::vector<Trainer> large{{}, {25, 25'000}};
  EXPECT_LE(Train(large), 1.6001);
  EXPECT_LT(large[1].least_cap, 0.25);

  std::vector<Trainer> small{{}, {25, 1000}};
  Train(small);
  EXPECT_GT(small[0].pull, 0.85 * 2000);
  EXPECT_GT(small[1].least_cap, 0.7);
}

TEST(Say, LeavesNoRoomForAMemberThatHasStoppedOrLeft) {
  for (const bool left : {false, true}) {
    Weigher weigher;
    const auto expected = [left](const std::string&) { return !left; };
    std::vector<double> scales;
    for (int round = 0; round < 5; ++round) {
      const Instant now = Instant() + std::chrono::seconds(round);
      std::vector<Contribution> work{{"stays"}, {"stops"}};
      work.resize(round == 0 ? 2 : 1);
      weigher.Enter(work, expected, now);
      scales.push_back(weigher.Close(expected, now).value().scale());
    }
    EXPECT_EQ(scales,
              (left ? std::vector{0.5, 1.0, 1.0, 1.0, 1.0} : std::vector{0.5, 0.5, 0.5, 1.0, 1.0}));
  }
}

TEST(Lateness, WorkOlderThanSIsDiscountedAndThenRefused) {
  EXPECT_THAT((std::vector{Discount(0, 4), Discount(4, 4), Discount(9, 4), Discount(19, 4)}),
              ElementsAre(1, 1, DoubleNear(0.5, 1e-9), DoubleNear(0.25, 1e-9)));
  EXPECT_FALSE(TooOld(1, 40, 4));
  EXPECT_TRUE(TooOld(1, 41, 4));
}

TEST(Weigher, WeighsOtherUnitsByTheirStepsAndForgetsOneThatHasGone) {
  Weigher weigher;
  const Contribution steps{"steps", {1, 1, 1}, 1, Unit::kSteps};
  const Contribution tokens{"tokens", {512, 1, 512}, 1, Unit::kTokens};
  const auto both = [](const std::string&) { return true; };
  const double first = weigher.Enter({&steps, 1}, both, {}).at(0).claim;
  EXPECT_EQ(weigher.Enter({&tokens, 1}, both, {}).at(0).claim, first);
  EXPECT_DOUBLE_EQ(weigher.Close(both, {}).value().scale() * first, 0.5);

  const auto one = [](const std::string& name) { return name == "tokens"; };
  double batch = 0;
  for (int round = 0; round < 2; ++round) {
    const double claim = weigher.Enter({&tokens, 1}, one, {}).at(0).claim;
    const Say say = weigher.Close(one, {}).value();
    EXPECT_DOUBLE_EQ(say.scale() * claim, 1);
    batch = say.together().batch;
  }
  EXPECT_NEAR(batch, 512, 1e-6);
}

}  // namespace
}  // namespace headwater
