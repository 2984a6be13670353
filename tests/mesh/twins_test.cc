#include "mesh/twins.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

constexpr Twins::Seat kSeat{2, 0};

Instant At(int seconds) { return Instant() + std::chrono::seconds(seconds); }

TEST(Twins, ACallerIsATwinOnceAnotherHasAnsweredForItsSeatSince) {
  Twins twins;
  twins.OnAnswer(kSeat, 1, At(1));
  EXPECT_FALSE(twins.OnCall(kSeat, 2, At(2)));
  twins.OnAnswer(kSeat, 1, At(3));
  EXPECT_TRUE(twins.OnCall(kSeat, 2, At(4)));
  EXPECT_FALSE(twins.OnCall(kSeat, 1, At(4)));
  EXPECT_EQ(twins.twin_of(kSeat.first), 2);
}

TEST(Twins, NeitherARestartNorASpareIsATwin) {
  Twins twins;
  EXPECT_FALSE(twins.OnCall(kSeat, 2, At(2)));
  twins.OnAnswer(kSeat, 1, At(1));  // The old process's last answer comes late.
  EXPECT_FALSE(twins.OnCall(kSeat, 2, At(3)));
  EXPECT_FALSE(twins.OnCall({2, 1}, 3, At(3)));
  twins.OnAnswer(kSeat, 2, At(4));
  EXPECT_FALSE(twins.OnCall(kSeat, 2, At(5)));
  EXPECT_FALSE(twins.OnCall({2, 1}, 3, At(5)));
  EXPECT_EQ(twins.twin_of(kSeat.first), 0);
}

}  // namespace
}  // namespace headwater
