// What versions make of a step, under the rules that a leader gives and a stripe reads back.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "global/leader/update_rule.h"
#include "global/stripe/global_model.h"
#include "global/stripe/step_book.h"

namespace headwater {
namespace {

using testing::Each;

proto::OuterRule RuleOf(float rate, float momentum) {
  proto::OuterRule rule;
  rule.set_rate(rate);
  rule.set_momentum(momentum);
  return rule;
}

// As a stripe has it for a version that is made now.
proto::OuterRule Made(std::uint64_t version, proto::OuterRule rule,
                      const proto::OuterRule& last = RuleOf(1, 0.5F)) {
  SetArithmetic(version, last, rule);
  proto::StripeOrders orders;
  *orders.add_steps()->mutable_rule() = rule;
  StepBook book(0, 1);
  book.Take(orders);
  return book.Rule(0);
}

TEST(OuterStep, AClosingStepIsNotPaidOutAgainWhenTheRunGoesOn) {
  Floats weights(kBlockValues, 1);
  Floats momentum(kBlockValues, 4);
  proto::OuterRule last = RuleOf(0.1F, 0.9F);
  last.set_look_ahead(0.5F);
  ApplyStep(Floats(kBlockValues, 8), Made(1, ClosingRule(last)), momentum, weights);
  ASSERT_THAT(weights, Each(1 + 0.5F * 4 + 8));
  for (std::uint64_t version = 2; version < 50; ++version) {
    ApplyStep(Floats(kBlockValues), Made(version, last), momentum, weights);
  }
  EXPECT_THAT(weights, Each(1 + 0.5F * 4 + 8));
}

TEST(OuterStep, NorIsAClosingStepOfFormat2AfterAnUpgrade) {
  Floats weights(kBlockValues, 1);
  Floats momentum(kBlockValues);
  proto::OuterRule last = RuleOf(1, 0);
  ApplyStep(Floats(kBlockValues, 8), last, momentum, weights);
  for (std::uint64_t version = 2; version < 50; ++version) {
    last = Made(version, RuleOf(0.5F, 0.5F), last);
    ApplyStep(Floats(kBlockValues, version == 2 ? 4 : 0), last, momentum, weights);
  }
  EXPECT_THAT(weights, Each(testing::FloatNear(1 + 8 + 4, 1e-4F)));
}

TEST(OuterStep, ChangesOfAFewFloatsArriveThoughMomentumPaysThemOutInHundredths) {
  constexpr std::size_t kValues = 2048;
  for (const float first : {1.25F, -1.25F, 1.0F, -4096.0F}) {
    for (const float units : {1.0F, -3.0F, 25.0F, 1000.0F}) {
      const float change = units * first * 0x1p-23F;
      Floats weights(kValues, first);
      Floats momentum(kValues);
      // Each value gets its change in another version.
      for (std::uint64_t version = 0; version < kValues + 1500; ++version) {
        Floats step(kValues);
        if (version < kValues) step[version] = change;
        ApplyStep(step, Made(version, RuleOf(0.01F, 0.99F)), momentum, weights);
      }
      double kept = 0;
      for (const float weight : weights) kept += (weight - first) / change / kValues;
      EXPECT_NEAR(kept, 1, 0.03) << units << " units of " << first;
    }
  }
}

TEST(OuterStep, AValueWithNoStepAndNoMomentumKeepsItsBits) {
  const Floats before{0, 1, -1, 1e-42F, 3e38F};
  Floats weights = before;
  Floats momentum(before.size());
  for (std::uint64_t version = 0; version < 1000; ++version) {
    ApplyStep(Floats(before.size()), Made(version, RuleOf(0.1F, 0.9F)), momentum, weights);
  }
  EXPECT_EQ(weights, before);
}

TEST(OuterStep, StoredVersionsOfFormat2RoundToNearestAndKeepTheirMomentum) {
  Floats weights{1.25F, 1.25F};
  Floats momentum(2);
  ApplyStep(Floats{0x1.fp-25F, 2}, RuleOf(1, 0), momentum, weights);
  EXPECT_EQ(weights, (Floats{1.25F, 3.25F}));
  EXPECT_EQ(momentum, (Floats{0x1.fp-25F, 2}));
}

}  // namespace
}  // namespace headwater
