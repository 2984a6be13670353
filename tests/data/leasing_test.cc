#include <gtest/gtest.h>

#include <numeric>

#include "data/leased_run.h"
#include "data/order.h"
#include "ledger/data_history.h"

namespace headwater {
namespace {

DataOptions OneSet(std::uint64_t size, std::uint64_t passes = 1) {
  return {.sets = {{.name = "web", .size = size, .passes = passes}}, .batch = 4};
}

// Each region has two sites, and together they train 70 samples a second.
void AddSites(LeasedRun& run, const DataOptions& options) {
  for (std::uint32_t site = 0; site < 6; ++site)
    run.AddSite(site / 2, 0.2 * (1U << site / 2), options);
}

void ExpectEach(const LeasedRun& run, std::uint64_t size, int times) {
  EXPECT_EQ(std::ranges::count(run.Marks(0, size), times), size);
  EXPECT_EQ(run.positions().sets().at(0).repeats, 0U);
}

TEST(Leases, UnevenSitesFinishAPassTogether) {
  LeasedRun run({});
  AddSites(run, OneSet(20'003));
  run.RunFor(275);
  for (const auto& site : run.sites()) EXPECT_EQ(site.waited_s, 0);
  ASSERT_TRUE(run.Finish(17));  // The work alone takes 286 s.
  ExpectEach(run, 20'003, 1);
}

TEST(Leases, NoStepWaitsBetweenPassesOfAnySize) {
  for (const std::uint64_t size : {1, 50, 700, 5000}) {
    LeasedRun run({});
    AddSites(run, OneSet(size, 15'000 / size));
    run.RunFor(170);
    for (const auto& site : run.sites()) EXPECT_EQ(site.waited_s, 0) << size;
    ASSERT_TRUE(run.Finish(60)) << size;
    ExpectEach(run, size, static_cast<int>(15'000 / size));
  }
}

TEST(Leases, LatecomersShareTheFirstPassBeforeTheyBeginTheNext) {
  LeasedRun run({});
  for (std::uint32_t region = 0; region < 3; ++region) {
    run.AddSite(region, 0.1, OneSet(1200, 0));
    run.RunFor(1);
  }
  run.RunFor(9);
  const std::vector<int> marks = run.Marks(0, 1200);
  EXPECT_GT(std::ranges::count(marks, 1), 1000);
  EXPECT_EQ(std::ranges::max(marks), 1);
}

TEST(Leases, NoRegionHasMoreThanItsShareOfWhatIsLeft) {
  LeasedRun run({});
  AddSites(run, OneSet(100'000));
  while (run.now_s() < 1300) {
    run.RunFor(10);
    const data::SetPositions& set = run.positions().sets().at(0);
    for (std::uint32_t region = 0; region < 3; ++region) {
      ASSERT_LE(set.LeaseOf(region).count(), (100'000 - set.Done().count()) * (4 >> region) / 7);
    }
  }
}

TEST(Leases, ARegionAlwaysHasAnHourInHandInALongPass) {
  LeasedRun run({.tick_s = 0.5, .period_s = 2});
  AddSites(run, OneSet(10'000'000));
  while (run.now_s() < 4000) {
    run.RunFor(50);
    ASSERT_GT(run.positions().sets().at(0).LeaseOf(1).count(), 20U * 3700);
  }
}

TEST(Leases, AnHoursCutCausesNoWaitAndNoOverlap) {
  LeasedRun run({.tick_s = 0.5, .period_s = 2});
  AddSites(run, OneSet(10'000'000));
  run.RunFor(2800);  // Just before a refill.
  run.CutOff(1, true);
  run.RunFor(1800);
  run.RestartHub(1);
  run.RunFor(1800);
  run.CutOff(1, false);
  run.RunFor(10);
  for (const auto& site : run.sites())
    EXPECT_EQ(site.waited_s + static_cast<double>(site.outside), 0);
  EXPECT_EQ(std::ranges::max(run.Marks(0, 10'000'000)), 1);
}

TEST(Leases, ACutThatOutlastsTheLeasesGivesRecordedRepeatsAndNoWait) {
  LeasedRun run({});
  AddSites(run, OneSet(30'000));
  run.RunFor(20);
  run.CutOff(1, true);
  run.RunFor(350);
  const LeasedRun::Site& site = *std::next(run.sites().begin(), 2);
  EXPECT_GT(site.outside, 0U);
  EXPECT_EQ(site.waited_s, 0);
  run.CutOff(1, false);
  ASSERT_TRUE(run.Finish(200));
  const std::vector<int> marks = run.Marks(0, 30'000);
  EXPECT_EQ(std::ranges::min(marks), 1);
  EXPECT_EQ(std::reduce(marks.begin(), marks.end()), 30'000 + run.positions().sets()[0].repeats);
}

TEST(Leases, WorkOnALeaseThatHasReturnedIsARepeat) {
  LeasedRun run({});
  AddSites(run, OneSet(1000));
  run.RunFor(5);
  run.CutOff(1, true);
  run.RunFor(60);
  ASSERT_EQ(run.positions().sets()[0].PassesDone(), 1U);
  ExpectEach(run, 1000, 1);
  run.CutOff(1, false);
  run.RunFor(5);
  EXPECT_GT(run.positions().sets()[0].repeats, 0U);
  EXPECT_EQ(std::ranges::count(run.Marks(0, 1000), 2), run.positions().sets()[0].repeats);
}

TEST(Leases, CrashesOfSitesAndHubsCauseNoRepeats) {
  LeasedRun run({});
  AddSites(run, OneSet(20'000));
  for (std::uint32_t turn = 0; turn < 12; ++turn) {
    run.RunFor(17.3);
    const auto [region, name] = std::pair(run.sites().front().region, run.sites().front().name);
    run.Crash(run.sites().front());
    run.AddSite(region, 0.3, OneSet(20'000), turn % 2 == 0 ? name : "");
    if (turn % 4 == 0) run.RestartHub(turn % 3);
  }
  ASSERT_TRUE(run.Finish(100));
  ExpectEach(run, 20'000, 1);
}

TEST(Leases, AHungLoopDoesNotKeepAPassFromEnding) {
  LeasedRun run({});
  AddSites(run, OneSet(5000));
  run.RunFor(10);
  LeasedRun::Site& hung = run.sites().front();
  ASSERT_EQ(hung.mixture.Take(hung.stock, 0).samples.size(), 4U);
  hung.pauses = true;
  run.RunFor(120);
  EXPECT_EQ(run.positions().sets()[0].Done().count(), 4996U);
  run.RunFor(200);
  ExpectEach(run, 5000, 1);
}

TEST(Leases, ARegionWhoseWorkIsAlwaysRefusedDoesNotKeepAPassFromEnding) {
  LeasedRun run({});
  AddSites(run, OneSet(3000));
  run.RefuseDeltasOf(0);
  ASSERT_TRUE(run.Finish(120));  // The others need 100 s.
  ExpectEach(run, 3000, 1);
}

TEST(Leases, ADrainedHubDoesNotKeepAPassFromEnding) {
  LeasedRun run({});
  AddSites(run, OneSet(3000));
  run.RunFor(10);
  run.Drain(0, true);
  ASSERT_TRUE(run.Finish(150));
  ExpectEach(run, 3000, 1);
}

TEST(Leases, ADrainOfTheWholeRunRepeatsNothing) {
  LeasedRun run({});
  AddSites(run, OneSet(3000));
  for (const bool is_drained : {true, false}) {
    run.RunFor(is_drained ? 10 : 150);
    for (std::uint32_t region = 0; region < 3; ++region) run.Drain(region, is_drained);
  }
  ASSERT_TRUE(run.Finish(20));
  ExpectEach(run, 3000, 1);
}

TEST(Leases, ARestoreReturnsWhatItUndoesButNotWhatIsBarred) {
  LeasedRun run({.period_s = 0.2});
  AddSites(run, OneSet(10'000));
  ASSERT_TRUE(run.Finish(200));
  proto::DataQuery query;
  query.set_first_version(400);
  query.set_last_version(410);
  data::Ranges spike;
  const proto::DataAnswer answer = *AnswerOf(run.ledger(), query);
  for (const auto& row : answer.rows()) spike.Add(data::Ranges(row.places()));
  ASSERT_NEAR(static_cast<double>(spike.count()), 11 * 14, 12);
  proto::DataBar bar;
  *bar.mutable_places() = data::Encode(spike);
  run.Bar(bar);
  run.RunFor(1);

  run.Restore(300);
  run.RunFor(1);
  EXPECT_EQ(run.positions().sets()[0].PassesDone(), 0U);
  ASSERT_TRUE(run.Finish(200));
  const std::vector<int> marks = run.Marks(0, 10'000);
  const data::Order order(run.positions().sets()[0].spec);
  for (std::uint64_t place = 0; place < 10'000; ++place) {
    ASSERT_EQ(marks[order.SampleAt(place)], spike.Has(place) ? 0 : 1);
  }
}

TEST(Leases, BarredSamplesAreLeftOutOfEveryPass) {
  for (const std::uint64_t barred : {300, 2995, 3000}) {
    LeasedRun run({});
    proto::DataBar bar;
    *bar.mutable_samples() = data::Encode(data::Spans{{0, barred}});
    run.Bar(bar);
    AddSites(run, OneSet(3000, 2));
    ASSERT_TRUE(run.Finish(200)) << barred;
    const std::vector<int> marks = run.Marks(0, 3000);
    for (std::uint64_t index = 0; index < 3000; ++index)
      ASSERT_EQ(marks[index], index < barred ? 0 : 2);
  }
}

TEST(Leases, AMixtureFollowsItsScheduleWithoutAWait) {
  LeasedRun run({});
  AddSites(run, {.sets = {{.name = "web", .size = 100'000},
                          {.name = "code", .size = 100'000, .weights = {{100, 0}, {100, 0.5}}}},
                 .batch = 4});
  run.RunFor(99);
  EXPECT_EQ(std::ranges::max(run.Marks(1, 100'000)), 0);
  run.RunFor(102);
  EXPECT_NEAR(static_cast<double>(std::ranges::count(run.Marks(1, 100'000), 1)), 7000.0 / 3, 50);
  for (const auto& site : run.sites()) EXPECT_EQ(site.waited_s, 0);
}

TEST(Leases, AMixtureOfManySetsHasNoWaitsAndNoRepeats) {
  LeasedRun run({.tick_s = 1, .period_s = 1});
  DataOptions options{.batch = 60};
  for (int set = 0; set < 30; ++set) {
    options.sets.push_back({.name = std::to_string(set), .size = 10'000});
  }
  for (const std::uint32_t region : {0, 0, 1}) run.AddSite(region, 0.5, options);
  run.RunFor(100);
  for (const auto& site : run.sites()) {
    EXPECT_GT(site.trained, 10'000U);
    EXPECT_EQ(site.outside, 0U);
    EXPECT_EQ(site.waited_s, 0);
  }
}

TEST(Leases, SetsOfOtherContentAreNotSplitAndOneNameAndSizeIsOneSet) {
  LeasedRun run({});
  const auto add = [&run](const char* name, const char* content) {
    return &run.AddSite(0, 0.1,
                        {.sets = {{.name = name, .content = content, .size = 500}}, .batch = 4});
  };
  add("train", "ours");
  add("other", "theirs");
  ASSERT_TRUE(run.Finish(30));
  for (const auto& site : run.sites()) EXPECT_EQ(site.trained, 500U);
  LeasedRun::Site* copy = add("train", "reordered");
  run.RunFor(5);
  EXPECT_FALSE(copy->mixture.IsReady(copy->stock, 0).ok());
  EXPECT_EQ(copy->trained, 0U);
}

TEST(Leases, ASiteThatAsksForMorePassesReopensASet) {
  LeasedRun run({});
  run.AddSite(0, 0.1, OneSet(200));
  ASSERT_TRUE(run.Finish(30));
  run.AddSite(1, 0.1, OneSet(200, 3));
  ASSERT_TRUE(run.Finish(30));
  ExpectEach(run, 200, 3);
}

TEST(Leases, EveryEntryGivesThePositionsThatFollowingTheLedgerDoes) {
  LeasedRun run({.period_s = 0.1});
  run.RunFor(30);
  AddSites(run, OneSet(3000, 2));
  run.RunFor(60);
  data::Positions followed;
  for (std::uint64_t index = 1; index <= run.ledger().size(); ++index) {
    followed.Follow(run.ledger().at(index));
    ASSERT_EQ(PositionsAt(run.ledger(), index)->State().SerializeAsString(),
              followed.State().SerializeAsString());
  }
}

TEST(Leases, BadOptionsAreRefusedByName) {
  const auto refusal = [](const DataSet& set, std::uint64_t batch = 1) {
    Stock stock(1);
    return Mixture::Open({.sets = {{.name = "a", .size = 5}, set}, .batch = batch}, stock)
        .error()
        .message;
  };
  for (const auto& [message, cause] : std::vector<std::pair<std::string, std::string>>{
           {refusal({.name = "b", .size = 5}, 0), "a batch has 0"},
           {refusal({.name = "b"}), "has 0 samples"},
           {refusal({.size = 5}), "needs a name"},
           {refusal({.name = "a", .size = 5}), "an earlier one"},
           {refusal({.name = "b", .size = 5, .block = 0}), "block is 0"},
           {refusal({.name = "b", .size = 5, .passes = UINT64_MAX}), "past the limit"},
           {refusal({.name = "b", .size = 5, .weights = {{0, -1}}}), "weights"}}) {
    EXPECT_NE(message.find(cause), std::string::npos) << message;
  }
}

}  // namespace
}  // namespace headwater
