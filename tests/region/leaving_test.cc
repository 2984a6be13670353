// Leave answers for a site's last step.
#include <sys/wait.h>

#include <cmath>

#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

class Leaving : public testing::Test {
 protected:
  void SetUp() override {
    hub_.Begin(0);
    ASSERT_TRUE(site_.Join().ok());
  }

  void JudgeAll() {
    ASSERT_TRUE(Eventually([&] { return hub_->view().open_base.has_value(); }));
    hub_.Judge(hub_.Seal(delta_), true);
  }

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
  auto leaving = std::async(std::launch::async, [&] { return site_.site->Leave(60s); });
  JudgeAll();
  EXPECT_TRUE(leaving.get().ok());
  EXPECT_EQ(delta_[0], 2);
  EXPECT_TRUE(site_.site->Leave(60s).ok() && site_.site->Leave(0s).ok());
}

TEST(LeavingRanks, RepeatTheWritesThatARestartedHubLostOnceItKnows) {
  TestHub hub;
  hub.Begin(0);
  TestSite low(hub, "site", 0, 0, 2);
  TestSite high(hub, "site", 0, 1, 2);
  low.StartJoin();
  ASSERT_TRUE(high.Join().ok() && low.FinishJoin().ok());
  const auto write = [&](std::size_t index) {
    ASSERT_TRUE(Eventually([&] { return low.site->Plan().seal && high.site->Plan().seal; }));
    for (TestSite* rank : {&low, &high}) rank->values.back()[index] = 5;
    StepTogether(low, high);
    ASSERT_TRUE(Eventually([&] { return hub->view().open_base.has_value(); }));
  };
  std::vector<float> delta;
  const auto take_writes = [&] {
    hub.Seal(delta);
    const std::span<float> writes = hub.layout->tensor(2).Of(delta);
    return std::vector{writes[0], writes[1], writes[35], writes[36]};
  };
  write(0);
  hub.Restart();
  ASSERT_TRUE(Eventually([&] { return !low.site->Plan().seal && !high.site->Plan().seal; }));
  hub.Adopt(0, 0);
  write(1);
  auto lows = std::async(std::launch::async, [&] { return low.site->Leave(0s); });
  auto highs = std::async(std::launch::async, [&] { return high.site->Leave(0s); });
  EXPECT_THAT(take_writes(), testing::ElementsAre(0, 5, 0, 5));
  hub->Grant(2);
  ASSERT_TRUE(lows.get().ok() && highs.get().ok());
  EXPECT_THAT(take_writes(), testing::ElementsAre(5, 0, 5, 0));
}

TEST_F(Leaving, AgainConfirmsNoWorkThatWasNeverSent) {
  hub_.Stop();
  site_.Step(1, 10, {});
  for (const auto within : {10ms, 60'000ms, 0ms}) EXPECT_FALSE(site_.site->Leave(within).ok());
}

TEST_F(Leaving, AgainDoesNotTakeAReceiptForAVersion) {
  site_.Step(1, 10, {});
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  EXPECT_FALSE(site_.site->Leave(60s).ok());
  EXPECT_TRUE(site_.site->Leave(0s).ok());
}

TEST_F(Leaving, SendsNoLoadThatFollowedTheLastStepOrCameBeforeOne) {
  site_.Step(1, 10, {.merge = true});
  site_.values[0][0] = 7;
  site_.site->BeforeUpdate();
  site_.Step(1, 10, {.merge = true});
  site_.values[0][0] = 7;
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  JudgeAll();
  EXPECT_EQ(delta_[0], 2);
}

TEST_F(Leaving, SendsNoLoadThatFollowedAnEmptyPlanInALoopThatMarksItsSteps) {
  for (int step = 0; step < 2; ++step) {
    site_.site->BeforeUpdate();
    site_.Step(1, 10, {});
    site_.values[0][0] = 7;
  }
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  JudgeAll();
  EXPECT_EQ(delta_[0], 2);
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
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  JudgeAll();
  EXPECT_EQ(delta_[0], 1);
}

TEST_F(Leaving, ReadsAMirrorThatWasStaleAtTheLastStep) {
  site_.site->BeforeUpdate();
  site_.Step(0, 10, {});
  site_.values[0][0] = 1;
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  JudgeAll();
  EXPECT_EQ(delta_[0], 1);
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
  EXPECT_TRUE(site_.site->Leave(0s).ok());
}

TEST_F(Leaving, HandsANewHubTheUpdateThatWasSealedForTheOldOne) {
  ASSERT_TRUE(Eventually([&] { return site_.site->Plan().seal; }));
  hub_.Stop();
  site_.Step(1, 10, {.seal = true});
  site_.Step(2, 10, {});
  ASSERT_TRUE(Eventually([&] { return site_.record().updates.size() == 1; }));
  hub_.Restart();
  hub_.Begin(0);
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  JudgeAll();
  EXPECT_EQ(delta_[0], 3);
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

// The site's last step is sealed, and its delta too, before it leaves. With `overlap` the library
// reads the loop's own memory, and otherwise a copy of the last step.
class LeavingARounding : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    hub_.Begin(0);
    site_.options.overlap = GetParam();
    ASSERT_TRUE(site_.Join().ok());
    ASSERT_TRUE(Eventually([&] { return site_.site->Plan().seal; }));
    for (std::size_t at = 0; at < work_.size(); ++at) {
      site_.values[0][at] = work_[at] = std::sin(static_cast<float>(at));
    }
    site_.Step(0, 10, {.seal = true});
    site_.site->BeforeUpdate();
    ASSERT_TRUE(Eventually([&] { return hub_->view().open_base.has_value(); }));
    hub_.Judge(hub_.Seal(delta_), true);
  }

  // The largest that the deltas lack of these values.
  [[nodiscard]] float Missing(std::size_t first, std::size_t end) const {
    float most = 0;
    for (std::size_t at = first; at < end; ++at) {
      most = std::max(most, std::abs(work_[at] - delta_[at] - (rest_.empty() ? 0 : rest_[at])));
    }
    return most;
  }

  TestHub hub_{5, 20s, 2};
  TestSite site_{hub_, "site"};
  std::vector<float> work_ = std::vector<float>(site_.values[0].size());
  std::vector<float> delta_;
  std::vector<float> rest_;
};

INSTANTIATE_TEST_SUITE_P(Overlap, LeavingARounding, testing::Bool());

TEST_P(LeavingARounding, HandsItInWithNoStepsAndWaitsForItsVerdict) {
  EXPECT_GT(Missing(0, work_.size()), 0.03);
  auto leaving = std::async(std::launch::async, [&] { return site_.site->Leave(1h); });
  ASSERT_TRUE(Eventually([&] { return hub_->view().has_rounding; }));
  EXPECT_FALSE(hub_->view().open_base);
  const ClosedDelta closed = hub_.Seal(rest_);
  EXPECT_EQ(leaving.wait_for(0s), std::future_status::timeout);
  hub_.Judge(closed, true);
  EXPECT_TRUE(leaving.get().ok());
  EXPECT_LT(Missing(0, work_.size()), 0.002);
  EXPECT_EQ(closed.tokens, 0);
  EXPECT_EQ(site_.record().receipts.size(), 1);
  EXPECT_EQ(site_.record().updates.size(), 1);
}

TEST_P(LeavingARounding, SendsNothingThatWasWrittenAfterTheLastStep) {
  site_.values[0][0] = 0.5;
  site_.values[0][kBlockValues] = NAN;
  site_.values[2][0] = 1e-3;
  EXPECT_TRUE(site_.site->Leave(0s).ok());
  hub_.Seal(rest_);
  const std::ptrdiff_t unsent = GetParam() ? 2 * kBlockValues : 0;
  EXPECT_EQ(std::count(rest_.begin(), rest_.begin() + unsent, 0), unsent);
  EXPECT_TRUE(std::isfinite(rest_[kBlockValues]));
  EXPECT_LT(Missing(unsent, work_.size() - kBlockValues), 0.002);
  EXPECT_EQ(rest_[hub_.layout->tensor(2).first], 0);
}

}  // namespace
}  // namespace headwater::regional
