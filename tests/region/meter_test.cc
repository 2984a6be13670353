#include "region/head/meter.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "work/health.h"

namespace headwater::regional {
namespace {

using testing::HasSubstr;

// What a site does in a round.
struct Work {
  std::uint64_t step_tokens = 512;
  std::uint64_t steps = 2;
  double seconds = 1;
  double real_steps = 0;  // If they aren't `steps`.
  double step_s = 0;      // If the site doesn't report the true mean.
  double took_s = 0;      // If the update isn't sent as soon as it is made.
  std::uint32_t ranks = 1;
  std::uint64_t session = 1;
  std::int64_t samples = 0;  // That it has leased.
};

class MeterTest : public testing::Test {
 protected:
  SiteUpdate Count(const std::string& site, const Work& work) {
    const auto steps = static_cast<double>(work.steps);
    SiteUpdate update{.site = site,
                      .sources = std::vector<UpdateSource>(work.ranks, {work.session, ++updates_}),
                      .layout = layout_,
                      .tokens = work.step_tokens * work.steps,
                      .steps = work.steps,
                      .step_s = work.step_s > 0 ? work.step_s : work.seconds / steps,
                      .seconds = work.took_s > 0 ? work.took_s : work.seconds,
                      .squares = {.parameters = work.real_steps > 0 ? work.real_steps : steps},
                      .unit = Unit::kTokens};
    if (work.samples > 0) {
      update.trained.emplace_back().add_places(0);
      update.trained.back().add_places(work.samples);
    }
    meter.Count(update, clocks_[site] += FromSeconds(work.seconds));
    return update;
  }

  // Returns the last update of the site "odd".
  SiteUpdate Train(int rounds, const Work& odd = {}, const Work& others = {}) {
    SiteUpdate last;
    for (int round = 0; round < rounds; ++round) {
      for (const std::string& peer : peers) Count(peer, others);
      last = Count("odd", odd);
    }
    return last;
  }

  SiteStatus StatusOf(const std::string& site) {
    std::vector<SiteStatus> sites{{.name = site}};
    meter.Describe(sites);
    return sites.front();
  }

  // The hub starts again, with a ledger that has some deltas of the site "odd".
  void Restart(std::uint64_t capped_deltas = 0) {
    TallyWriter writer;
    Books books;
    for (std::uint64_t sequence = 1; sequence <= 5 + capped_deltas; ++sequence) {
      writer.Add({"odd", 1, 1}, sequence, sequence <= 5 ? 1024 : 10, 2);
      if (sequence > 5) writer.NoteCapped("odd");
      proto::Judgement judgement;
      judgement.mutable_delta()->set_incarnation(1);
      judgement.mutable_delta()->set_sequence(sequence);
      proto::Tally& tally = *judgement.mutable_tally() = writer.Close();
      tally.set_seconds(1);
      tally.set_size(0.7F);
      tally.set_counts(static_cast<std::uint32_t>(Unit::kTokens));
      books.Take(judgement);
    }
    meter = Meter(Seated);
    meter.Recall(books);
  }

  static bool Seated(const std::string& /*site*/) { return true; }

  std::vector<std::string> peers{"a", "b"};
  Meter meter{Seated};

 private:
  const std::shared_ptr<const Layout> layout_ = std::make_shared<Layout>(*Layout::Of({{"w", {1}}}));
  std::map<std::string, Instant> clocks_;
  std::uint64_t updates_ = 0;
};

constexpr Work kMiscount{.step_tokens = 512 * 128};
constexpr Work kTooManySteps{.steps = 256, .real_steps = 2, .step_s = 1e-5};

TEST_F(MeterTest, AnAbsurdJumpCountsAtTheEarlierFigureUntilItIsMended) {
  Train(5);
  for (int round = 0; round < 100; ++round) ASSERT_EQ(Train(1, kMiscount).tokens, 1024);
  EXPECT_THAT(StatusOf("odd").reason, HasSubstr("absurd jump, so only its earlier 1.02e+03 count"));
  EXPECT_EQ(StatusOf("odd").doubted_tokens_s, 1024 * 128);
  EXPECT_EQ(StatusOf("a").reason, "");
  EXPECT_EQ(Train(1, {.step_tokens = 600}).tokens, 1200);
  EXPECT_EQ(StatusOf("odd").reason, "");
}

TEST_F(MeterTest, PausesAndRestartsOfTheSiteDoNotEndThat) {
  Train(5);
  for (std::uint64_t session = 2; session < 20; ++session) {
    Work work = kMiscount;
    work.session = session;
    ASSERT_EQ(Train(2, work).tokens, 1024);
    work.seconds = 1000;
    ASSERT_EQ(Train(1, work).tokens, 1024);
  }
}

TEST_F(MeterTest, NorDoSlowStepsAfterARestart) {
  Train(20);
  Work work = kMiscount;
  for (const int slow_updates : {2, 5, 40}) {
    ++work.session;
    work.seconds = 100;  // They compile, and that stays in the site's mean for a while.
    Train(slow_updates, work);
    work.seconds = 1;
    ASSERT_EQ(Train(1, work).tokens, 1024) << slow_updates;
    ASSERT_EQ(Train(100, work).tokens, 1024) << slow_updates;
  }
}

TEST_F(MeterTest, NorDoesARestartOfTheHubEvenWithNoOtherSite) {
  peers.clear();
  Restart();
  EXPECT_EQ(Train(1, kMiscount).tokens, 1024);
  EXPECT_EQ(Train(50, kMiscount).tokens, 1024);
}

TEST_F(MeterTest, AnOnlySitesJumpCounts) {
  peers.clear();
  Train(20);
  // The step time that it reports is a mean, which lags.
  Work larger{.step_tokens = 512 * 16, .seconds = 2, .step_s = 0.5};
  for (int round = 0; round < 200; ++round, larger.step_s = std::lerp(larger.step_s, 1.0, 0.06))
    ASSERT_EQ(Train(1, larger).tokens, 1024 * 16) << round;
  EXPECT_EQ(StatusOf("odd").reason, "");
  larger.step_tokens *= 16;
  EXPECT_EQ(Train(1, larger).tokens, 1024 * 256);
}

TEST_F(MeterTest, TheSameJumpIsHeldBackBesidePeers) {
  Train(20);
  EXPECT_EQ(Train(100, {.step_tokens = 512 * 16, .seconds = 2}).tokens, 1024);
}

TEST_F(MeterTest, LeasedSamplesBoundACountFromTheFirstStepAndVouchForAJump) {
  proto::Recipe recipe;
  recipe.set_sample_tokens(128);
  meter.SetRecipe(recipe);
  EXPECT_EQ(Train(20, {.step_tokens = 512 * 8, .samples = 8}).tokens, 1024);
  EXPECT_THAT(StatusOf("odd").reason, HasSubstr("at most 128 each"));
  EXPECT_EQ(Train(1, {.step_tokens = 512 * 128, .samples = 8 * 128}).tokens, 1024 * 128);
}

TEST_F(MeterTest, StepsThatMoveNothingCountAtTheEarlierPace) {
  Train(5);
  const SiteUpdate update = Train(20, kTooManySteps);
  EXPECT_EQ(update.steps, 2);
  EXPECT_EQ(update.tokens, 1024);
  EXPECT_EQ(update.step_s, 0.5);
  Restart();
  EXPECT_EQ(Train(20, kTooManySteps).tokens, 1024);
}

TEST_F(MeterTest, NorDoSuchStepsBecomeTheEarlierFigureIfTheFirstComeWithAPause) {
  // The first pause hides the jump, and the second leaves it just short of absurd.
  for (const double seconds : {200.0, 13.0}) {
    Train(20);
    Work paused = kTooManySteps;
    paused.seconds = seconds;
    Train(2, paused);
    paused.seconds = 2;
    EXPECT_EQ(Train(1, paused).steps, 4) << seconds;
    EXPECT_EQ(Train(100, kTooManySteps).steps, 2) << seconds;
    meter = Meter(Seated);
  }
}

TEST_F(MeterTest, NorDoesALaterPauseLetThemCount) {
  Train(5);
  Train(5, kTooManySteps);
  Work paused = kTooManySteps;
  paused.seconds = 20;
  EXPECT_EQ(Train(1, paused).steps, 40);
  Train(30, paused);
  EXPECT_EQ(Train(1, kTooManySteps).steps, 2);
}

TEST_F(MeterTest, StepsThatBecomeSmallerAndQuickerCountInFull) {
  Train(20);
  for (const std::uint64_t steps : {8U, 400U}) {
    const Work work{.steps = steps, .real_steps = static_cast<double>(steps) / 100};
    for (int round = 0; round < 100; ++round) ASSERT_EQ(Train(1, work).steps, steps);
  }
}

TEST_F(MeterTest, ARegionsOnlySiteHasOtherRegionsForPeers) {
  peers.clear();
  meter.SetOtherRegions({{512, 2, Unit::kTokens}, {512, 2, Unit::kTokens}});
  Train(5);
  EXPECT_EQ(Train(5, kTooManySteps).steps, 2);
  EXPECT_EQ(Train(5, kMiscount).tokens, 1024);
  meter.SetOtherRegions({{512 * 128, 2, Unit::kTokens}, {512 * 128, 2, Unit::kTokens}});
  EXPECT_EQ(Train(1, kMiscount).tokens, 1024 * 128);
}

TEST_F(MeterTest, SitesOfOneRegionDoNotVouchForEachOtherAgainstTheRest) {
  meter.SetOtherRegions({{512, 2, Unit::kTokens}});
  Train(5);
  EXPECT_EQ(Train(5, kMiscount, kMiscount).tokens, 1024);
}

TEST_F(MeterTest, ARampCountsInFullEvenIfStepsTakeNoLonger) {
  for (std::uint64_t batch = 512; batch < 1'000'000; batch *= 8) {
    for (int round = 0; round < 3; ++round) {
      ASSERT_EQ(Train(1, {.step_tokens = batch}).tokens, 2 * batch);
    }
  }
}

TEST_F(MeterTest, SoDoesAFarLargerBatchThatTakesItsTime) {
  Train(5);
  for (int round = 0; round < 5; ++round) {
    ASSERT_EQ(Train(1, {.step_tokens = 512 * 64, .seconds = 32, .step_s = 0.5}).tokens, 1024 * 64);
  }
}

TEST_F(MeterTest, SoDoesARampThatGoesOnFromSuchABatch) {
  Train(5);
  Train(70, {.step_tokens = 512 * 64, .seconds = 32});
  EXPECT_EQ(Train(5, {.step_tokens = 512 * 512, .seconds = 32}).tokens, 1024 * 512);
}

TEST_F(MeterTest, SoDoesASiteThatGetsMoreRanks) {
  Train(5);
  const Work grown{.step_tokens = 512 * 32, .ranks = 32, .session = 2};
  for (int round = 0; round < 20; ++round) ASSERT_EQ(Train(1, grown).tokens, 1024 * 32);
  Restart();
  EXPECT_EQ(Train(1, grown).tokens, 1024 * 32);
}

TEST_F(MeterTest, SoDoesOneThatGrowsToItsPeersSizeOrReallySpeedsUp) {
  Train(20, {.step_tokens = 4});
  EXPECT_EQ(Train(1).tokens, 1024);
  Train(20);
  EXPECT_EQ(Train(1, {.steps = 200}).tokens, 512 * 200);
}

TEST_F(MeterTest, AMiscountFromTheFirstStepIsNamedAndCanBeCapped) {
  EXPECT_EQ(Train(5, kMiscount).tokens, 1024 * 128);
  EXPECT_THAT(StatusOf("odd").reason, HasSubstr("where a typical site has 1.02e+03"));
  EXPECT_TRUE(StatusOf("odd").doubted_tokens_s);
  meter.SetCaps({{"odd", 1500}});
  EXPECT_EQ(Train(1, kMiscount).tokens, 1500);
  EXPECT_THAT(StatusOf("odd").reason, HasSubstr("is capped at 1500"));
  EXPECT_FALSE(StatusOf("odd").doubted_tokens_s);
  EXPECT_EQ(Train(1, kTooManySteps).steps, 2);
  EXPECT_EQ(Train(1).tokens, 1024);
}

TEST_F(MeterTest, ACapAllowsAJumpThatIsReal) {
  Train(5);
  ASSERT_EQ(Train(5, kMiscount).tokens, 1024);
  meter.SetCaps({{"odd", 1e6}});
  EXPECT_EQ(Train(3, kMiscount).tokens, 1024 * 128);
  meter.SetCaps({});
  EXPECT_EQ(Train(1, kMiscount).tokens, 1024 * 128);
}

TEST_F(MeterTest, ASiteIsNotNamedBecauseItsPeersLag) {
  Train(5, {}, {.seconds = 20});
  EXPECT_EQ(StatusOf("odd").reason, "");
}

TEST_F(MeterTest, ACapHoldsForASiteThatWorksInBursts) {
  meter.SetCaps({{"odd", 1000}});
  double tokens = 0;
  for (int round = 0; round < 80; ++round) {
    const Work work{.step_tokens = 100'000, .seconds = round % 8 == 7 ? 5.9 : 0.3, .step_s = 0.5};
    tokens += static_cast<double>(Train(1, work).tokens);
  }
  EXPECT_GT(tokens, 0.9 * 80 * 1000);
  EXPECT_LT(tokens, 1.1 * 80 * 1000);
}

TEST_F(MeterTest, ACapHoldsAtAnyPaceAndCostsASiteBelowItNothing) {
  for (unsigned seed = 0; seed < 50; ++seed) {
    std::mt19937 dice(seed);
    meter = Meter(Seated);
    meter.SetCaps({{"odd", 1000}, {"sound", 1000}});
    Count("odd", {.step_tokens = 1});
    for (int round = 0; round < 8; ++round) Count("sound", {.step_tokens = 250});
    double allowed = 1000;
    for (std::uint64_t round = 0; round < 200; ++round) {
      const Work work{.step_tokens = 100'000,
                      .seconds = dice() % 8 == 0 ? 5 : 0.01 * static_cast<double>(1 + dice() % 99),
                      .step_s = 0.1 * static_cast<double>(1 + dice() % 9),
                      .session = 1 + seed % 2 * round / 3};
      allowed += 1000 * work.seconds - static_cast<double>(Count("odd", work).tokens);
      ASSERT_GT(allowed, -2) << seed << " " << round;
      const Work sound{.step_tokens = 490, .seconds = round % 4 == 3 ? 3.7 : 0.1, .step_s = 0.5};
      ASSERT_EQ(Count("sound", sound).tokens, 980) << seed << " " << round;
    }
  }
}

TEST_F(MeterTest, ACapCreditsNoTimeThatASiteOnlyClaims) {
  meter.SetCaps({{"odd", 1000}, {"new", 1000}});
  Count("odd", {.step_tokens = 1});
  EXPECT_LE(Count("odd", {.step_tokens = 100'000, .seconds = 0.5, .step_s = 0.9}).tokens, 1500);
  EXPECT_EQ(Count("new", {.step_tokens = 100'000, .seconds = 0.5, .step_s = 60}).tokens, 500);
}

TEST_F(MeterTest, NorDoesItInTheLongUpdateAfterAnOutage) {
  meter.SetCaps({{"odd", 1000}});
  const Work slow_at_last{
      .step_tokens = 100'000, .steps = 200, .seconds = 0.01, .step_s = 5, .took_s = 100};
  EXPECT_EQ(Count("odd", slow_at_last).tokens, 100'000);
}

// Short updates that were on their way come first, and the long one right behind them.
TEST_F(MeterTest, ACapTakesNothingFromTheLongUpdateAfterAnOutage) {
  for (const bool hub_restarts : {false, true}) {
    meter.SetCaps({{"odd", 2000}});
    Train(20);
    if (hub_restarts) Restart();
    meter.SetCaps({{"odd", 2000}});
    Count("odd", {.seconds = 100, .step_s = 0.5, .took_s = 1});
    Count("odd", {.seconds = 0.01, .step_s = 0.5, .took_s = 1});
    EXPECT_EQ(Count("odd", {.steps = 200, .seconds = 0.01, .step_s = 0.5, .took_s = 100}).tokens,
              512 * 200);
  }
}

TEST_F(MeterTest, ASoundSiteCountsInFullOnceALowCapIsRemoved) {
  const Work large{.step_tokens = 4096};
  ASSERT_EQ(Train(20, large).tokens, 8192);
  meter.SetCaps({{"odd", 80}});
  ASSERT_EQ(Train(20, large).tokens, 80);
  meter.SetCaps({});
  EXPECT_EQ(Train(1, large).tokens, 8192);
  EXPECT_EQ(Train(100, large).tokens, 8192);
}

TEST_F(MeterTest, SoDoesItIfTheCapWasRemovedWhileTheHubWasDown) {
  peers.clear();
  Restart(/*capped_deltas=*/10);
  EXPECT_EQ(Train(1).tokens, 1024);
  Work next_launch = kMiscount;
  next_launch.session = 2;
  EXPECT_EQ(Train(1, next_launch).tokens, 1024);
}

TEST_F(MeterTest, AJumpThatWasAbsurdBeforeACapStillIsAfterIt) {
  Train(5);
  meter.SetCaps({{"odd", 20'000}});
  ASSERT_EQ(Train(30, kMiscount).tokens, 20'000);
  meter.SetCaps({});
  EXPECT_EQ(Train(1, kMiscount).tokens, 1024);
}

}  // namespace
}  // namespace headwater::regional
