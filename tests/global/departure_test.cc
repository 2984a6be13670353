#include "global/head/departure.h"

#include <gtest/gtest.h>

#include <functional>

namespace headwater {
namespace {

// How long a hub stays after the leader has let it go.
double StaysS(const std::function<double(double)>& backlog_s) {
  Departure departure;
  departure.Begin(Instant(), /*took_part=*/true);
  double at_s = 0;
  for (; !departure.done(Instant() + FromSeconds(at_s)); at_s += 0.05) {
    departure.Note(Instant() + FromSeconds(at_s), true, /*may_go=*/true, backlog_s(at_s));
  }
  return at_s;
}

TEST(Departure, WaitsForTheResidualsThatItHandsOverButNotForEver) {
  EXPECT_LT(StaysS([](double /*at_s*/) { return 0; }), 0.5);
  EXPECT_NEAR(StaysS([](double at_s) { return at_s < 0.1 ? 0 : std::max(0.0, 8 - at_s); }), 8.3,
              0.1);
  EXPECT_LT(StaysS([](double /*at_s*/) { return 2; }), 7);
}

}  // namespace
}  // namespace headwater
