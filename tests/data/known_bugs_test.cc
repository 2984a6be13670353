// Open bugs in how sites are kept supplied. None of them makes a sample done that wasn't trained.
#include <gtest/gtest.h>

#include "data/leased_run.h"
#include "global/head/report_pacer.h"
#include "main/known_bug.h"
#include "region/head/rounds.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

DataOptions OneSet(std::uint64_t size, std::uint64_t passes = 1, std::uint64_t batch = 4) {
  return {.sets = {{.name = "web", .size = size, .passes = passes}}, .batch = batch};
}

TEST(Leases, KnownBugAHubThatKeepsCrashingHoldsUpThePass) {
  LeasedRun run({});
  run.AddSite(0, 0.1, OneSet(3000));
  LeasedRun::Site& other = run.AddSite(1, 0.1, OneSet(3000));
  run.RunFor(10);
  run.Crash(other);
  for (int crash = 0; crash < 100; ++crash) {
    run.RestartHub(1);
    run.RunFor(3);
  }
  KnownBug([&] { EXPECT_EQ(run.positions().sets()[0].PassesDone(), 1U); });
  EXPECT_TRUE(run.Finish(100));
}

TEST(Leases, KnownBugASiteThatCanHandInNothingHoldsUpThePass) {
  LeasedRun run({});
  run.AddSite(0, 0.1, OneSet(3000));
  LeasedRun::Site& other = run.AddSite(0, 0.1, OneSet(3000));
  other.is_seated = false;
  run.RunFor(1000);
  KnownBug([&] { EXPECT_EQ(run.positions().sets()[0].PassesDone(), 1U); });
  run.Crash(other);
  EXPECT_TRUE(run.Finish(100));
}

TEST(Leases, KnownBugANewcomerGetsNothingWhileEachOtherSiteHasOneFileLeft) {
  std::vector<data::Taker> takers(5, {.samples_s = 1, .batch = 1, .unused = {1, 8}});
  takers.push_back({.samples_s = 20, .batch = 1});
  data::Deal(takers, {0, 1000}, {.least_s = 8, .most_s = 1200});
  const bool recalls = takers.front().due[0] == 0;
  KnownBug([&] { EXPECT_TRUE(recalls || takers.back().due[0] + takers.back().due[1] > 0); });
}

TEST(Leases, KnownBugAStreamsRegionLosesItsLeaseInAShortCut) {
  LeasedRun run({});
  for (std::uint32_t region = 0; region < 3; ++region)
    run.AddSite(region, 0.1, OneSet(300, 1, 1)).rows_of = [](std::uint64_t) { return 3000; };
  run.RunFor(10);  // The pass takes eight hours.
  ASSERT_FALSE(run.positions().sets()[0].LeaseOf(1).empty());
  run.CutOff(1, true);
  run.RunFor(60);
  KnownBug([&] { EXPECT_FALSE(run.positions().sets()[0].LeaseOf(1).empty()); });
}

TEST(Leases, KnownBugThreeRefusalsStallALoopOverAnEndlessSet) {
  LeasedRun run({});
  const LeasedRun::Site& site = run.AddSite(0, 0.1, OneSet(100, 0));
  run.RunFor(20);
  ASSERT_EQ(site.waited_s, 0);
  run.RefuseDeltasOf(0);
  run.RunFor(4);
  run.RefuseDeltasOf(0, false);
  run.RunFor(20);
  KnownBug([&] { EXPECT_EQ(site.waited_s, 0); });
}

TEST(Leases, KnownBugAPausedLoopsPlacesAreLeasedAndReturnedWithoutEnd) {
  LeasedRun run({});
  LeasedRun::Site& site = run.AddSite(0, 0.1, OneSet(500));
  run.RunFor(3);
  site.pauses = true;
  run.RunFor(60);
  const std::uint64_t before = run.ledger().size();
  run.RunFor(60);
  int leases = 0;
  for (std::uint64_t index = before + 1; index <= run.ledger().size(); ++index)
    leases += run.ledger().at(index).data().leased_size();
  KnownBug([&] { EXPECT_EQ(leases, 0); });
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

TEST(Deadlines, KnownBugADeadlineFromASlowFirstStepStands) {
  regional::Rounds rounds(2);
  Instant now;
  rounds.Enter(0, now);
  ASSERT_EQ(rounds.Advance(now += 1s).calls.size(), 1U);
  rounds.Pace(0, 25s);
  rounds.Offered(0, now += 24s);
  ASSERT_EQ(rounds.Advance(now).credits.size(), 1U);
  rounds.Delivered(0, now);
  ASSERT_TRUE(rounds.Advance(now).close);
  rounds.Folded(now);
  rounds.Pace(0, 20ms);
  KnownBug([&] { EXPECT_EQ(rounds.Advance(now + 5s).calls.size(), 1U); });
}

TEST(Deadlines, KnownBugASiteThatIsCalledBeforeItTellsItsPaceHangsUnseen) {
  regional::Rounds rounds(2);
  rounds.Enter(0, Instant());
  ASSERT_EQ(rounds.Advance(Instant() + 1s).calls.size(), 1U);
  rounds.Pace(0, 20ms);
  rounds.Advance(Instant() + 60s);
  KnownBug([&] { EXPECT_TRUE(rounds.hung(0)); });
}

}  // namespace
}  // namespace headwater
