#include "global/stripe/wakefulness.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

using namespace std::chrono_literals;

TEST(Wakefulness, FollowsRepeatedPausesButNotOne) {
  Wakefulness wakefulness;
  Instant now{1h};
  const auto run = [&](Duration pause, int ticks) {
    wakefulness.OnTick(now += pause);
    for (int tick = 0; tick < ticks; ++tick) wakefulness.OnTick(now += 50ms);
  };
  run(0s, 1);
  run(1min, 0);
  EXPECT_EQ(wakefulness.share(), 1);
  for (int pause = 0; pause < 50; ++pause) run(600ms, 4);
  EXPECT_NEAR(wakefulness.share(), 0.25, 0.03);
  run(0s, 200);
  EXPECT_EQ(wakefulness.share(), 1);
}

}  // namespace
}  // namespace headwater
