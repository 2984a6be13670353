// Rounds with real clients.
#include <limits>

#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Training : public WithStripes {};
INSTANTIATE_TEST_SUITE_P(Stripes, Training, testing::Values(1, 3),
                         testing::PrintToStringParamName());

void ExpectAllNear(TestHub& hub, const std::vector<float>& delta, double expected,
                   double tolerance) {
  for (std::size_t index = 0; index < hub.layout->tensors().size(); ++index) {
    if (hub.layout->tensors()[index].buffer) continue;
    for (const float value : hub.layout->tensor(index).Of(delta)) {
      ASSERT_NEAR(value, expected, tolerance);
    }
  }
}

std::optional<Receipt> FirstRefusal(const TestSite& site) {
  for (const Receipt& receipt : site.record().receipts) {
    if (!receipt.delta) return receipt;
  }
  return std::nullopt;
}

// Its link stands still now and then, as on a starved machine, and then finds many models waiting.
TEST_P(Training, ABurstOfModelsDoesNotEndAConnection) {
  TestHub hub(4, 60s, GetParam());
  hub.Begin(0);
  TestSite quick(hub, "quick");
  TestSite halting(hub, "halting");
  std::atomic<int> models = 0;
  std::atomic<int> warnings = 0;
  halting.options.events.on_model = [&](auto&&...) {
    if (++models % 16 != 0 || models > 160) return;
    const std::size_t due = quick.record().versions.size() + 12;
    EXPECT_TRUE(Eventually([&] { return quick.record().versions.size() >= due; }));
  };
  halting.options.events.on_log = [&](bool warning, auto&&) { warnings += warning ? 1 : 0; };
  ASSERT_TRUE(quick.Join().ok() && halting.Join().ok());
  EXPECT_TRUE(Eventually([&] {
    quick.Step();
    return models >= 170;
  }));
  halting.site.reset();
  EXPECT_EQ(warnings, 0);
}

class AtEachWidth : public testing::TestWithParam<std::tuple<int, std::uint32_t>> {};
INSTANTIATE_TEST_SUITE_P(Training, AtEachWidth,
                         testing::Combine(testing::Values(4, 8, 32), testing::Values(1U, 3U)));

TEST_P(AtEachWidth, TheDeltaIsWhatTheReceiptsSay) {
  const auto [bits, stripes] = GetParam();
  TestHub hub(bits, 20s, stripes);
  hub.Begin(1);
  TestSite small(hub, "small");
  TestSite low(hub, "big", 0, 0, 2);
  TestSite high(hub, "big", 0, 1, 2);
  low.StartJoin();
  ASSERT_TRUE(small.Join().ok() && high.Join().ok() && low.FinishJoin().ok());
  std::uint64_t steps = 0;
  ASSERT_TRUE(Eventually([&] {
    small.Step(1.0F / 64, 10);
    StepTogether(low, high, 1.0F / 32, 30);
    ++steps;
    return small.record().receipts.size() > 10 && low.record().receipts.size() > 10;
  }));
  std::vector<float> delta;
  const ClosedDelta closed = LeaveAndApply(hub, {&low, &high, &small}, delta);
  EXPECT_EQ(closed.sequence, 1);
  EXPECT_EQ(closed.tokens, steps * 40);
  const double tolerance = bits < 32 ? 0.02 * delta[0] : 1e-4 * delta[0];
  EXPECT_NEAR(delta[0], small.Contribution(1.0 / 64) + low.Contribution(1.0 / 32), tolerance);
  EXPECT_NEAR(delta[299'999], small.Contribution(1.0 / 64) + high.Contribution(1.0 / 32),
              tolerance);
  EXPECT_FALSE(hub->view().open_base);
}

TEST_P(Training, LeavingWaitsForTheVerdict) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite site(hub, "site");
  ASSERT_TRUE(site.Join().ok());
  for (int step = 0; step < 3; ++step) site.Step(1);
  auto leaving = std::async(std::launch::async, [&] { return site.site->Leave(60s); });
  ASSERT_TRUE(Eventually([&] { return hub->status().tokens == 30; }));
  EXPECT_EQ(leaving.wait_for(0s), std::future_status::timeout);
  std::vector<float> delta;
  EXPECT_EQ(hub.StatusOf("site").tokens, 0);
  hub.Judge(hub.Seal(delta), true);
  EXPECT_TRUE(leaving.get().ok());
  EXPECT_EQ(hub.StatusOf("site").tokens, 30);
  ExpectAllNear(hub, delta, 3, 0);
}

TEST_P(Training, PoisonReachesNoModelAndItsSiteRecovers) {
  for (const float poison : {std::numeric_limits<float>::quiet_NaN(), 1e30F, 1e6F}) {
    TestHub hub = MakeHub(8);
    hub.Begin(1);
    TestSite sound(hub, "sound");
    TestSite broken(hub, "broken");
    ASSERT_TRUE(sound.Join().ok() && broken.Join().ok());
    broken.Step(poison);
    ASSERT_TRUE(Eventually([&] {
      sound.Step();
      broken.Step();
      return FirstRefusal(broken) && broken.record().receipts.back().delta && broken.Holds(1);
    }));
    EXPECT_THAT(FirstRefusal(broken)->refusal, HasSubstr(std::isnan(poison) ? "finite" : "huge"));
    EXPECT_FALSE(FirstRefusal(sound));
    std::vector<float> delta;
    hub.Seal(delta);
    ExpectAllNear(hub, delta, 0, 0);
    EXPECT_THAT(hub.layout->tensor(2).Of(std::as_const(delta)), testing::Each(1));
  }
}

TEST_P(Training, TheDeltaHasTheBuffersOfWorkHoweverLittleItCounts) {
  for (const int version : {6, 20}) {
    TestHub hub = MakeHub();
    hub.Begin(1);
    TestSite site(hub, "late");
    ASSERT_TRUE(site.Join().ok());
    site.Step(1, 10, {});
    hub.Adopt(version, 5);
    std::vector<float> delta;
    LeaveAndApply(hub, {&site}, delta);
    EXPECT_TRUE(0 < delta[0] && delta[0] < 1) << delta[0];
    EXPECT_THAT(hub.layout->tensor(2).Of(std::as_const(delta)), testing::Each(2));
  }
}

TEST_P(Training, ASiteThatJoinsBeforeALeaversVersionIsAdoptedGetsTheLeaversBuffers) {
  TestHub hub = MakeHub();
  hub.Begin(1);
  TestSite first(hub, "first");
  ASSERT_TRUE(first.Join().ok());
  first.Step(6);
  std::vector<float> delta;
  LeaveAndApply(hub, {&first}, delta);
  TestSite second(hub, "second");
  ASSERT_TRUE(second.Join().ok());
  EXPECT_EQ(second.record().versions.back().number, 0);
  EXPECT_THAT(second.values[2], testing::Each(7));
}

TEST_P(Training, WorkFromBeforeALongPauseIsRefused) {
  TestHub hub = MakeHub();
  hub.Begin(1);
  TestSite site(hub, "paused");
  ASSERT_TRUE(site.Join().ok());
  hub.Adopt(40, 2);
  ASSERT_TRUE(Eventually([&] { return site.record().versions.back().number == 40; }));
  site.Step(1);
  ASSERT_TRUE(Eventually([&] { return site.Step(), hub->view().open_base.has_value(); }));
  EXPECT_THAT(FirstRefusal(site).value().refusal, HasSubstr("stale"));
  EXPECT_TRUE(site.Holds(2));
}

TEST_P(Training, ASiteThatMakesNoStepsStaysAndHoldsNoOneUp) {
  TestHub hub = MakeHub();
  hub.Begin(1);
  TestSite busy(hub, "busy");
  TestSite idle(hub, "idle");
  ASSERT_TRUE(busy.Join().ok() && idle.Join().ok());
  ASSERT_TRUE(Eventually([&] { return busy.Step(), hub->status().round > 20; }));
  EXPECT_THAT(busy.record().members, testing::UnorderedElementsAre("busy", "idle"));
  idle.site.reset();
  ASSERT_TRUE(Eventually([&] { return busy.Step(), busy.record().members.size() == 1; }));
  EXPECT_THAT(busy.record().members, ElementsAre("busy"));
}

TEST_P(Training, ASiteThatLosesARankGivesNothingPartialAndGoesOnWhenItIsBack) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite low(hub, "big", 0, 0, 2);
  auto high = std::make_unique<TestSite>(hub, "big", 0, 1, 2);
  low.StartJoin();
  ASSERT_TRUE(high->Join().ok() && low.FinishJoin().ok());
  low.Step(1);
  ASSERT_TRUE(Eventually([&] { return low.Step(), !low.record().updates.empty(); }));
  high.reset();
  ASSERT_TRUE(
      Eventually([&] { return hub.StatusOf("big").reason == "it waits for its other ranks"; }));
  EXPECT_FALSE(hub->view().open_base);

  high = std::make_unique<TestSite>(hub, "big", 0, 1, 2);
  ASSERT_TRUE(high->Join().ok());
  ASSERT_TRUE(Eventually([&] { return low.site->Plan().refused_update != 0; }));
  StepTogether(low, *high);
  StepTogether(low, *high, 2);
  ASSERT_TRUE(
      Eventually([&] { return StepTogether(low, *high), low.record().receipts.size() > 2; }));
  EXPECT_THAT(FirstRefusal(low).value().refusal, HasSubstr("One of them was restarted"));
  std::vector<float> delta;
  hub.Seal(delta);
  ExpectAllNear(hub, delta, 2, 0);
}

TEST_P(Training, RanksThatOfferDifferentStepsAreRefusedTogether) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite low(hub, "big", 0, 0, 2);
  TestSite high(hub, "big", 0, 1, 2);
  low.StartJoin();
  ASSERT_TRUE(high.Join().ok() && low.FinishJoin().ok());
  low.Step(1, 10, {});
  std::future<Status> leaving = high.StartLeave();
  for (const Status& left : {low.site->Leave(), leaving.get()}) {
    ASSERT_FALSE(left.ok());
    EXPECT_THAT(left.error().message, HasSubstr("rank 1 has 0, and rank 0 has 1"));
  }
  EXPECT_FALSE(hub->view().open_base);
}

TEST_P(Training, ALaterLaunchTakesOverFromWhatIsLeftOfAnEarlierOne) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite lingering(hub, "job", 0, 1, 2);
  lingering.options.launch = 1;
  lingering.StartJoin();
  ASSERT_TRUE(Eventually([&] { return hub.StatusOf("job").state == "joining"; }));
  TestSite low(hub, "job", 0, 0, 2);
  TestSite high(hub, "job", 0, 1, 2);
  low.options.launch = high.options.launch = 2;
  low.StartJoin();
  ASSERT_TRUE(high.Join().ok() && low.FinishJoin().ok());
  ASSERT_TRUE(
      Eventually([&] { return StepTogether(low, high), hub->view().open_base.has_value(); }));
  EXPECT_TRUE(lingering.record().versions.empty());
}

TEST_P(Training, DecayThatIsReportedTwiceInAStepMakesNoBadOffer) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite site(hub, "site");
  ASSERT_TRUE(site.Join().ok());
  const std::vector<float> all(site.values.size(), 1);
  ASSERT_TRUE(site.site->ReportDecay(all).ok() && site.site->ReportDecay(all).ok());
  site.Step(1, 10, {});
  std::vector<float> delta;
  EXPECT_EQ(LeaveAndApply(hub, {&site}, delta).tokens, 10);
}

TEST_P(Training, AbsurdTokensAreRefusedAndLaterWorkCounts) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite site(hub, "site");
  ASSERT_TRUE(site.Join().ok());
  site.Step(1, UINT64_MAX);
  ASSERT_TRUE(Eventually([&] {
    site.Step(0, 10);
    return hub->view().open_base.has_value();
  }));
  EXPECT_THAT(FirstRefusal(site).value().refusal, HasSubstr("2^32 tokens a step"));
  std::vector<float> delta;
  EXPECT_THAT(hub.Seal(delta).tally.refused_tokens(), testing::IsEmpty());
  ExpectAllNear(hub, delta, 0, 0);
}

TEST(Overlapping, LeavesTheLoopAPositionThatComesRoundBetweenMerges) {
  const std::vector<TensorSpec> model{{"w", {128}}, {"at", {1}, DType::kInt8, true}};
  TestHub hub;
  hub.layout = std::make_shared<Layout>(*Layout::Of(model));
  hub.Begin(0);
  TestSite site(hub, "site", 0, 0, 1, model);
  std::int8_t position = 0;
  site.options.tensors.back().data = &position;
  site.options.overlap = true;
  ASSERT_TRUE(site.Join().ok());
  hub.Adopt(1, 7);
  ASSERT_TRUE(Eventually([&] {
    position = 1;
    site.Step(0, 10, {});
    position = 0;
    site.Step(0, 10, {.merge = true});
    return site.values[0][0] == 7;
  }));
  EXPECT_EQ(position, 0);
}

}  // namespace
}  // namespace headwater::regional
