#include "global/head/outbox.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <vector>

namespace headwater {
namespace {

// A hub that is behind has verdicts of versions that its region has yet to adopt.
TEST(Outbox, AModelThatStartsAnewHoldsNoEarlierDeltaWhereverItsVerdictIs) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 dice(seed);
    Outbox outbox;
    std::vector<VersionNumber> judged_at;  // By sequence, from 1.
    std::uint64_t closed = 0;
    std::uint64_t given_up = 0;
    VersionNumber newest = 0;
    VersionNumber adopted = 0;
    for (int turn = 0; turn < 50; ++turn) {
      if (dice() % 2 == 0) outbox.Add({0, 1, ++closed}, {});
      newest += dice() % 2;
      if (!outbox.empty() && dice() % 3 != 0) {
        proto::Judgement judgement;
        *judgement.mutable_delta() = outbox.unjudged().front().id();
        ASSERT_TRUE(outbox.Judge(judgement, newest));
        judged_at.push_back(newest);
      }
      if (adopted == newest || dice() % 3 != 0) continue;
      const bool anew = dice() % 4 == 0;
      if (anew) given_up = closed;
      const auto judged = static_cast<std::uint64_t>(
          std::ranges::upper_bound(judged_at, ++adopted) - judged_at.begin());
      ASSERT_EQ(outbox.Settle(adopted, anew).sequence, std::max(given_up, judged)) << seed;
    }
  }
}

}  // namespace
}  // namespace headwater
