#include "client/site/upload_pacer.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

constexpr std::uint64_t kPart = 1'000'000;
constexpr std::uint64_t kBytes = 12 * kPart;

// Returns the seconds of the last upload, on a link that needs `link_s` for each.
double Upload(UploadPacer& pacer, double link_s, int times = 1) {
  double took_s = 0;
  for (; times > 0; --times) {
    const std::optional<double> rate = pacer.RateFor(kPart, kBytes);
    took_s = std::max(link_s, rate ? kPart / *rate : 0);
    pacer.OnUploaded(kBytes, FromSeconds(took_s));
  }
  return took_s;
}

TEST(UploadPacer, KeepsALittleAheadOfTheLinkForUploadsOfAnySize) {
  UploadPacer pacer;
  EXPECT_EQ(Upload(pacer, 1, 100), 1);
  for (const std::uint64_t times : {1, 6}) {
    const double rate = pacer.RateFor(times * kPart, times * kBytes).value_or(0);
    EXPECT_GT(rate, 1.1 * kPart);
    EXPECT_LT(rate, 1.5 * kPart);
  }
}

TEST(UploadPacer, ASlowSpellCostsTheNextUploadNothing) {
  UploadPacer pacer;
  Upload(pacer, 5, 2);
  EXPECT_EQ(Upload(pacer, 0.2), 0.2);
  Upload(pacer, 5, 100);
  EXPECT_EQ(Upload(pacer, 0.2), 0.2);
}

TEST(UploadPacer, FollowsALinkThatWidensAndThenSetsNoLimit) {
  UploadPacer pacer;
  Upload(pacer, 1, 10);
  EXPECT_EQ(Upload(pacer, 0.5, 4), 0.5);
  Upload(pacer, 0.01, 10);
  EXPECT_FALSE(pacer.RateFor(kPart, kBytes));
}

TEST(UploadPacer, SetsNoLimitIfTheKernelTimesNothing) {
  UploadPacer pacer;
  Upload(pacer, 0, 10);
  EXPECT_FALSE(pacer.RateFor(kPart, kBytes));
}

}  // namespace
}  // namespace headwater
