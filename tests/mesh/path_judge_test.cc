#include "mesh/path_judge.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

using namespace std::chrono_literals;

class PathJudgeTest : public testing::Test {
 protected:
  // Whether the path counts as lossy after that time, with this part of its bytes sent again.
  bool LossyAfter(Duration time, std::uint64_t percent) {
    WireUse use;
    use.stream_bytes_out = 100'000;
    use.retransmitted_bytes = 1000 * percent;
    for (const Instant end = now_ + time; now_ < end;) judge_.Note(use, 100ms, now_ += 100ms);
    return judge_.lossy(now_);
  }

  bool LossyAfterIdling(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) judge_.Note({}, 100ms, now_ += 100ms);
    return judge_.lossy(now_);
  }

  PathJudge judge_;
  Instant now_ = Instant() + 1h;
};

TEST_F(PathJudgeTest, NoticesHeavyLossInSecondsAndTriesAgainAfterAMinute) {
  EXPECT_FALSE(LossyAfter(60s, 0));
  EXPECT_TRUE(LossyAfter(8s, 25));
  EXPECT_TRUE(LossyAfter(55s, 0));
  EXPECT_FALSE(LossyAfter(15s, 0));
}

TEST_F(PathJudgeTest, BearsLightLossAndTheEndOfACutSession) {
  EXPECT_FALSE(LossyAfter(600s, 10));
  EXPECT_FALSE(LossyAfter(2s, 100));
  judge_.OnClosed();
  EXPECT_FALSE(LossyAfter(10s, 0));
}

TEST_F(PathJudgeTest, OneBurstOfLossIsNoVerdictOnAPathThatThenIdles) {
  EXPECT_FALSE(LossyAfterIdling(1s));
  EXPECT_FALSE(LossyAfter(300ms, 50));
  EXPECT_FALSE(LossyAfterIdling(4s));
  EXPECT_FALSE(LossyAfter(200ms, 50)) << "the next transfer begins with a few losses too";
  EXPECT_FALSE(LossyAfter(10s, 0));
}

TEST_F(PathJudgeTest, LossInEachBurstIsOne) {
  EXPECT_FALSE(LossyAfterIdling(1s));
  EXPECT_FALSE(LossyAfter(1s, 25));
  LossyAfterIdling(5s);
  EXPECT_TRUE(LossyAfter(1s, 25));
}

}  // namespace
}  // namespace headwater
