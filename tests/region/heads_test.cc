// Sites between two heads of one region.
#include "region/scripted_site.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

// Has the site train until `hub` has folded some of its work.
void TrainAt(TestHub& hub, TestSite& site) {
  ASSERT_TRUE(Eventually([&] { return site.Step(1), hub->view().open_base.has_value(); }));
}

TEST(Heads, ASiteLeavesOneThatIsAdriftForOneThatTheRunCounts) {
  TestHub old_head(TestHub::WithSpare());
  TestHub new_head(TestHub::WithSpare(), &old_head);
  old_head.Begin(0);
  new_head->Grant(2);
  new_head.Adopt(0, 0);
  new_head->SetRun({.incarnation = 2, .has_leader = true});
  TestSite site(old_head, "site");
  site.options.hub.address = old_head.address() + "," + new_head.address();
  ASSERT_TRUE(site.Join().ok());
  TrainAt(new_head, site);
}

TEST(Heads, OneThatStandsAsideLeavesItsSitesTheirSteps) {
  TestHub hub;
  hub.Begin(0);
  hub->SetAside(true);
  TestSite site(hub, "site");
  ASSERT_TRUE(site.Join().ok());
  for (int step = 0; step < 50; ++step) {
    site.Step(1);
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  EXPECT_EQ(hub->status().updates, 0);
  hub->SetAside(false);
  TrainAt(hub, site);
}

TEST(Heads, OneThatWasGrantedALaterIncarnationThanItPromisedFoldsNoMoreOfThatWork) {
  TestHub hub;
  hub.Adopt(0, 0);
  ScriptedSite site(hub);
  site.Greet("site", 1);
  site.AwaitVector();
  EXPECT_EQ(site.Offer(1).incarnation(), 1);
  hub->Grant(2);
  EXPECT_EQ(hub->view().promised, 1);
  site.SendAll(1);
  EXPECT_THAT(site.Await(proto::ToSite::kReceipt).value().receipt().refusal(),
              HasSubstr("replaced"));
  EXPECT_EQ(site.Offer(2, /*last_reset=*/1).incarnation(), 2);
  site.SendAll(1);
  EXPECT_TRUE(site.Await(proto::ToSite::kReceipt).value().receipt().has_delta());
}

}  // namespace
}  // namespace headwater::regional
