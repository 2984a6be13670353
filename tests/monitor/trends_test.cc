#include "monitor/trends.h"

#include <gtest/gtest.h>

#include "monitor/samples.h"
#include "monitor/summary.h"

namespace headwater {
namespace {

class TrendsTest : public testing::Test {
 protected:
  // A version of 1,000 tokens every `period_s`, or none if that is 0.
  void Pass(int seconds, int period_s) {
    for (int second = 1; second <= seconds; ++second) {
      if (period_s > 0 && second % period_s == 0) ++version_;
      HubStatus status = SampleStatus(0, version_);
      status.mesh.wire_bytes_out = bytes_ += 125'000;
      trends_.Add(status, now_ += Trends::kEvery);
    }
  }

  Trends trends_;
  Instant now_;
  std::uint64_t version_ = 0;
  std::uint64_t bytes_ = 0;
};

TEST_F(TrendsTest, GoodputHoldsBetweenVersionsFallsInAnOutageAndReturns) {
  Pass(219, 20);
  EXPECT_DOUBLE_EQ(trends_.rates().period_s, 20);
  EXPECT_DOUBLE_EQ(trends_.rates().goodput_tokens_s, 50);
  Pass(120, 0);
  EXPECT_EQ(trends_.rates().goodput_tokens_s, 0);
  Pass(10, 5);
  EXPECT_DOUBLE_EQ(trends_.rates().goodput_tokens_s, 200);
}

TEST_F(TrendsTest, OneStrayVersionInAnOutageLeavesTheNextOverdue) {
  Pass(30, 1);
  Pass(20, 20);
  Pass(20, 0);
  EXPECT_TRUE(IsOverdue(20, trends_.rates().period_s));
  Pass(20, 20);
  EXPECT_DOUBLE_EQ(trends_.rates().period_s, 40);
}

TEST_F(TrendsTest, ARegionWhoseWorkIsRefusedNowIsNamed) {
  HubStatus status = SampleStatus(0, 1);
  status.region.sites = {{.name = "site", .state = "training", .refused_tokens = 1'000'000}};
  const auto warnings_after = [&](std::uint64_t SiteStatus::*grows) {
    for (int second = 0; second < 45; ++second) {
      status.region.sites[0].*grows += 100;
      trends_.Add(status, now_ += Trends::kEvery);
    }
    return Summarize(status, trends_.rates(), SampleConfig(1)).warnings_size();
  };
  EXPECT_EQ(warnings_after(&SiteStatus::tokens), 0);
  EXPECT_EQ(warnings_after(&SiteStatus::refused_tokens), 1);
  EXPECT_EQ(warnings_after(&SiteStatus::tokens), 0);
}

TEST_F(TrendsTest, LinkUseSurvivesCountersThatStartAgainAndHistoryIsBounded) {
  Pass(3000, 1);
  bytes_ = 0;
  Pass(3, 1);
  EXPECT_DOUBLE_EQ(trends_.rates().out_mbit_s, 1);
  EXPECT_EQ(trends_.points().size(), Trends::kPoints);
}

}  // namespace
}  // namespace headwater
