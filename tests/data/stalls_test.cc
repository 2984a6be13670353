// Holders that can't deliver must not hold up a pass, and slow ones must not lose their places.
#include <gtest/gtest.h>

#include <climits>
#include <numeric>
#include <random>

#include "client/site/long_batches.h"
#include "data/leased_run.h"
#include "main/known_bug.h"
#include "region/head/rounds.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using Site = LeasedRun::Site;

DataOptions OneSet(std::uint64_t size, std::uint64_t passes = 1, std::uint64_t batch = 4) {
  return {.sets = {{.name = "web", .size = size, .passes = passes}}, .batch = batch};
}

const data::SetPositions& SetOf(const LeasedRun& run) { return run.positions().sets().at(0); }

// Returns whether the first pass is over in time.
bool EndsPass(LeasedRun& run, int within_s, const std::function<void(int second)>& meanwhile) {
  for (int second = 0; second < within_s && SetOf(run).PassesOver() == 0; ++second) {
    meanwhile(second);
    run.RunFor(1);
  }
  return SetOf(run).PassesOver() > 0;
}

enum class Fault {
  kDies,
  kHangs,
  kHalfConnected,
  kNeverDelivers,
  kDropsWork,
  kSpoils,
  kCrashLoop,
  kRenamedCrashLoop,
  // These strike its whole region.
  kHubCrashLoop,
  kCut,
  kFlappingLink,
  kRefused,
  kDrained,
  kCount
};

struct Victim {
  Site* site = nullptr;
  DataOptions options;
  std::vector<Fault> faults;
  int every_s = 1;

  void Suffer(LeasedRun& run, Fault fault, int second) {
    const auto [region, step_s, name] = std::tuple(site->region, site->step_s, site->name);
    const bool is_due = second % every_s == 0;
    switch (fault) {
      case Fault::kDies:
        return run.Crash(*std::exchange(site, nullptr));
      case Fault::kHangs:
        if (!std::exchange(site->pauses, true)) site->mixture.Take(site->stock, 0);
        return;
      case Fault::kHalfConnected:
      case Fault::kNeverDelivers:
        (fault == Fault::kHalfConnected ? site->is_seated : site->delivers) = false;
        if (is_due) run.Redial(*site);
        return;
      case Fault::kDropsWork:
        site->drops_work = true;
        return;
      case Fault::kSpoils:
        site->trouble = [](const auto&) { return LeasedRun::Trouble::kSpoils; };
        return;
      case Fault::kCrashLoop:
      case Fault::kRenamedCrashLoop:
        site->delivers = false;
        if (!is_due) return;
        run.Crash(*site);
        site = &run.AddSite(region, step_s, options, fault == Fault::kCrashLoop ? name : "");
        site->delivers = false;
        return;
      case Fault::kHubCrashLoop:
        if (is_due) run.RestartHub(region);
        return;
      case Fault::kRefused:
        return run.RefuseDeltasOf(region);
      case Fault::kDrained:
        return run.Drain(region, true);
      default:
        return run.CutOff(region, fault == Fault::kCut || !is_due);
    }
  }
};

TEST(Stalls, OneSoundSiteEndsThePassThoughNoFaultHeals) {
  for (unsigned seed = 1; seed <= 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    constexpr std::uint64_t kSize = 1000;
    const std::uint64_t passes = random() % 3;
    const auto sound_region = static_cast<std::uint32_t>(random() % 3);
    LeasedRun run({.tick_s = 0.25});
    std::vector<Victim> victims(1 + random() % 5);
    for (Victim& victim : victims) {
      victim = {.options = OneSet(kSize, passes, 1U << random() % 6),
                .every_s = 2 + static_cast<int>(random() % 14)};
      victim.site = &run.AddSite(random() % 3, 0.25 * (1U << random() % 3), victim.options);
      const Fault end = victim.site->region == sound_region ? Fault::kHubCrashLoop : Fault::kCount;
      for (auto count = 1 + random() % 2; count > 0; --count)
        victim.faults.push_back(static_cast<Fault>(random() % static_cast<unsigned>(end)));
    }
    run.RunFor(1 + static_cast<double>(random() % 3));
    run.AddSite(sound_region, 0.25, OneSet(kSize, passes));
    const int leader_lasts_s = random() % 2 == 0 ? 7 : INT_MAX;
    const bool ended = EndsPass(run, 1800, [&](int second) {
      if (second % leader_lasts_s == 1) run.ChangeLeader();
      for (Victim& victim : victims) {
        for (const Fault fault : victim.faults) {
          if (victim.site != nullptr) victim.Suffer(run, fault, second);
        }
      }
    });
    ASSERT_TRUE(ended);
    const std::vector<int> marks = run.Marks(0, kSize);
    EXPECT_LE(std::ranges::count(marks, 0), SetOf(run).failed.count());  // Two sites may spoil it.
    EXPECT_EQ(std::reduce(marks.begin(), marks.end()),
              SetOf(run).Done().count() + SetOf(run).repeats);
  }
}

TEST(Stalls, SoundSitesOfAnyPaceRepeatNothing) {
  for (unsigned seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const std::uint64_t passes = 1U << random() % 5;
    const std::uint64_t size = 4096 / passes;
    LeasedRun run({.tick_s = 0.5, .period_s = 1.0 * (1U << random() % 7)});
    run.AddSite(random() % 3, 0.5, OneSet(size, passes));
    for (int count = 0; count < 5; ++count) {
      run.AddSite(random() % 3, 1U << random() % 8, OneSet(size, passes, 1U << random() % 4));
      run.RunFor(static_cast<double>(random() % 60));
      if (random() % 2 == 0) run.ChangeLeader();
      if (random() % 2 == 0) run.Redial(run.sites().front());
    }
    ASSERT_TRUE(run.Finish(1500));
    EXPECT_EQ(SetOf(run).repeats, 0U);
    EXPECT_EQ(std::ranges::count(run.Marks(0, size), passes), size);
  }
}

TEST(Stalls, OthersFaultsNeverMakeASiteWaitForAnEndlessSmallSet) {
  for (unsigned seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const DataOptions options = OneSet(104U << random() % 5, 0);
    LeasedRun run({});
    for (std::uint32_t site = 0; site < 5; ++site) run.AddSite(site % 3, 0.2, options);
    const Site& sound = run.AddSite(0, 0.2, options);
    for (int fault = 0; fault < 4; ++fault) {
      const auto region = static_cast<std::uint32_t>(1 + random() % 2);
      run.RunFor(3 + static_cast<double>(random() % 10));
      run.CutOff(region, true);
      run.Crash(run.sites().front());
      run.AddSite(random() % 3, 0.2, options);
      run.RunFor(static_cast<double>(random() % 30));
      run.CutOff(region, false);
    }
    EXPECT_EQ(sound.waited_s, 0);
    EXPECT_EQ(sound.outside, 0U);
  }
}

TEST(Stalls, AHubThatKeepsCrashingIsSilentAlsoToLeadersThatKeepChanging) {
  LeasedRun run({});
  run.AddSite(0, 0.1, OneSet(3000));
  Site& other = run.AddSite(1, 0.1, OneSet(3000));
  run.RunFor(10);
  run.Crash(other);
  EXPECT_TRUE(EndsPass(run, 65, [&](int second) {  // The work alone takes 57 s.
    if (second % 3 == 0) run.RestartHub(1);
    if (second % 10 == 0) run.ChangeLeader();
  }));
  EXPECT_EQ(SetOf(run).PassesDone(), 1U);
}

TEST(Stalls, ASiteThatReachesOnlyTheHeadIsSilentThoughItDialsAgain) {
  for (const std::uint32_t region : {0, 1}) {
    LeasedRun run({});
    run.AddSite(0, 0.1, OneSet(3000));
    Site& other = run.AddSite(region, 0.1, OneSet(3000));
    other.is_seated = false;
    run.RunFor(1);
    EXPECT_TRUE(EndsPass(run, 85, [&](int second) {  // The work alone takes 75 s.
      if (second % 4 == 0) run.Redial(other);
    }));
    EXPECT_EQ(SetOf(run).PassesDone(), 1U);
  }
}

TEST(Stalls, ASilentSiteKeepsWhatNoOtherWaitsFor) {
  LeasedRun run({});
  Site& site = run.AddSite(0, 0.1, OneSet(500));
  site.is_seated = false;
  run.RunFor(1000);
  site.is_seated = true;
  ASSERT_TRUE(run.Finish(10));
  EXPECT_EQ(site.trained, 500U);
}

TEST(Stalls, ANewcomerGetsAFileThoughEachOtherSiteHasOnlyOneLeft) {
  std::vector<data::Taker> takers(5, {.samples_s = 1, .batch = 1, .unused = {1, 8}});
  takers.push_back({.samples_s = 20, .batch = 1});
  data::Deal(takers, {0, 1000}, {.least_s = 8, .most_s = 1200});
  EXPECT_GT(takers.back().due[1], 0U);
}

TEST(Stalls, AYieldingTakerGetsAFileUnlessTheSoundOnesAreDownToTheirLast) {
  for (std::uint64_t each = 1; each <= 4; ++each) {
    std::vector<data::Taker> takers(2, {.samples_s = 0.01, .batch = 1, .unused = {each, 0}});
    takers.push_back({.samples_s = 20, .batch = 1, .yielding_samples_s = 20});
    data::Deal(takers, {}, {.least_s = 24, .most_s = 7200});
    EXPECT_EQ(takers.front().due[0], 1U);
  }
}

TEST(Stalls, AStreamsRegionHoldsHoursOfFilesAndKeepsThemInAShortCut) {
  LeasedRun run({});
  for (std::uint32_t region = 0; region < 3; ++region)
    run.AddSite(region, 0.1, OneSet(3000, 1, 1)).rows_of = [](std::uint64_t) { return 300; };
  run.RunFor(200);  // The pass takes eight hours.
  run.CutOff(1, true);
  run.RunFor(60);
  EXPECT_GT(SetOf(run).LeaseOf(1).count(), 120U);
  EXPECT_GT(SetOf(run).free.count(), 1000U);
}

TEST(Stalls, AStreamsRegionKeepsItsLeaseInAShortCutBeforeAnyFileHasEnded) {
  LeasedRun run({});
  for (std::uint32_t region = 0; region < 3; ++region)
    run.AddSite(region, 0.1, OneSet(300, 1, 1)).rows_of = [](std::uint64_t) { return 3000; };
  run.RunFor(10);  // The pass takes eight hours.
  ASSERT_FALSE(SetOf(run).LeaseOf(1).empty());
  run.CutOff(1, true);
  run.RunFor(60);
  EXPECT_FALSE(SetOf(run).LeaseOf(1).empty());
}

TEST(Stalls, ThreeRefusalsDoNotStallALoopOverAnEndlessSet) {
  LeasedRun run({});
  const Site& site = run.AddSite(0, 0.1, OneSet(100, 0));
  run.RunFor(20);
  run.RefuseDeltasOf(0);
  run.RunFor(4);
  run.RefuseDeltasOf(0, false);
  run.RunFor(20);
  EXPECT_EQ(site.waited_s, 0);
}

TEST(Stalls, KnownBugASiteWaitsWhenItsHubReturnsWithoutALease) {
  LeasedRun run({});
  run.AddSite(0, 0.1, OneSet(104, 0));
  const Site& site = run.AddSite(1, 0.1, OneSet(104, 0));
  run.RunFor(10);
  run.CutOff(1, true);
  run.RunFor(40);
  ASSERT_EQ(site.waited_s, 0);
  run.RestartHub(1);
  run.CutOff(1, false);
  run.RunFor(20);
  KnownBug([&] { EXPECT_EQ(site.waited_s, 0); });
  EXPECT_LT(site.waited_s, 6);
}

TEST(Stalls, AFileThatHasEndedOutlastsAStepOnAnotherSet) {
  LongBatches files;
  data::Trained work;
  files.Begin(1, 1, {{7, {{0, 1}}}});
  ASSERT_TRUE(files.End(1));
  files.OnStep(/*has_tokens=*/true, work);
  files.OnEnding();
  ASSERT_TRUE(files.has(1));
  files.OnStep(/*has_tokens=*/true, work);
  files.OnEnding();
  EXPECT_TRUE(files.has(1));
  EXPECT_TRUE(files.IsInLastStep());
  files.OnSeal(1, work);
  EXPECT_FALSE(files.has(1));
  EXPECT_EQ(data::Finished(work).at(7), (data::Spans{{0, 1}}));
}

TEST(Stalls, AtTheEndOfTheLastPassACutOffSiteWaitsForTheRunsWord) {
  LeasedRun run({});
  const Site& other = run.AddSite(0, 0.1, OneSet(2000));
  const Site& site = run.AddSite(1, 0.1, OneSet(2000));
  run.RunFor(20);  // The pass takes 25 s.
  run.CutOff(1, true);
  run.RunFor(300);
  ASSERT_EQ(other.supply, Supply::kDone);
  EXPECT_EQ(site.supply, Supply::kEnding);
  run.CutOff(1, false);
  EXPECT_TRUE(run.Finish(20));
}

TEST(Stalls, KnownBugNoSiteWaitsForAHubThatHasALeaderButNoSamples) {
  LeasedRun run({});
  const Site& site = run.AddSite(0, 0.1, OneSet(104, 0));
  run.RunFor(10);
  run.lets_through = [](const auto&) { return false; };
  run.RunFor(60);
  KnownBug([&] { EXPECT_EQ(site.waited_s, 0); });
  EXPECT_LT(site.waited_s, 17);
}

TEST(Stalls, AnIdleRunMovesNoLeases) {
  for (std::uint32_t sites = 1; sites <= 4; ++sites) {
    LeasedRun run({});
    for (std::uint32_t site = 0; site < sites; ++site)
      run.AddSite(site % 3, 0.1 * (1 + site), OneSet(500, sites % 2));
    run.RunFor(3);
    for (Site& site : run.sites()) site.pauses = true;
    run.RunFor(60);
    const std::uint64_t before = run.ledger().size();
    run.RunFor(600);
    for (std::uint64_t index = before + 1; index <= run.ledger().size(); ++index)
      ASSERT_EQ(run.ledger().at(index).data().leased_size(), 0);
  }
}

TEST(Deadlines, OneFromASlowFirstStepFollowsThePace) {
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
  EXPECT_EQ(rounds.Advance(now + 5s).calls.size(), 1U);
}

TEST(Deadlines, ASiteThatIsCalledBeforeItTellsItsPaceIsSeenToHang) {
  regional::Rounds rounds(2);
  rounds.Enter(0, Instant());
  ASSERT_EQ(rounds.Advance(Instant() + 1s).calls.size(), 1U);
  rounds.Pace(0, 20ms);
  rounds.Advance(Instant() + 60s);
  EXPECT_TRUE(rounds.hung(0));
}

}  // namespace
}  // namespace headwater
