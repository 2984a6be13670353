#include <gtest/gtest.h>

#include "global/leader/closing.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

// Of a run at version 50, while a hub with work holds `applied`.
Closing StageWhileBehindAt(std::uint64_t applied, bool run_stops, bool is_sealed = false) {
  const ClusterConfig config{.regions = {{.name = "north", .replica = true}, {.name = "south"}}};
  Instant now(1h);
  HubRoster roster(config, now);
  proto::Report report;
  report.set_nonce(1);
  report.set_leaving(run_stops);
  report.set_idle(true);
  report.set_voting(true);
  report.set_current(true);
  report.mutable_applied()->set_number(50);
  roster.Take(0, report, now);
  report.set_voting(false);
  report.set_current(false);
  report.set_open_base(applied);
  if (is_sealed) report.add_deltas()->mutable_id()->set_region(1);
  report.mutable_applied()->set_number(applied);
  roster.Take(1, report, now);
  roster.SetTime(now += 10ms);
  const Ledger ledger;
  return Closer(ledger, roster).Review(now);
}

TEST(ClosingStage, OnlyARunThatStopsWaitsForTheOpenDeltaOfAHubThatIsALittleBehind) {
  EXPECT_EQ(StageWhileBehindAt(47, /*run_stops=*/true), Closing::kAfterLastWork);
  EXPECT_EQ(StageWhileBehindAt(20, /*run_stops=*/true), Closing::kNotDue);
  EXPECT_EQ(StageWhileBehindAt(47, /*run_stops=*/false), Closing::kNotDue);
}

TEST(ClosingStage, OnlyARunThatStopsWaitsForTheSealedWorkOfAHubThatIsBehind) {
  for (const std::uint64_t applied : {20, 47}) {
    EXPECT_EQ(StageWhileBehindAt(applied, /*run_stops=*/true, /*is_sealed=*/true),
              Closing::kAfterLastWork);
    EXPECT_EQ(StageWhileBehindAt(applied, /*run_stops=*/false, /*is_sealed=*/true),
              Closing::kNotDue);
  }
}

}  // namespace
}  // namespace headwater
