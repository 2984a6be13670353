// Leave answers for a site's last step.
#include <sys/wait.h>

#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

void ExpectRefused(const Status& status, const std::string& cure) {
  ASSERT_FALSE(status.ok());
  EXPECT_THAT(status.error().message, HasSubstr(cure));
}

class Leaving : public testing::Test {
 protected:
  void SetUp() override {
    hub_.Begin(0);
    ASSERT_TRUE(site_.Join().ok());
  }

  void LeaveWell() { LeaveAndApply(hub_, {&site_}, delta_); }

  TestHub hub_;
  TestSite site_{hub_, "site"};
  std::vector<float> delta_;
};

TEST_F(Leaving, FailsIfTheLastStepWasDropped) {
  site_.Step(1, 10, {.refused_update = 1});
  for (const auto within : {60s, 0s}) {
    const Status left = site_.site->Leave(within);
    ASSERT_FALSE(left.ok());
    EXPECT_EQ(left.error().code, ErrorCode::kRefused);
    EXPECT_THAT(left.error().message, HasSubstr("the last steps are in no version"));
  }
}

TEST_F(Leaving, SucceedsIfWorkFollowedTheDroppedSteps) {
  site_.Step(1, 10, {.refused_update = 1});
  site_.Step(2, 10, {});
  LeaveWell();
  EXPECT_EQ(delta_[0], 2);
  EXPECT_TRUE(site_.site->Leave(60s).ok() && site_.site->Leave(0s).ok());
}

TEST_F(Leaving, AgainConfirmsNoWorkThatWasNeverSent) {
  hub_.Stop();
  site_.Step(1, 10, {});
  for (const auto within : {10ms, 60'000ms, 0ms}) EXPECT_FALSE(site_.site->Leave(within).ok());
}

TEST_F(Leaving, WaitsPastTheReceiptAndFailsIfTheHubThenLosesTheWork) {
  site_.Step(1, 10, {});
  auto leaving = std::async(std::launch::async, [&] { return site_.site->Leave(); });
  ASSERT_TRUE(Eventually([&] { return !site_.record().receipts.empty(); }));
  hub_.Restart();
  auto books = std::make_shared<Books>();
  books->Open(2);
  hub_->SetRun({.books = books});
  hub_->Grant(2);
  hub_.Adopt(0, 0);
  const Status left = leaving.get();
  ASSERT_FALSE(left.ok());
  EXPECT_THAT(left.error().message, HasSubstr("its hub restarted"));
}

TEST_F(Leaving, FailsIfTheLedgerRefusesTheWork) {
  site_.Step(1, 10, {});
  auto leaving = std::async(std::launch::async, [&] { return site_.site->Leave(); });
  ASSERT_TRUE(Eventually([&] { return hub_->view().awaited != 0; }));
  hub_.Judge(hub_.Seal(delta_), false);
  const Status left = leaving.get();
  ASSERT_FALSE(left.ok());
  EXPECT_EQ(left.error().code, ErrorCode::kRefused);
}

TEST_F(Leaving, SendsNoLoadThatFollowedTheLastStep) {
  site_.Step(1, 10, {.merge = true});
  site_.Step(1, 10, {});
  site_.values[0][0] = 7;
  LeaveWell();
  EXPECT_EQ(delta_[0], 2);
}

TEST_F(Leaving, SendsNoChangeThatCameBetweenTwoSteps) {
  site_.Step(1, 10, {});
  site_.values[0][0] = 7;
  site_.site->BeforeUpdate();
  EXPECT_TRUE(site_.Holds(1));
  ExpectRefused(site_.site->Step(10), "between before_update and step");
  LeaveWell();
  EXPECT_EQ(delta_[0], 1);
}

TEST_F(Leaving, SendsNoStepThatWasNotBegun) {
  site_.Step(1, 10, {});
  site_.values[0][0] = 7;
  ExpectRefused(site_.site->Step(10), "Call BeforeUpdate()");
  LeaveWell();
  EXPECT_EQ(delta_[0], 1);
}

TEST_F(Leaving, SendsOnlyTheLastTryOfAStepAndNoneThatWasBegunTwice) {
  site_.site->BeforeUpdate();
  site_.values[0][0] = 7;
  ASSERT_TRUE(site_.site->BeginAgain().ok());
  site_.Step(1, 10, {});
  for (int optimizer = 0; optimizer < 2; ++optimizer) {
    site_.site->BeforeUpdate();
    site_.values[0][0] += 2;
  }
  EXPECT_FALSE(site_.site->Step(10).ok());
  LeaveWell();
  EXPECT_EQ(delta_[0], 1);
}

TEST_F(Leaving, SendsNoLoadThatFollowsALastStepWhichChangedNothing) {
  for (const float change : {1.0F, 0.0F}) site_.Step(change, 10, {});
  site_.values[0][0] = 7;
  LeaveWell();
  EXPECT_EQ(delta_[0], 1);
}

TEST_F(Leaving, WaitsForAStaleMirrorToBeRefreshed) {
  site_.site.reset();
  site_.options.memory = TensorMemory::kMirror;
  ASSERT_TRUE(site_.Join().ok());
  site_.Step(0, 10, {});
  ExpectRefused(site_.site->Leave(1s), "this site hasn't left");
  site_.Step(3, 0, {});
  LeaveWell();
  EXPECT_EQ(delta_[0], 3);
}

TEST_F(Leaving, IsLeftToTheParentByAForkedChildThatDestroysItsSite) {
  site_.Step(1, 10, {});
  const pid_t child = ::fork();
  if (child == 0) {
    ::alarm(60);
    site_.site.reset();
    ::_exit(0);
  }
  int status = -1;
  ::waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  LeaveWell();
}

TEST_F(Leaving, HandsANewHubTheUpdateThatWasSealedForTheOldOne) {
  ASSERT_TRUE(Eventually([&] { return site_.site->Plan().seal; }));
  hub_.Stop();
  site_.Step(1, 10, {.seal = true});
  site_.Step(2, 10, {});
  ASSERT_TRUE(Eventually([&] { return site_.record().updates.size() == 1; }));
  hub_.Restart();
  hub_.Begin(0);
  LeaveWell();
  EXPECT_EQ(delta_[0], 3);
}

TEST(Statements, AreAskedForAtTheFirstStepThatNeedsThem) {
  for (const bool overlap : {false, true}) {
    TestHub hub;
    hub.Begin(0);
    TestSite loop{hub, "site"};
    loop.options.overlap = overlap;
    loop.options.memory = TensorMemory::kUnstated;
    const auto site = Site::Join(loop.options);
    ASSERT_TRUE(site.ok());
    EXPECT_TRUE((*site)->Step(0).ok());
    ExpectRefused((*site)->Step(10), "Call BeforeUpdate()");
    (*site)->BeforeUpdate();
    ExpectRefused((*site)->Step(10), "ReportDecay({})");
    ASSERT_TRUE((*site)->ReportDecay({}).ok());
    ExpectRefused((*site)->Step(10, {}), ".memory = TensorMemory::kWeights");
    EXPECT_TRUE((*site)->Step(10).ok());
  }
}

TEST(BeginningAgain, IsRefusedWithOverlap) {
  TestHub hub;
  hub.Begin(0);
  TestSite site{hub, "site"};
  site.options.overlap = true;
  ASSERT_TRUE(site.Join().ok());
  const Status begun = site.site->BeginAgain();
  ASSERT_FALSE(begun.ok());
  EXPECT_THAT(begun.error().message, testing::HasSubstr("`overlap`"));
}

}  // namespace
}  // namespace headwater::regional
