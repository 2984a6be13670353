#include "global/leader/probation.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

using namespace std::chrono_literals;

TEST(Probation, ARelapseEndsLongBeforeALongProbationDoes) {
  Probation probation;
  const Instant now{1h};
  probation.Extend(now);
  EXPECT_FALSE(probation.relapsed(now));
  probation.Extend(now);
  EXPECT_TRUE(probation.relapsed(now + 9s));
  EXPECT_FALSE(probation.relapsed(now + 10s));
  for (int failure = 0; failure < 5; ++failure) probation.Extend(now);
  EXPECT_EQ(probation.ends_at(), now + 80s);
  EXPECT_TRUE(probation.relapsed(now + 19s));
  EXPECT_FALSE(probation.relapsed(now + 20s));
}

TEST(Probation, OnlyAFailureSoonAfterTheLastProbationDoublesIt) {
  Probation probation;
  const Instant now{1h};
  for (const Duration after : {0s, 43s, 86s}) {
    probation.Extend(now + after);
    EXPECT_EQ(probation.ends_at(), now + after + 5s);
  }
  probation.Extend(now + 100s);
  EXPECT_EQ(probation.ends_at(), now + 110s);
}

}  // namespace
}  // namespace headwater
