#include "region/head/open_delta.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

// Its peers came back first, and took the model to where this site has got by itself.
TEST(Rejoining, ASiteDoesNotDoubleTheProgressOfAnOutage) {
  TestHub hub;
  hub.Begin(0);
  TestSite site(hub, "site");
  ASSERT_TRUE(site.Join().ok());
  for (int step = 0; step < 128; ++step) site.Step(1.0F / 128, 10, {});
  hub.Adopt(30, 1);
  ASSERT_TRUE(Eventually([&] { return site.site->version().number == 30; }));
  float most = 0;
  ASSERT_TRUE(Eventually([&] {
    site.Step(0, 0);
    most = std::max(most, site.values[0][0]);
    const std::vector<Receipt> receipts = site.record().receipts;
    return !receipts.empty() && std::abs(site.values[0][0] - 1 - receipts[0].share) < 1e-3F;
  }));
  EXPECT_LT(most, 1.2);
}

// Three sites have each made 1,000 steps alone, and return one by one.
double TimesThatAnOutageCounts(double outage_s) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of(TestModel()));
  OpenDelta delta{{}, [](const std::string&) { return true; }};
  delta.Reset(layout);
  delta.SetWeights(1);
  double times = 0;
  for (const std::uint64_t site : {1, 2, 3}) {
    SiteUpdate update{.site = std::to_string(site),
                      .sources = {{site, 1}},
                      .layout = layout,
                      .tokens = 50'000,
                      .steps = 1000,
                      .squares = {.parameters = 1}};
    update.step_s = outage_s / 1000;
    delta.Enter({&update, 1}, 0, {});
    times += delta.EndRound(0, 1, {}).outcomes[0].share;
  }
  return times;
}

TEST(Rejoining, AnOutageOf3SecondsCountsOnce) { EXPECT_NEAR(TimesThatAnOutageCounts(3), 1, 0.1); }

TEST(Rejoining, AnOutageOfUnder2SecondsCountsOnce) {
  EXPECT_NEAR(TimesThatAnOutageCounts(1.5), 1, 0.1);
}

}  // namespace
}  // namespace headwater::regional
