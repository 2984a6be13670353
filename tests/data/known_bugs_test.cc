// Open bugs in how sites are kept supplied. None of them makes a sample done that wasn't trained.
#include <gtest/gtest.h>

#include "data/leased_run.h"
#include "global/head/report_pacer.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

DataOptions OneSet(std::uint64_t size, std::uint64_t passes = 1, std::uint64_t batch = 4) {
  return {.sets = {{.name = "web", .size = size, .passes = passes}}, .batch = batch};
}

TEST(Leases, KnownBugFinishedSetsStayInEveryClaim) {
  LeasedRun run({});
  LeasedRun::Site& site = run.AddSite(0, 0.1, OneSet(40));
  ASSERT_TRUE(run.Finish(30));
  site.mixture = *Mixture::Open(OneSet(100'000), site.stock);
  run.RunFor(600);
  KnownBug([&] { EXPECT_EQ(site.stock.Claim().value().sets_size(), 1); });
}

TEST(DataReports, KnownBugTheirPaceIgnoresTheirSize) {
  constexpr std::size_t kBudgetBytes = 150'000 / 8;  // Of each second, for two hubs' reports.
  ReportPacer pacer;
  proto::Report report;
  for (std::int64_t sample = 0; sample < 50'000; ++sample) {
    if (sample % 200 == 0) report.mutable_demand()->add_bars();
    report.mutable_demand()->mutable_bars()->rbegin()->add_samples(1);
  }
  std::size_t sent = 0;
  for (Instant now; now < Instant() + 60s; now += 100ms)
    sent += pacer.Admit(report, /*votes=*/true, now) ? report.ByteSizeLong() : 0;
  KnownBug([&] { EXPECT_LT(2 * sent, 60 * kBudgetBytes); });
}

}  // namespace
}  // namespace headwater
