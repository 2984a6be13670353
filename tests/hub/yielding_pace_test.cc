#include "hub/machines/yielding_pace.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

constexpr double kLink = 1e6;

// A link with a queue of 100 ms, and other traffic of this share. Returns the shares of the link
// that the transfer takes and that overflow, once they have settled.
std::pair<double, double> Share(YieldingPace& pace, double others) {
  double limit = kLink;
  double queued_s = 0;
  std::pair<double, double> shares;
  for (int tick = 0; tick < 300; ++tick) {
    const double offered = limit / kLink + others;
    const double taken = limit / kLink / std::max(1.0, offered);
    queued_s += 0.1 * (offered - 1);
    if (tick >= 100) {
      shares.first += taken / 200;
      shares.second += std::max(0.0, queued_s - 0.1) / 20;
    }
    queued_s = std::clamp(queued_s, 0.0, 0.1);
    limit = std::min(kLink, pace.Follow(taken * kLink, FromSeconds(queued_s)).value_or(kLink));
  }
  return shares;
}

TEST(YieldingPace, TakesWhatOthersLeave) {
  YieldingPace pace;
  for (const double others : {0.0, 0.5, 0.9, 0.0}) {
    const auto [taken, lost] = Share(pace, others);
    EXPECT_GT(taken, 0.6 * (1 - others));
    EXPECT_LT(lost, 0.02);
  }
}

TEST(YieldingPace, MovesEvenOnALinkThatIsAlwaysFull) {
  YieldingPace pace;
  Share(pace, 0);
  EXPECT_NEAR(Share(pace, 1).first, 0.06, 0.01);
}

}  // namespace
}  // namespace headwater
