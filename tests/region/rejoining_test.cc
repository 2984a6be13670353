#include "region/test_hub.h"

namespace headwater::regional {
namespace {

// Its peers came back first, and took the model to where this site has got by itself.
TEST(Rejoining, KnownBugASiteDoesNotDoubleTheProgressOfAnOutage) {
  TestHub hub;
  hub.Begin(0);
  TestSite site(hub, "site");
  ASSERT_TRUE(site.Join().ok());
  for (int step = 0; step < 128; ++step) site.Step(1.0F / 128, 10, {});
  hub.Adopt(1, 1);
  ASSERT_TRUE(Eventually([&] {
    const bool has_model = site.site->version().number == 1 && site.site->Plan().merge;
    site.Step(0, 0, {.merge = has_model});
    return has_model;
  }));
  EXPECT_NEAR(site.values[0][0], 1, 0.2);
}

}  // namespace
}  // namespace headwater::regional
