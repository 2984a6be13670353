#include "hub/stop_limit.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kMaxStaleness = 4;

TEST(StopLimit, WithNothingMovingItIsAMinuteAndFourVersions) {
  StopLimit limit(kMaxStaleness, {.version = 7, .parcel_bytes = 100}, Instant());
  limit.Note({.version = 7, .version_gap = 12s, .parcel_bytes = 100}, Instant());
  limit.Note({.version = 8, .version_gap = 1s, .parcel_bytes = 100}, Instant(50s));
  EXPECT_EQ(limit.end(), Instant(108s));
}

TEST(StopLimit, ItsTimeRunsFromTheLastData) {
  StopLimit limit(kMaxStaleness, {.version = 7, .parcel_bytes = 100}, Instant());
  for (std::uint64_t minute = 0; minute <= 30; ++minute) {
    limit.Note({.version = 7, .parcel_bytes = minute}, Instant(1min * minute));
  }
  EXPECT_EQ(limit.end(), Instant(31min));
}

TEST(StopLimit, VersionsThatCanHoldNoneOfItsWorkDoNotPutItOff) {
  StopLimit limit(kMaxStaleness, {.version = 7, .parcel_bytes = 100}, Instant());
  for (std::uint64_t second = 0; second <= 1000; ++second) {
    limit.Note({.version = 7 + second, .parcel_bytes = second}, Instant(1s * second));
  }
  EXPECT_EQ(limit.end(), Instant(1s * OldestAge(kMaxStaleness) + 60s));
}

TEST(StopLimit, AVersionThatIsCutAgainAndAgainDoesNotPutItOff) {
  StopLimit limit(kMaxStaleness, {.version = 7}, Instant());
  for (std::uint64_t second = 0; second <= 1000; ++second) {
    limit.Note({.version = 7, .parcel_bytes = second, .cut = second / 5}, Instant(1s * second));
  }
  EXPECT_LT(limit.end(), Instant(90s));
}

TEST(StopLimit, NoDataPutsItOffByMoreThanAnHour) {
  StopLimit limit(kMaxStaleness, {.version = 7}, Instant());
  for (std::uint64_t minute = 0; minute <= 1000; ++minute) {
    limit.Note({.version = 7, .parcel_bytes = minute}, Instant(1min * minute));
  }
  EXPECT_LE(limit.end(), Instant(61min));
}

}  // namespace
}  // namespace headwater
