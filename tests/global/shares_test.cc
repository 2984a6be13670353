#include "global/leader/shares.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "global/leader/appraisal.h"
#include "global/leader/update_rule.h"

namespace headwater {
namespace {

using testing::ElementsAre;

class SharesTest : public testing::Test {
 protected:
  [[nodiscard]] proto::DeltaHeader Header(RegionId region, std::uint64_t tokens, float steps,
                                          float step_s = 1, float drift = 1) const {
    proto::DeltaHeader header;
    header.mutable_id()->set_region(region);
    header.set_base(parent_ - 2);
    header.set_tokens(tokens);
    header.set_steps(steps);
    header.set_step_seconds(step_s);
    header.set_drift(drift);
    return header;
  }

  static double DiscountOf(const proto::DeltaHeader& delta, VersionNumber parent) {
    return Appraiser(Ledger(), {}, 4).Of(delta, parent).discount;
  }

  std::vector<float> Cut(std::vector<proto::DeltaHeader> deltas) {
    deltas_ = std::move(deltas);
    now_ += std::chrono::seconds(4);
    std::vector<double> discounts;
    for (const proto::DeltaHeader& delta : deltas_) discounts.push_back(DiscountOf(delta, parent_));
    ++parent_;
    return sharer_.Deal(
        deltas_, discounts, [](RegionId) { return true; }, now_);
  }

  Sharer sharer_{[](RegionId) { return true; }};
  std::vector<proto::DeltaHeader> deltas_;
  std::uint64_t parent_ = 100;
  Instant now_;
};

TEST_F(SharesTest, FollowTheTokensOfAStepHoweverLongTheDeltaIs) {
  EXPECT_THAT(Cut({Header(0, 400, 4), Header(1, 2400, 8)}), ElementsAre(0.25F, 0.75F));
}

TEST_F(SharesTest, ARegionThatIsInEveryOtherVersionHasItsShareOfTheSay) {
  Cut({Header(0, 400, 4), Header(1, 800, 2, 4)});
  const std::vector<float> alone = Cut({Header(0, 400, 4)});
  const std::vector<float> both = Cut({Header(0, 400, 4), Header(1, 800, 2, 4)});
  EXPECT_FLOAT_EQ(4 * alone[0] + 4 * both[0], 2 * both[1]);
}

TEST_F(SharesTest, EachRegionFollowsThePredictionOverAsManyOfItsOwnSteps) {
  Cut({Header(0, 400, 4), Header(1, 400, 4, 1.1F)});
  EXPECT_FALSE(sharer_.PaceOf(0) || sharer_.PaceOf(1));
  Cut({Header(0, 400, 4), Header(1, 400, 1, 4)});
  proto::OuterRule rule;
  rule.set_hold(0.8F);
  const auto pull = [&](RegionId region) {
    return 1 - RuleAtPace(rule, sharer_.PaceOf(region).value()).hold();
  };
  EXPECT_NEAR(pull(0), 4 * pull(1), 1e-6);
  rule.set_hold(0.5F);
  EXPECT_EQ(pull(0), 0.5F);
}

TEST_F(SharesTest, TheRunCountsNoMoreStepsThanRegionsThatPauseInTurnUnlessTheirSitesLeft) {
  for (const bool have_sites : {true, false}) {
    sharer_ = Sharer([&](RegionId) { return have_sites; });
    double steps = 0;
    for (int version = 0; version < 100; ++version) {
      std::vector deltas{Header(0, 400, 4), Header(1, 400, 4)};
      if (version >= 25 && version < 75) deltas.erase(deltas.begin() + version / 50);
      const std::vector<float> shares = Cut(deltas);
      sharer_.CountSteps(deltas_, shares);
      steps += NewStepsIn(deltas_, shares);
    }
    EXPECT_NEAR(steps, have_sites ? 300 : 400, 10);
  }
}

TEST_F(SharesTest, AnUpdateThatIsOlderThanItsRegionExpectedGetsTheRestOfItsDiscount) {
  proto::DeltaHeader delta = Header(0, 400, 4);
  proto::DeltaHeader::Rebased& rebased = *delta.add_rebased();
  rebased.set_trained_from(parent_ - 7);
  rebased.set_age(5);
  EXPECT_EQ(DiscountOf(delta, parent_ - 2), 1);
  EXPECT_FLOAT_EQ(5.0F / 6 * Cut({delta})[0], 5.0F / 8);
}

TEST_F(SharesTest, ADeltaOlderThanSKeepsItsDiscountEvenAlone) {
  proto::DeltaHeader old = Header(0, 400, 4);
  old.set_base(parent_ - 9);
  EXPECT_THAT(Cut({old}), ElementsAre(0.5F));
  EXPECT_EQ(deltas_[0].cutback().ShortDebugString(), "discount: 0.5");
  old.set_base(parent_ - 4);
  EXPECT_THAT(Cut({old}), ElementsAre(1.0F));
  EXPECT_EQ(deltas_[0].cutback().ShortDebugString(), "");
}

}  // namespace
}  // namespace headwater
