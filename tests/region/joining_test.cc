// How real clients get into a region, or don't.
#include <deque>
#include <limits>

#include "region/scripted_site.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

class Joining : public WithStripes {};
INSTANTIATE_TEST_SUITE_P(Stripes, Joining, testing::Values(1, 3),
                         testing::PrintToStringParamName());

std::string RefusalOf(const Status& status) { return status.ok() ? "" : status.error().message; }

FirstWeights AwaitFirstWeights(TestHub& hub) {
  std::optional<FirstWeights> first;
  EXPECT_TRUE(Eventually([&] { return (first = hub.TakeFirstWeights()).has_value(); }));
  return first.value();
}

void StartRunFrom(TestHub& hub, const FirstWeights& first) {
  hub.Adopt({0, first.layout->DigestOfModel(*first.weights)}, *first.weights);
}

TEST_P(Joining, OneSitesWeightsStartTheRunForAll) {
  TestHub hub = MakeHub();
  std::deque<TestSite> sites;
  for (int index = 0; index < 5; ++index) {
    sites.emplace_back(hub, "site" + std::to_string(index), 1.0F + index % 2).StartJoin();
  }
  const FirstWeights first = AwaitFirstWeights(hub);
  StartRunFrom(hub, first);
  for (TestSite& site : sites) {
    ASSERT_TRUE(site.FinishJoin().ok());
    EXPECT_TRUE(site.Holds(first.weights->front()));
  }
  EXPECT_THAT(first.weights->front(), testing::AnyOf(1, 2));
}

TEST_P(Joining, ASiteWhoseWeightsAreVersionZeroFetchesNothing) {
  TestHub hub = MakeHub();
  hub.Begin(3);
  TestSite site(hub, "same", 3);
  std::atomic<int> transfers = 0;
  site.options.events.on_transfer = [&](auto, auto) { ++transfers; };
  ASSERT_TRUE(site.Join().ok());
  EXPECT_TRUE(site.Holds(3));
  EXPECT_EQ(transfers, 0);
}

TEST_P(Joining, PortionsOfSeveralRoundsMakeOneModel) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite first(hub, "first");
  ASSERT_TRUE(first.Join().ok());
  // Each version changes every value alike, so a portion that missed one would stand out.
  const std::jthread versions([&](const std::stop_token& stop) {
    for (int number = 1; !stop.stop_requested(); ++number) hub.Adopt(number, number);
  });
  for (int index = 0; index < 10; ++index) {
    TestSite late(hub, "late" + std::to_string(index), -1);
    ASSERT_TRUE(late.Join().ok());
    EXPECT_TRUE(late.Holds(late.values[0][0]));
  }
}

TEST_P(Joining, FirstWeightsComeFromAllRanks) {
  TestHub hub = MakeHub();
  std::deque<TestSite> ranks;
  for (std::uint32_t rank = 0; rank < 3; ++rank) {
    ranks.emplace_back(hub, "big", 1.0F + rank, rank, 3).StartJoin();
  }
  const FirstWeights first = AwaitFirstWeights(hub);
  const auto bias = first.layout->tensor(1).Of(*first.weights);
  for (std::size_t at = 0; at < bias.size(); ++at) ASSERT_EQ(bias[at], 1 + at / 111);
}

TEST_P(Joining, BrokenFirstWeightsAreRefusedAndAnotherSiteIsAsked) {
  for (const float value : {std::numeric_limits<float>::quiet_NaN(), 1e30F}) {
    TestHub hub = MakeHub();
    EXPECT_FALSE(hub.TakeFirstWeights());
    EXPECT_THAT(RefusalOf(TestSite(hub, "broken", value).Join()), HasSubstr("its weights"));
    TestSite sound(hub, "sound", 2);
    sound.StartJoin();
    EXPECT_EQ(AwaitFirstWeights(hub).weights->front(), 2);
  }
}

TEST_P(Joining, ASiteThatHasSeenAVersionNeverStartsARun) {
  TestHub hub = MakeHub();
  EXPECT_FALSE(hub.TakeFirstWeights());
  TestSite old(hub, "old", 5);
  old.options.newest_seen = TestHub::VersionOf(9);
  old.StartJoin();
  ASSERT_TRUE(Eventually([&] { return hub.StatusOf("old").state == "joining"; }));
  TestSite fresh(hub, "fresh", 2);
  fresh.StartJoin();
  EXPECT_EQ(AwaitFirstWeights(hub).weights->front(), 2);
}

TEST_P(Joining, AnotherModelIsRefusedEvenIfItCameBeforeVersionZero) {
  TestHub hub = MakeHub();
  std::vector<TensorSpec> model = TestModel();
  model[1].shape = {334};
  TestSite early(hub, "early", 0, 0, 1, model);
  early.StartJoin();
  ASSERT_TRUE(Eventually([&] { return hub.StatusOf("early").state == "joining"; }));
  hub.Begin(1);
  EXPECT_THAT(RefusalOf(early.FinishJoin()), HasSubstr("\"bias\" of shape [334]"));
  EXPECT_THAT(RefusalOf(TestSite(hub, "late", 0, 0, 1, model).Join()), HasSubstr("\"bias\""));
  EXPECT_EQ(hub.StatusOf("late").state, "refused");
}

TEST_P(Joining, ACredentialHoldsForItsRegionAndName) {
  TestHub hub = MakeHub();
  hub.Begin(1);
  const auto join = [&](const std::string& region, const std::string& name) {
    TestSite site(hub, "anna");
    site.options.hub = hub.Credential(region, name);
    return RefusalOf(site.Join());
  };
  EXPECT_THAT(join("tokyo", "anna"), HasSubstr("for region \"tokyo\""));
  EXPECT_THAT(join("oslo", "bert"), HasSubstr("for site \"bert\""));
  EXPECT_EQ(join("oslo", "anna"), "");
}

TEST_P(Joining, ANameThatIsNotUtf8FailsAtOnce) {
  TestHub hub = MakeHub();
  hub.Begin(0);
  TestSite latin(hub, "zurich");
  latin.options.name = "z\xfcrich";
  EXPECT_THAT(latin.Join().error().message, HasSubstr("valid UTF-8"));
  EXPECT_TRUE(TestSite(hub, "z\xc3\xbcrich").Join().ok());
}

TEST_P(Joining, ASiteWaitsForTheVersionThatItHasSeen) {
  TestHub hub = MakeHub();
  hub.Begin(1);
  TestSite site(hub, "ahead");
  site.options.newest_seen = TestHub::VersionOf(2);
  site.StartJoin();
  ASSERT_TRUE(Eventually(
      [&] { return hub.StatusOf("ahead").reason.find("version 2") != std::string::npos; }));
  hub.Adopt(1, 2);
  hub.Adopt(2, 3);
  ASSERT_TRUE(site.FinishJoin().ok());
  EXPECT_TRUE(site.Holds(3));
  EXPECT_EQ(site.record().versions.front().number, 2);
}

TEST_P(Joining, ASiteOfAnotherRunIsRefused) {
  TestHub hub = MakeHub();
  hub.Begin(1);
  TestSite site(hub, "stranger");
  site.options.newest_seen = Version{0, {1, 1}};
  EXPECT_THAT(RefusalOf(site.Join()), HasSubstr("another run"));
}

TEST_P(Joining, RanksMustHoldEachValueOnce) {
  TestHub hub = MakeHub();
  hub.Begin(1);
  TestSite low(hub, "big", 0, 0, 2);
  TestSite high(hub, "big", 0, 1, 2);
  --high.options.tensors[0].first;
  low.StartJoin();
  EXPECT_THAT(RefusalOf(high.Join()), HasSubstr("exactly once"));
  EXPECT_THAT(RefusalOf(low.FinishJoin()), HasSubstr("exactly once"));
}

TEST_P(Joining, ARestartedHubThatAdoptsAnOlderVersionTakesNoSiteBack) {
  TestHub hub = MakeHub();
  hub->Grant(1);
  hub.Adopt(6, 4);
  TestSite site(hub, "ahead");
  ASSERT_TRUE(site.Join().ok());
  ASSERT_TRUE(Eventually([&] { return site.Step(), !site.record().receipts.empty(); }));

  hub.Restart();
  ASSERT_TRUE(Eventually([&] { return site.Step(), hub->view().open_base.has_value(); }));
  hub->Grant(2);
  hub.Adopt(5, 100);
  TestSite fresh(hub, "fresh", 9);
  ASSERT_TRUE(fresh.Join().ok());
  ASSERT_TRUE(
      Eventually([&] { return site.Step(), fresh.Step(), !fresh.record().receipts.empty(); }));
  EXPECT_TRUE(site.Holds(4));

  ASSERT_TRUE(Eventually([&] { return !hub->view().unvouched.empty(); }));
  hub->Vouch(TestHub::VersionOf(6), true);
  hub.Adopt(7, 8);
  ASSERT_TRUE(Eventually([&] { return site.Step(), fresh.Step(), site.HasMerged(8); }));
  for (const auto& version : site.record().versions) EXPECT_GE(version.number, 6);
}

TEST_P(Joining, ARestartedHubResumesFromItsSitesAndAdmitsNewOnesOnceRecovered) {
  TestHub hub = MakeHub();
  hub->Grant(1);
  hub.Adopt(6, 4);
  TestSite low(hub, "big", 0, 0, 2);
  TestSite high(hub, "big", 0, 1, 2);
  low.StartJoin();
  ASSERT_TRUE(high.Join().ok());
  ASSERT_TRUE(low.FinishJoin().ok());
  const auto train_until = [&](auto done) {
    return Eventually([&] { return StepTogether(low, high), done(); });
  };
  ASSERT_TRUE(train_until([&] { return !low.record().receipts.empty(); }));

  hub.Restart();
  TestSite fresh(hub, "fresh", 9);
  fresh.StartJoin();
  ASSERT_TRUE(
      train_until([&] { return hub->status().round > 5 && !hub.StatusOf("fresh").name.empty(); }));
  EXPECT_TRUE(low.Holds(4) && high.Holds(4));
  EXPECT_EQ(hub->view().open_base, 6);
  EXPECT_FALSE(hub.TakeFirstWeights());
  EXPECT_THAT(hub.StatusOf("fresh").reason, HasSubstr("recovery"));

  const std::size_t receipts = low.record().receipts.size();
  hub->Grant(2);
  hub.Adopt(6, 8);
  ASSERT_TRUE(train_until([&] { return low.HasMerged(8) && high.HasMerged(8); }));
  ASSERT_TRUE(fresh.FinishJoin().ok());
  EXPECT_EQ(low.record().receipts.at(receipts).delta, (DeltaId{0, 2, 1}));
}

TEST(Resuming, ASiteThatIsSlowToGiveItsModelDoesNotHoldUpAHubThatHasAVersion) {
  TestHub hub;
  ScriptedSite slow(hub);
  slow.SendHello("slow", 1, TestHub::VersionOf(6));
  ASSERT_TRUE(slow.Await(proto::ToSite::kAsk));
  hub->Grant(2);
  hub->Hold();
  ASSERT_TRUE(Eventually([&] { return hub->view().held; }));
  hub.Adopt(7, 8);
  TestSite fresh(hub, "fresh");
  ASSERT_TRUE(fresh.Join().ok());
  EXPECT_TRUE(fresh.Holds(8));

  // Its gift comes too late to be of use, and it gets the hub's model.
  hub->Vouch(TestHub::VersionOf(6), true);
  slow.SendAll(4);
  EXPECT_EQ(slow.Await(proto::ToSite::kModel).value().model().label().version().number(), 7);
}

TEST(Resuming, AHubThatHadSitesAsksOneForItsModelBeforeItMovesOntoItsVersion) {
  TestHub hub;
  hub.Restart(/*had_sites=*/true);
  hub->Hold();
  EXPECT_FALSE(hub->view().held);
  ScriptedSite site(hub);
  site.SendHello("site", 1, TestHub::VersionOf(6));
  ASSERT_TRUE(site.Await(proto::ToSite::kAsk));
  site.SendAll(4);
  EXPECT_EQ(site.Await(proto::ToSite::kModel).value().model().label().version().number(), 6);
  EXPECT_TRUE(Eventually([&] { return hub->view().held; }));
}

TEST(Resuming, ItMovesOnIfNoneReturns) {
  TestHub hub;
  hub.Restart(/*had_sites=*/true);
  hub->Hold();
  EXPECT_TRUE(Eventually([&] { return hub->view().held; }));
}

TEST_P(Joining, ASiteJoinsWholeWhileRoundsGoOn) {
  TestHub hub = MakeHub(8);
  hub.Begin(1);
  TestSite first(hub, "first");
  ASSERT_TRUE(first.Join().ok());
  TestSite second(hub, "second");
  ASSERT_TRUE(Eventually([&] { return first.Step(0.001F), hub->status().round > 10; }));
  second.StartJoin();
  ASSERT_TRUE(Eventually([&] { return first.Step(0.001F), second.record().versions.size() > 3; }));
  ASSERT_TRUE(second.FinishJoin().ok());
  EXPECT_TRUE(Eventually([&] {
    first.Step();
    second.Step();
    const auto is_near = [&](float value) { return std::abs(value - first.values[0][0]) <= 1e-4F; };
    return std::ranges::all_of(second.values[0], is_near) &&
           std::ranges::all_of(second.values[1], is_near);
  }));
  EXPECT_GT(second.values[0][0], 1);
  EXPECT_THAT(second.values[2], testing::Each(testing::Gt(1))) << "the region's snapshot";
  EXPECT_THAT(second.values[2], testing::Each(second.values[2][0])) << "of one round";
  EXPECT_THAT(second.values[2], testing::Each(testing::Le(first.values[2][0])));
}

TEST_P(Joining, RanksTakeTheNarrowCountOfARunFromAnEarlierRelease) {
  const TensorSpec spec{"count", {}, DType::kInt64, true};
  std::vector<TensorSpec> model = TestModel();
  model.push_back(spec);
  TestHub hub = MakeHub();
  hub.layout = std::make_shared<Layout>(*Layout::Of(model));
  hub.Begin(7);
  std::int64_t count = 0;
  std::deque<TestSite> ranks;
  for (std::uint32_t rank = 0; rank < 2; ++rank) {
    TestSite& each = ranks.emplace_back(hub, "site", 0, rank, 2);
    each.options.tensors.push_back({spec, &count, 0, rank});
    each.StartJoin();
  }
  for (TestSite& rank : ranks) ASSERT_TRUE(rank.FinishJoin().ok());
  EXPECT_EQ(count, 7);
}

TEST_P(Joining, ASiteStopsBeforeSuchARunRoundsItsCount) {
  const TensorSpec spec{"count", {}, DType::kInt64, true};
  std::vector<TensorSpec> model = TestModel();
  model.push_back(spec);
  TestHub hub = MakeHub();
  hub.layout = std::make_shared<Layout>(*Layout::Of(model));
  hub.Begin(7);
  std::int64_t count = 0;
  TestSite site(hub, "site");
  site.options.tensors.push_back({spec, &count, 0, 1});
  ASSERT_TRUE(site.Join().ok());
  count = 1 << 24;
  site.Step(1, 10, {});
  site.site->BeforeUpdate();
  ++count;
  for (const Status& status : {site.site->Step(10), site.site->Leave()}) {
    ASSERT_FALSE(status.ok());
    EXPECT_THAT(status.error().message, testing::HasSubstr("'count' has the value 16777217"));
  }
  EXPECT_TRUE(site.record().updates.empty());
}

}  // namespace
}  // namespace headwater::regional
