// A site's ranks act as one, whenever a hub or one of them restarts.
#include <cmath>

#include "net/relay.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

class Ranks : public testing::Test {
 protected:
  void SetUp() override {
    hub_.Begin(0);
    low_.options.hub.address = lows_way_.address();
    high_.options.hub.address = highs_way_.address();
    low_.StartJoin();
    ASSERT_TRUE(high_.Join().ok() && low_.FinishJoin().ok());
  }

  // Until both ranks would seal at their next step.
  void StepToASeal() {
    StepTogether(low_, high_, 0, 0);
    ASSERT_TRUE(Eventually([&] { return low_.site->Plan().seal && high_.site->Plan().seal; }));
  }

  void RestartHub() {
    const std::uint64_t old = low_.record().hub_nonce;
    hub_.Stop();
    highs_way_.Mute(false);
    hub_.Restart();
    hub_.Begin(0);
    ASSERT_TRUE(Eventually(
        [&] { return low_.record().hub_nonce != old && high_.record().hub_nonce != old; }));
  }

  // Leaves, and expects that the delta holds `sum` for both ranks.
  void ExpectHandedIn(float sum) {
    std::vector<float> delta;
    LeaveAndApply(hub_, {&low_, &high_}, delta);
    EXPECT_EQ(delta[0], sum);
    EXPECT_EQ(delta[299'999], sum);
  }

  // Applies the delta with the work of a rank that is leaving, and returns it.
  std::vector<float> Apply() {
    EXPECT_TRUE(Eventually([&] { return hub_->view().open_base.has_value(); }));
    std::vector<float> delta;
    hub_.Judge(hub_.Seal(delta), true);
    return delta;
  }

  void ExpectOneFate(Verdict verdict, const std::string& reason) {
    ASSERT_TRUE(Eventually([&] {
      StepTogether(low_, high_, 0, 0);
      return !low_.record().fates.empty() && !high_.record().fates.empty();
    }));
    for (const TestSite* rank : {&low_, &high_}) {
      const Fate fate = rank->record().fates.front();
      EXPECT_EQ(fate.verdict, verdict);
      EXPECT_THAT(fate.refusal, HasSubstr(reason));
    }
  }

  // Each rank's half of the model, without its hello and the rest.
  static constexpr std::size_t kPartBytes = 600'000;

  TestHub hub_;
  Relay lows_way_{hub_.address()};
  Relay highs_way_{hub_.address()};
  TestSite low_{hub_, "big", 0, 0, 2};
  TestSite high_{hub_, "big", 0, 1, 2};
};

class RanksWithAMirror : public Ranks {
 protected:
  RanksWithAMirror() { high_.options.memory = TensorMemory::kMirror; }
};

TEST_F(Ranks, GoOnIfTheHubRestartsBetweenTheirPlans) {
  StepToASeal();
  RestartHub();
  ASSERT_TRUE(Eventually([&] { return high_.site->Plan().seal; }));
  low_.Step(1, 10, {.seal = true});
  high_.Step(1, 10, {.seal = true});
  ASSERT_TRUE(
      Eventually([&] { return StepTogether(low_, high_), hub_->view().open_base.has_value(); }));
  ExpectHandedIn(1);
}

TEST_F(Ranks, GoOnIfTheHubRestartsBetweenTheirSeals) {
  StepToASeal();
  low_.Step(1, 10, {.seal = true});
  RestartHub();
  high_.Step(1, 10, {.seal = true});
  ASSERT_TRUE(
      Eventually([&] { return StepTogether(low_, high_), hub_->view().open_base.has_value(); }));
  ExpectHandedIn(1);
}

TEST_F(Ranks, StartAgainIfOnlyOneOfThemSeals) {
  StepToASeal();
  low_.Step(1, 10, {.seal = true});
  high_.Step(1, 10, {});
  ExpectOneFate(Verdict::kRefusedUpdate, "different steps");
  ASSERT_TRUE(
      Eventually([&] { return StepTogether(low_, high_), hub_->view().open_base.has_value(); }));
  StepTogether(low_, high_, 2);
  ExpectHandedIn(2);
}

TEST_F(Ranks, BothLoseAnUpdateAndKeepLaterStepsIfTheirHubIsLostBetweenTheirCredits) {
  StepToASeal();
  highs_way_.Mute(true);
  StepTogether(low_, high_, 1);
  ASSERT_TRUE(Eventually([&] { return lows_way_.uploaded() > kPartBytes; }));
  StepTogether(low_, high_, 2);
  RestartHub();
  ExpectOneFate(Verdict::kRefusedClosed, "its hub restarted");
  ExpectHandedIn(2);
}

TEST_F(Ranks, BothHearARefusalThatTheirLostHubHadToldOnlyOne) {
  StepToASeal();
  hub_.Hold();
  StepTogether(low_, high_, NAN);
  ASSERT_TRUE(Eventually([&] { return highs_way_.uploaded() > kPartBytes; }));
  highs_way_.Mute(true);
  hub_->Release();
  ASSERT_TRUE(Eventually([&] { return !low_.record().fates.empty(); }));
  RestartHub();
  ExpectOneFate(Verdict::kRefusedUpdate, "not finite");
}

TEST_F(Ranks, OneThatLeavesWaitsForTheRefusalThatOnlyItsLatePeerHasHeard) {
  StepToASeal();
  hub_.Hold();
  StepTogether(low_, high_, NAN);
  ASSERT_TRUE(Eventually([&] { return highs_way_.uploaded() > kPartBytes; }));
  highs_way_.Mute(true);
  hub_->Release();
  ASSERT_TRUE(Eventually([&] { return !low_.record().fates.empty(); }));
  lows_way_.StallAt(0);
  hub_.Stop();
  highs_way_.Mute(false);
  hub_.Restart();
  hub_.Begin(0);
  std::future<Status> leaving = high_.StartLeave();
  // Longer than a rank with an outcome stays.
  EXPECT_EQ(leaving.wait_for(5s), std::future_status::timeout);
  lows_way_.Resume();
  EXPECT_FALSE(leaving.get().ok());
  ASSERT_EQ(high_.record().fates.size(), 1);
  EXPECT_THAT(high_.record().fates.front().refusal, HasSubstr("not finite"));
}

TEST_F(Ranks, EquallyManyStepsAreNotTheSameSteps) {
  StepToASeal();
  low_.Step(1, 10, {.refused_update = 1});
  high_.Step(1, 10, {.refused_update = 2});
  low_.Step(1, 10, {.seal = true});
  high_.Step(1, 10, {.seal = true});
  ASSERT_TRUE(Eventually([&] { return !low_.record().receipts.empty(); }));
  EXPECT_THAT(low_.record().receipts.front().refusal, HasSubstr("different steps"));
  EXPECT_FALSE(hub_->view().open_base);
}

TEST_F(Ranks, LeavingFailsIfAnotherRanksRestartDroppedTheLastSteps) {
  low_.Step(1, 10, {});
  high_.site.reset();
  ASSERT_TRUE(high_.Join().ok());
  ASSERT_TRUE(Eventually([&] { return low_.site->Plan().refused_update != 0; }));
  const Status left = low_.site->Leave(60s);
  ASSERT_FALSE(left.ok());
  EXPECT_THAT(left.error().message, HasSubstr("the last steps are in no version"));
}

TEST_F(Ranks, OneThatIsBusyAfterItsLastStepHandsInItsPartWhenAnotherLeaves) {
  for (TestSite* rank : {&low_, &high_}) rank->Step(1, 10, {});
  std::ranges::fill(high_.values[0], 7.0F);  // It evaluates other weights.
  std::future<Status> leaving = low_.StartLeave();
  const std::vector<float> delta = Apply();
  ASSERT_TRUE(leaving.get().ok());
  low_.site.reset();
  EXPECT_TRUE(high_.site->Leave().ok());
  EXPECT_EQ(delta[0], 1);
  EXPECT_EQ(delta[299'999], 1);
}

TEST_F(RanksWithAMirror, OneThatIsStaleHandsInNothingUntilItIsRefreshed) {
  for (TestSite* rank : {&low_, &high_}) rank->Step(1, 10, {});
  low_.Step(1, 10, {});
  high_.Step(0, 10, {});
  std::future<Status> leaving = low_.StartLeave();
  EXPECT_EQ(leaving.wait_for(3s), std::future_status::timeout);
  high_.Step(1, 0, {});
  std::future<Status> highs = high_.StartLeave();
  const std::vector<float> delta = Apply();
  ASSERT_TRUE(highs.get().ok() && leaving.get().ok());
  EXPECT_EQ(delta[299'999], 2);
}

TEST_F(Ranks, ABusyOneHandsInItsPartThoughItsLastStepChangedNothing) {
  for (const float change : {1.0F, 0.0F}) {
    low_.Step(1, 10, {});
    high_.Step(change, 10, {});
  }
  std::future<Status> leaving = low_.StartLeave();
  const std::vector<float> delta = Apply();
  ASSERT_TRUE(leaving.get().ok());
  EXPECT_EQ(delta[0], 2);
  EXPECT_EQ(delta[299'999], 1);
}

TEST_F(Ranks, OneWhosePieceSatOutTheLastStepUndoesALoadToo) {
  high_.Step(0, 10, {});
  high_.values[0][0] = 7;
  high_.site->BeforeUpdate();
  EXPECT_TRUE(high_.Holds(0));
}

TEST_F(Ranks, OneThatIsSlowToCarryOutAPlanIsLeftAlone) {
  StepToASeal();
  for (TestSite* rank : {&low_, &high_}) rank->Step(1, 10, {});
  ASSERT_TRUE(high_.site->Plan().seal);
  low_.Step(1, 10, {.seal = true});
  std::this_thread::sleep_for(3s);
  high_.Step(1, 10, {.seal = true});
  ExpectHandedIn(2);
}

TEST_F(Ranks, OneWhoseWorkIsInDoesNotWaitForTheOthersToLeave) {
  StepToASeal();
  StepTogether(low_, high_, 1);
  auto leaving = std::async(std::launch::async, [&] { return low_.site->Leave(24h); });
  ASSERT_TRUE(Eventually([&] { return hub_->view().open_base.has_value(); }));
  std::vector<float> delta;
  hub_.Judge(hub_.Seal(delta), true);
  const bool returned = leaving.wait_for(kPatience) == std::future_status::ready;
  EXPECT_TRUE(high_.site->Leave(24h).ok());
  EXPECT_TRUE(returned && leaving.get().ok());
}

}  // namespace
}  // namespace headwater::regional
