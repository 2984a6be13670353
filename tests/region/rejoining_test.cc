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

}  // namespace
}  // namespace headwater::regional
