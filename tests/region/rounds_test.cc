#include "region/head/rounds.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace headwater::regional {
namespace {

using namespace std::chrono_literals;

// Sites that answer a call at their next step boundary, on a fake clock.
class Clockwork {
 public:
  struct Site {
    Duration step;
    Instant start;
    bool paused = false;
    Duration slower_by{};  // Its transfers.
    std::optional<Instant> offers_at;
    std::optional<Instant> delivers_at;
    Instant sealed_at;
    int delivered = 0;
    std::size_t last_round = 0;
    std::vector<std::uint64_t> rounds_covered;  // From each of its updates to the one before.
  };

  Clockwork(const std::vector<Duration>& steps, Duration each_transfer, std::size_t credit = 1000,
            bool quick = false)
      : rounds(4, quick), transfer(each_transfer) {
    rounds.SetCredit(credit);
    std::mt19937_64 random(1);
    for (const Duration step : steps) {
      const SiteId id = sites.size();
      sites.push_back({step, now - Duration(random() % static_cast<std::uint64_t>(step.count()))});
      rounds.Enter(id, now);
      rounds.Pace(id, step);
    }
  }

  void RunFor(Duration time) {
    for (const Instant end = now + time; now < end; now = std::min(end, NextEvent())) {
      for (SiteId id = 0; id < sites.size(); ++id) Act(id);
      for (int pass = 0; pass < 3; ++pass) Obey(rounds.Advance(now));
    }
  }

  Rounds rounds;
  Instant now = Instant() + 1000h;
  std::vector<Site> sites;
  std::vector<Instant> closes;
  std::size_t most_in_memory = 0;
  Duration longest_wait{};  // Of site 0, from a seal to its round's close.
  Duration transfer;

 private:
  void Act(SiteId id) {
    Site& site = sites[id];
    if (site.paused) return;
    if (site.offers_at && *site.offers_at <= now) {
      site.offers_at.reset();
      site.sealed_at = now;
      rounds.Offered(id, now);
    }
    if (site.delivers_at && *site.delivers_at <= now) {
      site.delivers_at.reset();
      ++site.delivered;
      rounds.Delivered(id, now);
    }
  }

  void Obey(const Rounds::Effects& effects) {
    for (const SiteId id : effects.calls) {
      Site& site = sites[id];
      site.offers_at = site.start + ((now - site.start) / site.step + 1) * site.step;
    }
    for (const SiteId id : effects.credits)
      sites[id].delivers_at = now + transfer + sites[id].slower_by;
    most_in_memory = std::max(most_in_memory, in_memory_ += effects.credits.size());
    for (const auto& delivery : effects.gather) Take(delivery);
    if (!effects.gather.empty()) rounds.Gathered();
    if (!effects.close) return;
    for (const auto& delivery : effects.close->deliveries) Take(delivery);
    closes.push_back(now);
    rounds.Folded(now);
  }

  void Take(SiteId id) {
    --in_memory_;
    const std::size_t round = closes.size() + 1;
    sites[id].rounds_covered.push_back(round - std::exchange(sites[id].last_round, round));
    if (id == 0) longest_wait = std::max(longest_wait, now - sites[0].sealed_at);
  }

  [[nodiscard]] Instant NextEvent() const {
    Instant next = rounds.next_wake(now).value_or(Instant::max());
    for (const Site& site : sites) {
      if (site.paused) continue;
      next = std::min({next, site.offers_at.value_or(next), site.delivers_at.value_or(next)});
    }
    return next;
  }

  std::size_t in_memory_ = 0;
};

TEST(Rounds, LastAboutFourTypicalStepsHoweverLongThoseAre) {
  for (const Duration step : std::vector<Duration>{5ms, 400ms, 60s}) {
    Clockwork region({step, step, step, step * 3 / 2}, step / 10);
    region.RunFor(400 * step);
    EXPECT_NEAR(static_cast<double>(region.closes.size()), 100, 1);
    for (const auto& site : region.sites) EXPECT_THAT(site.rounds_covered, testing::Each(1));
    EXPECT_LE(region.longest_wait, step + step / 10);
    EXPECT_TRUE(region.rounds.slow(3));
    EXPECT_FALSE(region.rounds.slow(0));
  }
}

TEST(Rounds, HaveOneStepOnlyWhileThereIsTimeForThat) {
  Clockwork region({400ms, 400ms}, 80ms, 1000, /*quick=*/true);
  const auto steps_a_round = [&](Duration transfer) {
    region.transfer = transfer;
    region.RunFor(40s);
    region.closes.clear();
    region.RunFor(40s);
    return 100 / static_cast<double>(region.closes.size());
  };
  EXPECT_NEAR(steps_a_round(80ms), 4, 0.2);
  EXPECT_NEAR(steps_a_round(20ms), 1, 0.1);
  EXPECT_LT(steps_a_round(80ms), 2);
  EXPECT_NEAR(steps_a_round(120ms), 4, 0.2);
}

TEST(Rounds, KeepTheirLengthWhileASiteIsTooSlowToBeAwaited) {
  Clockwork region({400ms, 400ms, 1s}, 20ms, 1000, /*quick=*/true);
  region.RunFor(160s);
  EXPECT_NEAR(static_cast<double>(region.closes.size()), 100, 1);
}

TEST(Rounds, KeepTheirLengthWhileOneSitesLinkIsTooSlowForAModelAStep) {
  Clockwork region({400ms, 400ms, 400ms}, 20ms, 1000, /*quick=*/true);
  region.sites[2].slower_by = 800ms;
  region.RunFor(160s);
  EXPECT_NEAR(static_cast<double>(region.closes.size()), 100, 1);
}

TEST(Rounds, HaveTheirFullLengthForAWhileAfterModelsHaveBackedUp) {
  Clockwork region({400ms, 400ms}, 20ms, 1000, /*quick=*/true);
  region.RunFor(40s);
  region.rounds.plan().SpareLinks();
  region.closes.clear();
  region.RunFor(8s);
  EXPECT_LE(region.closes.size(), 6);
}

TEST(Rounds, AMuchSlowerSiteStretchesNoRoundAndDeliversEachOfItsSteps) {
  Clockwork region({100ms, 100ms, 4s}, 10ms);
  region.RunFor(40s);
  EXPECT_NEAR(static_cast<double>(region.closes.size()), 100, 1);
  EXPECT_LE(region.longest_wait, 110ms);
  const auto& covered = region.sites[2].rounds_covered;
  ASSERT_GE(covered.size(), 8);
  EXPECT_THAT(std::vector(covered.begin() + 2, covered.end()), testing::Each(10));
}

TEST(Rounds, ThatVersionsCutShortTakeEachStepAsItEnds) {
  Clockwork region({10s, 10s, 10s}, 10ms);
  for (int version = 0; version < 50; ++version) {
    region.rounds.WantModel();
    region.rounds.CutShort();
    region.RunFor(6s);
  }
  for (const auto& site : region.sites) EXPECT_NEAR(site.delivered, 30, 1);
  EXPECT_LE(region.longest_wait, 6s);
}

TEST(Rounds, ThatVersionsCutShortCallAQuickSiteAmongSlowOnes) {
  Clockwork region({3s, 3s, 150ms}, 10ms);
  region.RunFor(1ms);
  for (int cut = 0; cut < 60; ++cut) {
    region.rounds.WantModel();
    region.rounds.CutShort();
    region.RunFor(500ms);
  }
  EXPECT_NEAR(region.sites[0].delivered, 10, 1);
  EXPECT_GE(region.sites[2].delivered, 29);
}

TEST(Rounds, AreNotCutShortWhileTransfersTakeTheTime) {
  Clockwork region({100ms, 100ms}, 5s);
  region.RunFor(12s);
  const std::size_t closes = region.closes.size();
  region.rounds.WantModel();
  region.rounds.CutShort();
  region.RunFor(1s);
  EXPECT_EQ(region.closes.size(), closes);
}

TEST(Rounds, AreAtRestOnceNoSiteTrainsThoughAllStay) {
  Clockwork region({100ms, 100ms}, 10ms);
  region.sites[0].paused = true;
  for (int tick = 0; tick < 300; ++tick) {
    region.RunFor(70ms);
    ASSERT_FALSE(region.rounds.at_rest(region.now));
  }
  region.sites[1].paused = true;
  region.RunFor(5s);
  EXPECT_FALSE(region.rounds.at_rest(region.now));
  region.RunFor(6s);
  EXPECT_TRUE(region.rounds.at_rest(region.now));
}

TEST(Rounds, ComeToRestWhateverTheyAreDoingAndTakeNothingMore) {
  for (Duration offset = 0ms; offset < 400ms; offset += 30ms) {
    Clockwork region({100ms, 100ms, 100ms, 4s}, 30ms, 2);
    region.RunFor(5s + offset);
    region.rounds.SetIntake(Intake::kLeavingSites, region.now);
    for (int tick = 0; !region.rounds.at_rest(region.now); ++tick) {
      ASSERT_LT(tick, 200);
      region.RunFor(10ms);
    }
    const std::size_t closes = region.closes.size();
    for (const auto& site : region.sites) EXPECT_EQ(site.rounds_covered.size(), site.delivered);
    region.RunFor(20s);
    EXPECT_EQ(region.closes.size(), closes);

    const int delivered = region.sites[1].delivered;
    region.rounds.Hurry(1);
    region.RunFor(1s);
    EXPECT_GT(region.sites[1].delivered, delivered);

    const int slow_delivered = region.sites[3].delivered;
    region.rounds.SetIntake(Intake::kAll, region.now);
    region.RunFor(5s);
    EXPECT_GT(region.sites[3].delivered, slow_delivered);
  }
}

TEST(Rounds, AStuckSiteCostsOneGraceAndItsUpdateJoinsALaterRound) {
  Clockwork region({100ms, 100ms, 100ms}, 10ms);
  region.RunFor(4s + 50ms);
  region.sites[2].paused = true;
  region.RunFor(1s);
  EXPECT_GT(region.longest_wait, 110ms);
  EXPECT_LE(region.longest_wait, 220ms);
  region.longest_wait = {};
  region.RunFor(3s);
  EXPECT_LE(region.longest_wait, 110ms);
  region.sites[2].paused = false;
  region.RunFor(1s);
  EXPECT_EQ(region.sites[2].rounds_covered.size(), region.sites[2].delivered);
  EXPECT_NEAR(static_cast<double>(region.closes.size()), 22, 1);
}

TEST(Rounds, GoOnWhenTransfersTakeFarLongerThanSteps) {
  Clockwork region({1ms, 1ms, 1ms}, 200ms);
  region.RunFor(10s);
  EXPECT_GE(region.closes.size(), 45);
  EXPECT_EQ(region.sites[1].rounds_covered.back(), 1);
}

TEST(Rounds, CreditBoundsMemoryAndEverySiteStillMakesEveryRound) {
  Clockwork region(std::vector<Duration>(300, 400ms), 10ms, 16);
  region.RunFor(32s);
  EXPECT_EQ(region.most_in_memory, 16);
  EXPECT_NEAR(static_cast<double>(region.closes.size()), 20, 1);
  for (const auto& site : region.sites) EXPECT_THAT(site.rounds_covered, testing::Each(1));
}

TEST(Rounds, APausedHubGoesOnWithoutABurst) {
  Clockwork region({100ms, 100ms}, 10ms);
  region.RunFor(2s + 100ms);
  const std::size_t before = region.closes.size();
  region.now += 1h;
  region.RunFor(4s);
  EXPECT_NEAR(static_cast<double>(region.closes.size() - before), 10, 1);
}

TEST(Rounds, CloseWithNoWorkOnlyIfAModelIsWanted) {
  Clockwork region({100ms}, 10ms);
  region.sites[0].paused = true;
  region.RunFor(10s);
  EXPECT_TRUE(region.closes.empty());
  region.rounds.WantModel();
  region.RunFor(10s);
  EXPECT_EQ(region.closes.size(), 1);
}

TEST(Rounds, ASiteThatMakesNoStepIsHungAndASlowOneIsNot) {
  Clockwork work({400ms, 400ms, 20s}, 10ms);
  work.RunFor(5s);
  work.sites[0].paused = true;
  for (int second = 0; second < 60; ++second) {
    work.RunFor(1s);
    EXPECT_FALSE(work.rounds.hung(2));
  }
  EXPECT_TRUE(work.rounds.hung(0));
  work.sites[0].paused = false;
  work.RunFor(2s);
  EXPECT_FALSE(work.rounds.hung(0));
}

TEST(Rounds, KeepTheirLengthWhileUploadsOverlapTheNextCalls) {
  Clockwork region(std::vector<Duration>(12, 400ms), 1500ms);
  region.RunFor(16s);  // The first rounds learn how long an upload takes.
  for (auto& site : region.sites) site.delivered = 0;
  region.RunFor(160s);
  for (const auto& site : region.sites) EXPECT_NEAR(site.delivered, 100, 2);
}

TEST(Rounds, OnThinLinksHaveOneStepOnlyWithIdleCoresAndRoomOnTheLinks) {
  Clockwork region(std::vector<Duration>(12, 400ms), 0ms, 1000, /*quick=*/true);
  const auto steps_an_update = [&](Duration transfer, double idle_cores) {
    region.transfer = transfer;
    region.rounds.plan().SetIdleCores(idle_cores);
    region.RunFor(40s);
    const int before = region.sites[0].delivered;
    region.RunFor(40s);
    return 100.0 / (region.sites[0].delivered - before);
  };
  EXPECT_NEAR(steps_an_update(250ms, 0.2), 4, 0.2);
  EXPECT_TRUE(region.rounds.plan().thin());
  EXPECT_NEAR(steps_an_update(250ms, 0.6), 1, 0.02);
  EXPECT_NEAR(steps_an_update(250ms, 0.2), 1, 0.02);
  EXPECT_NEAR(steps_an_update(250ms, 0), 4, 0.2);
  EXPECT_NEAR(steps_an_update(600ms, 0.6), 4, 0.2);
  EXPECT_NEAR(steps_an_update(20ms, 0), 1, 0.02);
  EXPECT_FALSE(region.rounds.plan().thin());
}

// Site 0 has delivered two updates, and the round has closed with the first.
class TwoInFlight : public testing::Test {
 protected:
  void SetUp() override {
    rounds_.SetCredit(8);
    for (const SiteId site : {0, 1}) {
      rounds_.Enter(site, now_);
      rounds_.Pace(site, 1s);
    }
    for (const Duration wait : {0s, 1s}) {
      ASSERT_THAT(rounds_.Advance(now_ += wait).calls, testing::Contains(0));
      rounds_.Offered(0, now_);
      ASSERT_THAT(rounds_.Advance(now_).credits, testing::ElementsAre(0));
      rounds_.Delivered(0, now_);
    }
    ASSERT_THAT(NextClose(), testing::ElementsAre(0));
  }

  std::vector<SiteId> NextClose() {
    const Rounds::Effects effects = rounds_.Advance(now_ += 1100ms);
    calls_ = effects.calls;
    return effects.close.value().deliveries;
  }

  Rounds rounds_{1};
  Instant now_ = Instant() + 1000h;
  std::vector<SiteId> calls_;
};

TEST_F(TwoInFlight, TheSecondJoinsTheNextRoundAndNoThirdIsCalledBeforeTheFold) {
  EXPECT_TRUE(calls_.empty());
  EXPECT_TRUE(rounds_.Advance(now_ += 10s).calls.empty());
  rounds_.Folded(now_);
  EXPECT_THAT(NextClose(), testing::ElementsAre(0));
  EXPECT_THAT(calls_, testing::ElementsAre(0));
}

TEST_F(TwoInFlight, TheUpdateOfASiteThatHasDialedAgainComesARoundAfterTheSecond) {
  constexpr SiteId kAgain = 2;
  rounds_.Exit(0);
  rounds_.Enter(kAgain, now_);
  rounds_.Hurry(kAgain);
  rounds_.Folded(now_);
  EXPECT_THAT(NextClose(), testing::ElementsAre(0));
  EXPECT_TRUE(calls_.empty());
  rounds_.Folded(now_);
  EXPECT_THAT(rounds_.Advance(now_).calls, testing::ElementsAre(kAgain));
}

TEST_F(TwoInFlight, TheSecondWaitsUntilTheFirstIsReleased) {
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(rounds_.Hold(0));
    rounds_.Folded(now_);
    EXPECT_TRUE(NextClose().empty());
    EXPECT_TRUE(calls_.empty());
  }
  rounds_.Release(0);
  EXPECT_TRUE(rounds_.Advance(now_).calls.empty());
  rounds_.Folded(now_);
  EXPECT_THAT(NextClose(), testing::ElementsAre(0));
}

TEST(Rounds, ADeferredSiteHoldsNobodyUpAndIsCalledAfterItsStepsOrVersionsOrWhenItLeaves) {
  const std::vector<std::function<void(Clockwork&)>> endings{
      [](Clockwork& region) { region.RunFor(20s); },
      [](Clockwork& region) { region.rounds.OnVersion(); },
      [](Clockwork& region) { region.rounds.Hurry(0); }};
  for (const std::size_t count : {1, 3}) {
    for (const auto& end : endings) {
      Clockwork region(std::vector<Duration>(count, 1s), 10ms);
      region.RunFor(20s);
      region.rounds.Defer(0, 40, 2);
      region.RunFor(2s);
      const std::vector<Clockwork::Site> before = region.sites;
      region.rounds.OnVersion();
      region.RunFor(20s);
      EXPECT_EQ(region.sites[0].delivered, before[0].delivered);
      EXPECT_EQ(region.sites.back().delivered - before.back().delivered, count > 1 ? 5 : 0);
      end(region);
      region.RunFor(5s);
      EXPECT_GT(region.sites[0].delivered, before[0].delivered);
    }
  }
}

TEST(Rounds, OnlyOthersInQuarantineWaitForASiteInQuarantine) {
  for (const bool both : {false, true}) {
    Rounds rounds(1);
    rounds.SetCredit(8);
    const Instant now = Instant() + 1h;
    for (const SiteId site : {0, 1}) {
      rounds.Enter(site, now);
      rounds.Pace(site, 1s);
      rounds.SetQuarantined(site, both || site == 1);
    }
    ASSERT_EQ(rounds.Advance(now).calls.size(), 2U);
    rounds.Offered(0, now);
    rounds.Advance(now);
    rounds.Delivered(0, now);
    EXPECT_EQ(rounds.Advance(now).close.has_value(), !both);
    EXPECT_EQ(rounds.at_rest(now), both);
  }
}

}  // namespace
}  // namespace headwater::regional
