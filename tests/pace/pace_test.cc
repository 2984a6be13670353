// What one weak region costs the others, in virtual time.
#include <gtest/gtest.h>

#include "main/known_bug.h"
#include "pace/paced_run.h"

namespace headwater::sim {
namespace {

constexpr RegionId kWeak = 4;
constexpr double kSettledS = 15;
constexpr double kMostSlower = 1.25;

double UsualPeriodS(std::size_t regions) {
  PacedRun run(regions);
  run.RunUntil(45);
  return run.PeriodsIn(kSettledS, 45).mean_s;
}

// What a region's work counted for: beside its own tokens, or those of one that keeps up if that is
// less.
double ShareOfThinWork(const PacedRun& run, RegionId region, double from_s, double to_s) {
  return std::min(run.Kept(region, from_s, to_s),
                  run.Counted(region, from_s, to_s) / run.Counted((region + 1) % 5, from_s, to_s));
}

TEST(Pace, EqualLinksAreBusyThroughout) {
  // Each carries 1.6 steps for a version.
  PacedRun run(5);
  run.RunUntil(45);
  EXPECT_GT(1.6 * run.StepsS(kSettledS, 45) / (45 - kSettledS), 0.85);
}

TEST(Pace, OnThinLinksTheSecondVersionTakesNoLongerThanTheFirst) {
  PacedRun run(5);
  for (RegionId region = 0; region < 5; ++region) run.SetLink(region, 0.1);
  run.RunUntil(100);
  EXPECT_GE(run.ledger().version(), 2);
}

TEST(Pace, HalfALinkSlowsTheOthersLittleAndKeepsItsWork) {
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.5);
  run.RunUntil(80);
  EXPECT_LT(run.PeriodsIn(kSettledS, 80).mean_s, kMostSlower * UsualPeriodS(5));
  EXPECT_GT(run.Kept(kWeak, kSettledS, 80), 0.95);
}

TEST(Pace, AFifthOfALinkSlowsNobodyAndRejoinsWhenItIsMended) {
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.2);
  run.RunUntil(60);
  const double usual_s = UsualPeriodS(5);
  EXPECT_LT(run.PeriodsIn(kSettledS, 60).mean_s, kMostSlower * usual_s);
  EXPECT_LT(run.PeriodsIn(kSettledS, 60).longest_s, 2 * usual_s);
  run.SetLink(kWeak, 1);
  run.RunUntil(250);
  EXPECT_GT(run.Kept(kWeak, 110, 130), 0.9);
  // It also does as much as another region. Rounds have random sizes, so this takes longer to see.
  EXPECT_GT(run.Counted(kWeak, 110, 250) / run.Counted(0, 110, 250), 0.9);
}

TEST(Pace, AFifthOfALinkKeepsItsWorkFresh) {
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.2);
  run.RunUntil(130);
  const auto applied = run.AppliedIn(kWeak, 70, 130);
  for (const PacedRun::Applied& delta : applied) EXPECT_LE(delta.age, 12) << delta.at_s;
  // Twelve in a row fit in a minute, so any minute has at least 11.
  ASSERT_GE(applied.size(), 11);
  const auto all = run.AppliedIn(kWeak, kSettledS, 130);
  EXPECT_LE(all.back().at_s - all.at(all.size() - 12).at_s, 60);
  // Without a sketch it is 16 to 38 versions old by then, and counts for a fifth.
  EXPECT_GT(ShareOfThinWork(run, kWeak, 70, 130), 0.4);
}

TEST(Pace, ALeaderOnAFifthOfALinkKeepsItsWorkAndVersionsGetTheirDigests) {
  PacedRun run(5);
  run.RunUntil(kSettledS);
  const RegionId thin = run.leader();
  run.SetLink(thin, 0.2);
  run.RunUntil(130);
  ASSERT_EQ(run.leader(), thin);
  EXPECT_GT(ShareOfThinWork(run, thin, 70, 130), 0.4);
  for (std::uint64_t version = 1; version + 3 < run.ledger().version(); ++version) {
    EXPECT_TRUE(run.ledger().Attested(version)) << version;
  }
}

TEST(Pace, AHubThatRestartsOnAFifthOfALinkStartsFromASketch) {
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.2);
  run.RunUntil(70);
  const VersionNumber shown = run.head(kWeak).sketched().value().number;
  run.Restart(kWeak, 1);
  run.RunUntil(170);
  ASSERT_TRUE(run.head(kWeak).sketched());
  EXPECT_GT(run.head(kWeak).sketched()->number, shown);
  EXPECT_GT(ShareOfThinWork(run, kWeak, 130, 170), 0.4);
}

TEST(Pace, ARegionOnASketchIsGivenNoOlderVersionAfterAWorkerRestarts) {
  PacedRun run(5, /*spares=*/false, /*stripes=*/2);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.2);
  run.RunUntil(90);
  const VersionNumber shown = run.head(kWeak).sketched().value().number;
  ASSERT_LT(run.head(kWeak).applied().value().number, shown);
  run.RestartWorker(kWeak, 1, 1);
  run.RunUntil(190);  // The simulated region checks each version that it is given.
  EXPECT_GT(run.head(kWeak).sketched().value().number, shown);
}

TEST(Pace, AReplicaThatRebootsOnAFifthOfALinkKeepsItsWorkAndVotesOnceItIsNeeded) {
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.2);
  run.RunUntil(70);
  run.Reboot(kWeak, 1);
  run.RunUntil(170);
  EXPECT_GT(ShareOfThinWork(run, kWeak, 130, 170), 0.4);

  for (const RegionId region : {2, 3}) run.CutOff(region, 1000);
  run.RunUntil(175);
  const VersionNumber before = run.ledger().version().value();
  run.RunUntil(170 + 1.25 * run.StepsS(0, 170) / 0.2);
  EXPECT_GT(run.ledger().version(), before);
}

// Of a replica with spares, in the 100 s after its head has ended.
std::size_t AppliedOnAThinLinkAfter(void (PacedRun::*fault)(RegionId, double)) {
  PacedRun run(5, /*spares=*/true);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.5);
  run.RunUntil(50);
  (run.*fault)(kWeak, 5);
  run.RunUntil(150);
  return run.AppliedIn(kWeak, 55, 150).size();
}

TEST(Pace, AReplicaWithSparesThatRestartsOnHalfALinkSoonHasWorkApplied) {
  EXPECT_GT(AppliedOnAThinLinkAfter(&PacedRun::Restart), 0);
}

TEST(Pace, ASpareThatTakesOverAReplicaOnHalfALinkSoonHasWorkApplied) {
  EXPECT_GT(AppliedOnAThinLinkAfter(&PacedRun::TakeOver), 0);
}

TEST(Pace, KnownBugASpareWithNoCopyOnHalfALinkSoonHasWorkApplied) {
  const std::size_t applied = AppliedOnAThinLinkAfter(&PacedRun::TakeOverCold);
  KnownBug([&] { EXPECT_GT(applied, 0); });
}

TEST(Pace, AHubThatHasCaughtUpWithAnIdleRunGivesUpItsSketch) {
  constexpr double kCutS = kSettledS + 15;
  constexpr double kHealedS = kCutS + 70;
  PacedRun run(5);
  run.SetStep(kWeak, 1e6);  // It brings no work that would make another version.
  run.RunUntil(kCutS);
  run.CutOff(kWeak, kHealedS - kCutS);
  run.RunUntil(kHealedS - 15);
  for (RegionId region = 0; region < 5; ++region) run.Hang(region);
  std::optional<Version> sketched;
  for (int second = 0; second < 120; ++second) {
    run.RunUntil(kHealedS + second);
    if (run.head(kWeak).sketched()) sketched = run.head(kWeak).sketched();
  }
  EXPECT_EQ(sketched.value().number, run.ledger().version());
  EXPECT_EQ(run.head(kWeak).applied().value().number, run.ledger().version());
  EXPECT_FALSE(run.head(kWeak).sketched());
}

TEST(Pace, ARoundThatLastsSeveralVersionsSlowsNobody) {
  PacedRun run(5);
  run.SetStep(kWeak, 5);
  run.RunUntil(75);
  EXPECT_LT(run.PeriodsIn(kSettledS, 75).mean_s, 1.05 * UsualPeriodS(5));
  EXPECT_GE(run.AppliedIn(kWeak, kSettledS, 75).size(), 2);
}

TEST(Pace, ARegionThatWasCutOffCatchesUpWithoutSlowingTheOthersMuch) {
  constexpr double kHealedS = kSettledS + 30;
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.CutOff(kWeak, kHealedS - kSettledS);
  run.RunUntil(110);
  const double usual_s = UsualPeriodS(5);
  const auto applied = run.AppliedIn(kWeak, kHealedS, 110);
  ASSERT_FALSE(applied.empty());
  EXPECT_LT(applied.front().at_s - kHealedS, 1.3 * run.StepsS(kSettledS, kHealedS) + 2 * usual_s);
  EXPECT_LE(applied.back().age, 3);
  EXPECT_LT(run.PeriodsIn(kHealedS, 80).mean_s, kMostSlower * usual_s);
}

TEST(Pace, AfterALongCutWorkCountsInFullBeforeTheMissedStepsAreIn) {
  constexpr double kHealedS = kSettledS + 60;
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.CutOff(kWeak, kHealedS - kSettledS);
  const double fetched_s = kHealedS + 35;
  run.RunUntil(fetched_s);
  ASSERT_GT(run.StepsS(kSettledS, kHealedS), 30);
  const auto applied = run.AppliedIn(kWeak, fetched_s - 10, fetched_s);
  EXPECT_GE(applied.size(), 2);
  for (const PacedRun::Applied& delta : applied) EXPECT_LE(delta.age, 4) << delta.at_s;
}

TEST(Pace, ACrashLoopAtAnyTempoLeavesNoLongGap) {
  const double usual_s = UsualPeriodS(5);
  for (const bool of_leader : {false, true}) {
    for (const auto& [every_s, down_s] : {std::pair(1.0, 0.2), {2.5, 0.2}, {7.5, 2.0}}) {
      PacedRun run(5);
      run.RunUntil(kSettledS);
      const RegionId victim = (run.leader() + (of_leader ? 0 : 1)) % 5;
      for (int crash = 1; crash * every_s <= 30; ++crash) {
        run.Restart(victim, down_s);
        run.RunUntil(kSettledS + crash * every_s);
      }
      EXPECT_LT(run.PeriodsIn(kSettledS, kSettledS + 30).longest_s, 3 * usual_s)
          << every_s << " " << of_leader;
    }
  }
}

TEST(Pace, RegionsThatReachOnlyTheReplicasStopNobodyAndKeepTheirWork) {
  constexpr RegionId kReplicas = 5;
  constexpr RegionId kRegions = 11;
  PacedRun run(kRegions);
  run.RunUntil(45);
  for (RegionId one = kReplicas; one < kRegions; ++one) {
    for (RegionId other = kReplicas; other < one; ++other) run.Cut(one, other, 1000);
  }
  run.RunUntil(160);
  // Five owners need about 6 s for a version, and a cut that is held up takes 5 s more.
  EXPECT_LT(run.PeriodsIn(45, 75).longest_s, 20);
  EXPECT_LT(run.PeriodsIn(75, 160).longest_s, 10);
  EXPECT_GT(run.Kept(kRegions - 1, 75, 160), 0.9);
}

TEST(Pace, ALeaderThatCannotReachARegionGivesWayToAReplicaThatCan) {
  constexpr RegionId kFar = 5;
  PacedRun run(6);
  run.RunUntil(kSettledS);
  const RegionId first = run.leader();
  run.Cut(first, kFar, 1000);
  run.RunUntil(60);
  const RegionId second = run.leader();
  EXPECT_NE(second, first);
  run.RunUntil(120);
  EXPECT_EQ(run.leader(), second);
  EXPECT_GT(run.Kept(kFar, 80, 120), 0.9);
}

// The simulator has no relays, so a cut is a missing route.
TEST(Pace, ALeaderGivesWayToAReplicaThatReachesTheOnlyWork) {
  constexpr RegionId kWorking = 5;
  constexpr RegionId kIdle = 6;
  PacedRun run(7);
  run.RunUntil(kSettledS);
  run.Cut(run.leader(), kWorking, 1000);
  run.Hang(kIdle);
  for (RegionId replica = 0; replica < kWorking; ++replica) run.Hang(replica);
  run.RunUntil(160);
  EXPECT_GT(run.Counted(kWorking, 100, 160), 0);
}

TEST(Pace, AHubCatchesUpWithVersionsThatComeFasterThanAFetchTakes) {
  PacedRun run(5);
  for (RegionId region = 0; region < 5; ++region) {
    run.SetLink(region, 6);
    run.SetStep(region, 0.06);
  }
  run.RunUntil(8);
  run.CutOff(kWeak, 5);
  for (int second = 30; second < 45; ++second) {
    run.RunUntil(second);
    EXPECT_GE(run.head(kWeak).applied().value().number + 2, run.ledger().version()) << second;
  }
}

TEST(Pace, ThreeRegionsThatRejoinAtOnceHaveWorkAppliedWithinHalfAMinute) {
  constexpr double kHealedS = kSettledS + 100;
  PacedRun run(8);
  run.RunUntil(kSettledS);
  for (const RegionId region : {5, 6, 7}) run.CutOff(region, kHealedS - kSettledS);
  run.RunUntil(kHealedS + 30);
  for (const RegionId region : {5, 6, 7}) {
    EXPECT_FALSE(run.AppliedIn(region, kHealedS, kHealedS + 30).empty()) << region;
  }
}

constexpr double kFallenShare = 0.03;

// Whether a version comes in so many of the usual periods, scaled to the links' fall, whenever in a
// period they fall.
bool GoesOnAfterAllLinksFall(double periods) {
  const double limit_s = periods * UsualPeriodS(5) / kFallenShare;
  return std::ranges::all_of(std::array{kSettledS, kSettledS + 1, kSettledS + 2}, [&](double at_s) {
    PacedRun run(5);
    run.RunUntil(at_s);
    const VersionNumber before = run.ledger().version().value();
    for (RegionId region = 0; region < 5; ++region) run.SetLink(region, kFallenShare);
    run.RunUntil(at_s + limit_s);
    return run.ledger().version() > before;
  });
}

TEST(Pace, WhenAllLinksFallShardsDoNotFollowEachReportAndAVersionThatIsNearlyInStays) {
  EXPECT_TRUE(GoesOnAfterAllLinksFall(2));
}

TEST(Pace, KnownBugWhenAllLinksFallAVersionTakesLittleMoreThanItsBytesNeed) {
  const bool goes_on = GoesOnAfterAllLinksFall(1.25);
  KnownBug([&] { EXPECT_TRUE(goes_on); });
}

constexpr double kNeededAtS = 80;

void ComeToNeedAThinReplica(PacedRun& run) {
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.2);
  run.RunUntil(kNeededAtS);
  for (const RegionId region : {2, 3}) run.CutOff(region, 1000);
}

TEST(Pace, AMajorityWaitsForAThinReplicaNoLongerThanItsLinkNeeds) {
  PacedRun run(5);
  ComeToNeedAThinReplica(run);
  const VersionNumber before = run.ledger().version().value();
  run.RunUntil(kNeededAtS + 1.25 * run.StepsS(0, kNeededAtS) / 0.2);
  EXPECT_GT(run.ledger().version(), before);
}

// The 8 bits of an outage's version take so long that the work of that time is long too.
TEST(Pace, AMajorityWithAThinReplicaComesToASteadyPace) {
  PacedRun run(5);
  ComeToNeedAThinReplica(run);
  run.RunUntil(600);
  EXPECT_LT(run.PeriodsIn(480, 600).longest_s, 2 * UsualPeriodS(5) / 0.2);
}

TEST(Pace, KnownBugVersionsGoOnWhenTheMajorityComesToNeedAThinReplica) {
  PacedRun run(5);
  ComeToNeedAThinReplica(run);
  run.RunUntil(170);
  KnownBug([&] { EXPECT_LT(run.PeriodsIn(80, 170).longest_s, 60); });
}

TEST(Pace, KnownBugALinkTooThinForASketchKeepsSomeOfItsWork) {
  PacedRun run(5);
  run.RunUntil(kSettledS);
  run.SetLink(kWeak, 0.01);
  run.RunUntil(220);
  KnownBug([&] { EXPECT_GT(run.Counted(kWeak, 140, 220), 0); });
}

}  // namespace
}  // namespace headwater::sim
