// The rules of a hub's life cycle that the simulator's faults don't reach.
#include <gmock/gmock.h>

#include "hub/life/crew.h"
#include "hub/life/head_life.h"
#include "hub/life/life_cycle.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using Stage = LifeCycle::Stage;

constexpr Instant kNow{1h};
constexpr Stint kWorker{.serial = 1, .claim = Claim{.stripe = 1}};

template <typename Effect>
bool Has(const LifeCycle::Effects& effects) {
  return std::ranges::any_of(effects,
                             [](const auto& each) { return holds_alternative<Effect>(each); });
}

LifeCycle Gathering(bool has_spares) {
  LifeCycle life({.alone = false, .has_spares = has_spares, .replaceable = has_spares});
  EXPECT_TRUE(Has<LifeCycle::Open>(life.OnTick({.stint = kWorker}, kNow)));
  return life;
}

TEST(LifeCycle, AMistakeAtTheFirstStartEndsTheProcess) {
  LifeCycle life = Gathering(false);
  EXPECT_TRUE(Has<LifeCycle::Exit>(life.OnFailed({{ErrorCode::kIo, "no port"}}, kNow)));
  EXPECT_TRUE(life.over());
}

TEST(LifeCycle, AMachineThatHasServedTriesAgainUnlessASpareWouldTakeOver) {
  LifeCycle life = Gathering(true);
  life.OnStarted();
  EXPECT_TRUE(Has<LifeCycle::Close>(life.OnEnded({"the head went"})));
  EXPECT_TRUE(Has<LifeCycle::Open>(life.OnTick({.stint = kWorker}, kNow)));
  LifeCycle::Failure failure{.error = {ErrorCode::kIo, "no room"}, .disk_troubled = true};
  EXPECT_FALSE(Has<LifeCycle::Exit>(life.OnFailed(failure, kNow)));
  EXPECT_EQ(life.waiting_for(), "it can't start again: no room");
  EXPECT_FALSE(Has<LifeCycle::Open>(life.OnTick({.stint = kWorker}, kNow + 999ms)));
  EXPECT_TRUE(Has<LifeCycle::Open>(life.OnTick({.stint = kWorker}, kNow + 1s)));

  failure.spare_willing = true;
  EXPECT_TRUE(Has<LifeCycle::GiveUp>(life.OnFailed(failure, kNow + 1s)));
  EXPECT_TRUE(life.over());
}

TEST(LifeCycle, OnlyAMachineOfARegionWithSparesOutlivesItsStint) {
  for (const bool has_spares : {false, true}) {
    LifeCycle life = Gathering(has_spares);
    const LifeCycle::Effects effects = life.OnTick({.stint = Stint{.serial = 2}}, kNow);
    EXPECT_EQ(life.stage(), Stage::kResting);
    EXPECT_EQ(Has<LifeCycle::Listen>(effects), has_spares);
    EXPECT_EQ(Has<LifeCycle::Exit>(effects), !has_spares);
  }
}

TEST(LifeCycle, AStopWaitsAWhileForABorrowerAndThenOnlyForALoan) {
  LifeCycle life = Gathering(true);
  const auto is_over = [&](Lending lending, Duration after) {
    EXPECT_TRUE(life.OnLeave(lending, kNow + after).empty());
    return life.over();
  };
  EXPECT_FALSE(is_over(Lending::kPossible, 0s));
  EXPECT_FALSE(is_over(Lending::kUnderWay, 1min));
  EXPECT_TRUE(is_over(Lending::kPossible, 1min));
}

TEST(LifeCycle, AWorkerThatLosesItsHeadAwaitsTheNextUnlessItWasAskedToStop) {
  for (const bool asked : {false, true}) {
    LifeCycle life = Gathering(false);
    life.OnStarted();
    if (asked) std::ignore = life.OnLeave(Lending::kNo, kNow);
    const LifeCycle::Effects effects = life.OnEnded({"the head went", Ending::Next::kAwaitHead});
    EXPECT_EQ(Has<LifeCycle::Regather>(effects), !asked);
    EXPECT_EQ(life.over(), asked);
  }
}

TEST(LifeCycle, AHandoverOutlastsItsStintAndFailsIfTheSpareCannotStoreTheStripe) {
  for (const Lending last : {Lending::kDone, Lending::kInVain}) {
    LifeCycle life = Gathering(true);
    life.OnStarted();
    EXPECT_TRUE(Has<LifeCycle::Finish>(life.OnLeave(Lending::kNo, kNow)));
    EXPECT_TRUE(Has<LifeCycle::Vacate>(life.OnEnded({"it was asked to"})));
    std::ignore = life.OnVacated(true, kNow);
    std::ignore = life.OnTick({.stint = Stint{.serial = 2}}, kNow + 1s);
    std::ignore = life.OnLeave(Lending::kOwed, kNow + 30s);
    std::ignore = life.OnLeave(Lending::kPossible, kNow + 31s);
    EXPECT_FALSE(life.over());
    std::ignore = life.OnLeave(last, kNow + 32s);
    EXPECT_TRUE(life.over());
    EXPECT_EQ(life.outcome().ok(), last == Lending::kDone);
  }
}

TEST(HeadLife, WithoutSparesAGrantIsPassedOnOnlyOnceTheHubIsWhole) {
  HeadLife life({}, kNow);
  life.OnProgress({.incarnation = 7});
  EXPECT_EQ(life.OnTick({}, kNow).title.value().incarnation, 0);
  life.OnProgress({.incarnation = 7, .whole = true});
  EXPECT_EQ(life.OnTick({}, kNow).title.value().incarnation, 7);
  EXPECT_FALSE(life.OnTick({}, kNow).title);
}

TEST(HeadLife, AStopDoesNotWaitForAHeadThatHangs) {
  HeadLife life({}, kNow);
  EXPECT_FALSE(life.OnTick({.stalled = true}, kNow).ending);
  life.OnLeave();
  EXPECT_FALSE(life.OnTick({}, kNow).ending);
  EXPECT_TRUE(life.OnTick({.stalled = true}, kNow).ending);
}

TEST(HeadLife, AStopWaitsForADiskThatHoldsUpWork) {
  HeadLife life({}, kNow);
  life.OnLeave();
  EXPECT_FALSE(life.OnTick({.stalled = true, .has_open_delta = true}, kNow).ending);
  life.OnProgress({.has_work = true});
  EXPECT_FALSE(life.OnTick({.stalled = true}, kNow).ending);
  EXPECT_TRUE(life.OnTick({.has_crew = false}, kNow).ending.value().loses_work);
}

TEST(HeadLife, AStopFailsIfItsWorkEndsWithTheShift) {
  for (const bool has_work : {false, true}) {
    HeadLife life({}, kNow);
    life.OnLeave();
    life.OnProgress({.has_work = has_work});
    EXPECT_FALSE(life.OnTick({}, kNow).ending);
    life.OnShiftEnded();
    std::ignore = life.OnTick({.has_crew = false}, kNow);
    EXPECT_EQ(life.OnTick({.has_crew = false}, kNow).ending.value().loses_work, has_work);
  }
}

TEST(LifeCycle, AStopInAHubThatIsNotWholeSaysThatTheDiskIsStillNeeded) {
  LifeCycle life = Gathering(true);
  std::ignore = life.OnTick({.stint = kWorker, .on_disk = kWorker.claim}, kNow);
  EXPECT_TRUE(Has<LifeCycle::Log>(life.OnLeave(Lending::kNo, kNow)));
  EXPECT_TRUE(life.over());
}

TEST(LifeCycle, AStopThatIsPutOffHandsNothingOverAndStartsAgain) {
  LifeCycle life = Gathering(true);
  life.OnStarted();
  EXPECT_TRUE(Has<LifeCycle::Finish>(life.OnLeave(Lending::kNo, kNow)));
  life.OnStay();
  EXPECT_FALSE(Has<LifeCycle::Vacate>(life.OnEnded({"it was asked to"})));
  EXPECT_TRUE(Has<LifeCycle::Open>(life.OnTick({.stint = kWorker}, kNow)));
}

TEST(Crew, ShowsARefusalUntilALinkWorksAndThenComparesFirstWeights) {
  Crew crew({.stripes = 2}, "ours");
  const Holders holders = {0, 1};
  EXPECT_EQ(crew.OnTick(holders, {}, kNow).at(0).to, 1);
  crew.OnLost(1, {ErrorCode::kRefused, "another file"}, kNow);
  EXPECT_TRUE(crew.OnTick(holders, {}, kNow).empty());
  EXPECT_EQ(crew.OnTick(holders, {}, kNow + 1s).at(0).to, 1);
  EXPECT_EQ(crew.Lacking(), "stripe 1 refuses: another file");
  crew.OnReady(1, "theirs");
  EXPECT_THAT(crew.Lacking(), HasSubstr("don't have the same first weights"));
}

Crew WorkingCrew(std::optional<Duration> takeover) {
  Crew crew({.stripes = 3, .takeover = takeover}, "ours");
  EXPECT_EQ(crew.OnTick({0, 1, 2}, {}, kNow).size(), 2);
  for (const StripeId stripe : {1, 2}) crew.OnReady(stripe, "ours");
  EXPECT_EQ(crew.TakeTurn().value().kind, Crew::Turn::Kind::kBeginWhole);
  return crew;
}

TEST(Crew, WaitsForAWorkerThatIsNotHeardButNotForOneThatIsReplaced) {
  const Holders unheard = {0, std::nullopt, 2};
  for (const std::optional<Duration> takeover : {std::optional<Duration>(), {2s}}) {
    Crew crew = WorkingCrew(takeover);
    EXPECT_TRUE(crew.OnTick(unheard, {}, kNow).empty());
    EXPECT_EQ(crew.OnTick(unheard, {}, kNow + 10s).size(), takeover ? 1 : 0);
    EXPECT_EQ(crew.OnTick({0, 3, 2}, {}, kNow + 11s).size(), 1);
    EXPECT_THAT(crew.TakeTurn().value().workers, testing::ElementsAre(2));
  }
}

TEST(Crew, KeepsAWorkerThatHoldsOnAgainstABetterClaim) {
  EXPECT_TRUE(WorkingCrew(2s).OnTick({0, 3, 2}, {{1, 1}, {3, 1}}, kNow).empty());
}

TEST(Crew, AShiftWaitsForTheSurvivorsAndLeavesOutANewcomerWithOtherFirstWeights) {
  Crew crew = WorkingCrew(2s);
  crew.OnLost(1, {ErrorCode::kUnavailable, "it ended"}, kNow);
  EXPECT_EQ(crew.TakeTurn().value().kind, Crew::Turn::Kind::kEnd);
  EXPECT_EQ(crew.OnTick({0, 1, 2}, {}, kNow + 1s).at(0).to, 1);
  crew.OnReady(1, "theirs");
  EXPECT_FALSE(crew.TakeTurn());
  crew.OnReady(2, "ours");
  EXPECT_THAT(crew.TakeTurn().value().workers, testing::ElementsAre(2));
  EXPECT_FALSE(crew.whole());
}

}  // namespace
}  // namespace headwater
