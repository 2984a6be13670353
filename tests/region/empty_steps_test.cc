// What a site's pace, base and steps are when some of its steps have no tokens.
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

class EmptySteps : public testing::Test {
 protected:
  void SetUp() override {
    hub_.Begin(0);
    ASSERT_TRUE(site_.Join().ok());
  }

  // Steps with no tokens until the hub has folded the site's work.
  ClosedDelta HandIn() {
    EXPECT_TRUE(Eventually([&] { return site_.Step(0, 0), !site_.record().receipts.empty(); }));
    std::vector<float> delta;
    return hub_.Seal(delta);
  }

  TestHub hub_;
  TestSite site_{hub_, "site"};
};

TEST_F(EmptySteps, AFirstUpdateHasThePaceOfItsOnlyStep) {
  std::this_thread::sleep_for(100ms);
  site_.Step(1e-3);
  EXPECT_GE(HandIn().stride.step_s, 0.099);
}

TEST_F(EmptySteps, TheyAreNeitherTimedNorCounted) {
  for (int step = 0; step < 3; ++step) {
    std::this_thread::sleep_for(50ms);
    site_.Step(1e-3, 10, {});
    site_.Step(0, 0, {});
  }
  const ClosedDelta closed = HandIn();
  EXPECT_GE(closed.stride.step_s, 0.049);
  EXPECT_DOUBLE_EQ(closed.steps, 3);
}

TEST_F(EmptySteps, WorkAfterThemIsAsFreshAsTheModelThatTheyMerged) {
  hub_.Adopt(100, 1);
  ASSERT_TRUE(Eventually([&] { return site_.Step(0, 0), site_.HasMerged(1); }));
  site_.Step(1e-3);
  EXPECT_EQ(HandIn().base, 100);
  EXPECT_EQ(site_.record().receipts.at(0).share, 1);
}

TEST_F(EmptySteps, ASiteThatOnlyFollowsLetsItsRegionRestUntilItTrains) {
  hub_.Adopt(1, 1);
  ASSERT_TRUE(Eventually([&] { return site_.Step(0, 0), site_.HasMerged(1); }));
  EXPECT_TRUE(Eventually([&] { return site_.Step(0, 0), hub_->view().at_rest; }));
  site_.Step(1e-3);
  HandIn();
  EXPECT_TRUE(Eventually([&] { return site_.Step(), !hub_->view().at_rest; }));
}

}  // namespace
}  // namespace headwater::regional
