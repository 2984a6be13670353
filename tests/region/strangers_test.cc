// A restarted hub resumes its rounds from a site before it can tell whether that is of its run.
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

class Strangers : public WithStripes {
 public:
  // Afterwards the hub has no version, and its rounds rest on the site's.
  static void ResumeFrom(TestHub& hub, TestSite& site) {
    hub->Grant(1);
    hub.Adopt(6, 4);
    ASSERT_TRUE(site.Join().ok());
    ASSERT_TRUE(Eventually([&] { return site.Step(), !site.record().receipts.empty(); }));
    hub.Restart();
    ASSERT_TRUE(Eventually([&] { return site.Step(), hub->view().open_base.has_value(); }));
  }

  static std::optional<FirstWeights> FirstWeightsOf(TestHub& hub, const std::string& site) {
    std::optional<FirstWeights> first;
    const auto refused = [&] { return hub.StatusOf(site).state == "refused"; };
    EXPECT_TRUE(Eventually([&] { return (first = hub.TakeFirstWeights()) || refused(); }));
    return first;
  }
};
INSTANTIATE_TEST_SUITE_P(Stripes, Strangers, testing::Values(1, 3),
                         testing::PrintToStringParamName());

TEST_P(Strangers, TheFirstSiteOfANewStartMayHaveAnotherModel) {
  TestHub hub = MakeHub();
  TestSite earlier(hub, "earlier");
  ResumeFrom(hub, earlier);
  TestSite fresh(hub, "fresh", 9, 0, 1, {{.name = "other", .shape = {9000}}});
  fresh.StartJoin();
  hub->Vouch(TestHub::VersionOf(6), false);
  const FirstWeights first = FirstWeightsOf(hub, "fresh").value_or(FirstWeights());
  ASSERT_TRUE(first.layout) << hub.StatusOf("fresh").reason;
  EXPECT_EQ(first.layout->tensors().at(0).name, "other");
  EXPECT_EQ(first.weights->at(0), 9);
}

TEST(StrangersWork, ItIsInNoBooks) {
  TestHub hub;
  TestSite earlier(hub, "earlier");
  Strangers::ResumeFrom(hub, earlier);
  hub->Vouch(TestHub::VersionOf(6), false);
  hub->Grant(2);
  std::vector<float> delta;
  const ClosedDelta closed = hub.Seal(delta);
  EXPECT_EQ(closed.tally.tokens_size(), 0);
  EXPECT_EQ(closed.tally.launches_size(), 0);
  EXPECT_EQ(closed.tokens, 0);
}

TEST_P(Strangers, VersionZeroHasTheFingerprintsOfItsOwnSite) {
  TestHub hub = MakeHub();
  TestSite earlier(hub, "earlier");
  earlier.options.constants = {{"earlier", {1}}};
  ResumeFrom(hub, earlier);
  hub->Vouch(TestHub::VersionOf(6), false);
  TestSite fresh(hub, "fresh");
  fresh.options.constants = {{"own", {2}}};
  fresh.StartJoin();
  const FirstWeights first = FirstWeightsOf(hub, "fresh").value_or(FirstWeights());
  ASSERT_TRUE(first.layout);
  EXPECT_EQ(first.layout->tensors().back().name, "own");
}

TEST_P(Strangers, OnlyTheRunsOwnLayoutRefusesASiteOrGivesItFingerprints) {
  TestHub hub = MakeHub();
  TestSite earlier(hub, "earlier");
  earlier.options.constants = {{"earlier", {1}}};
  ResumeFrom(hub, earlier);
  TestSite odd(hub, "odd", 9, 0, 1, {{.name = "other", .shape = {9000}}});
  odd.StartJoin();
  ASSERT_TRUE(Eventually([&] { return !hub.StatusOf("odd").reason.empty(); }));
  hub->Grant(2);
  hub.Adopt(6, 4);
  const Status refused = odd.FinishJoin();
  ASSERT_FALSE(refused.ok());
  EXPECT_THAT(refused.error().message, HasSubstr("the model differs"));
  TestSite fresh(hub, "fresh");
  ASSERT_TRUE(fresh.Join().ok());
  EXPECT_TRUE(fresh.site->constants().empty());
}

TEST(StrangersModel, AHubDoesNotResumeFromOneThatItCannotHold) {
  std::atomic<int> hellos = 0;
  TestHub hub;
  TestSite site(hub, "large");
  hub.Begin(0);
  ASSERT_TRUE(site.Join().ok());
  hub.fits = [&](const Layout&) -> Status { return ++hellos, Error{ErrorCode::kRefused, "large"}; };
  hub.Restart();
  const auto resumed = [&] { return site.Step(), hub->view().open_base.has_value(); };
  ASSERT_TRUE(Eventually([&] { return resumed() || hellos > 1; }));
  EXPECT_FALSE(hub->view().has_sites);
  hub->Grant(2);
  hub.Adopt(0, 0);
  EXPECT_TRUE(Eventually(resumed));
}

}  // namespace
}  // namespace headwater::regional
