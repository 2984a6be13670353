#include "monitor/metrics.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "monitor/samples.h"

namespace headwater {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

TEST(Metrics, AHubThatStillFetchesTheLedgerShowsNoTotalOfIt) {
  HubStatus status = SampleStatus(0);
  EXPECT_THAT(MetricsText(status, {}, SampleConfig(3)), HasSubstr("acknowledged_tokens_total"));
  status.recovered = false;
  EXPECT_THAT(MetricsText(status, {}, SampleConfig(3)),
              Not(HasSubstr("acknowledged_tokens_total")));
}

TEST(Metrics, TheLeadersClockDatesOnlyAVersionThatWasNotSeenToCome) {
  HubStatus status = SampleStatus(0);
  status.version_time_s = std::time(nullptr) - 5000;
  EXPECT_THAT(MetricsText(status, {}, SampleConfig(3)),
              ContainsRegex("version_age_seconds[^ ]* 5[0-9]{3}"));
  EXPECT_THAT(MetricsText(status, {.saw_a_version = true}, SampleConfig(3)),
              ContainsRegex("version_age_seconds[^ ]* 1\n"));
}

}  // namespace
}  // namespace headwater
