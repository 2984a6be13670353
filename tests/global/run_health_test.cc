#include "ledger/run_health.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>
#include <utility>

#include "base/pack.h"

namespace headwater {
namespace {

// Every tenth version is kept, and each delta was trained from three versions back.
class RunHealthTest : public testing::Test {
 protected:
  void Train(int versions, const std::vector<double>& losses) {
    for (int count = 0; count < versions; ++count) {
      proto::Manifest manifest = NextVersion();
      manifest.set_steps(steps);
      for (const double loss : losses) {
        proto::Judgement& judgement = *manifest.add_judgements();
        judgement.mutable_delta()->set_region(manifest.judgements_size());
        judgement.set_applied(true);
        judgement.set_base(version_ - std::min<std::uint64_t>(3, version_));
        const bool is_last = std::cmp_equal(manifest.judgements_size(), losses.size());
        judgement.set_tokens(is_last ? last_tokens : 1000);
        if (is_last && outlier) *judgement.mutable_tally()->add_outliers() = *outlier;
        if (is_last) judgement.mutable_tally()->set_silent(silent);
        if (is_last && reported_from) judgement.mutable_tally()->set_reported_from(*reported_from);
        judgement.mutable_tally()->set_size(size);
        judgement.mutable_tally()->add_steps(steps);
        if (!std::isnan(loss)) judgement.mutable_tally()->set_loss(static_cast<float>(loss));
        if (is_last && !sites.empty()) Write(HealthOf(sites), *judgement.mutable_tally());
      }
      if (version_ % 10 == 0) {
        kept_[version_].set_version(version_);
        kept_[version_].mutable_payload();
        *manifest.add_kept() = kept_[version_];
      }
      health_.Take(manifest);
    }
  }

  void AcceptLoss() {
    proto::Manifest manifest;
    manifest.set_accepts_loss(true);
    health_.Take(manifest);
  }

  void StartOver() {
    health_ = {};
    kept_.clear();
    version_ = 0;
  }

  // A closing version has no loss.
  void Close() { health_.Take(NextVersion()); }

  // It keeps the version before it.
  void Restore(std::uint64_t from) {
    kept_[version_].mutable_payload();
    proto::Manifest manifest = NextVersion();
    manifest.mutable_restore()->set_from(from);
    health_.Take(manifest);
  }

  void Evaluate(std::uint64_t version, double value, const std::string& name = "loss",
                const std::string& reporter = "judge") {
    proto::Manifest manifest;
    proto::Evaluation& evaluation = *manifest.add_evaluations();
    evaluation.set_version(version);
    evaluation.set_reporter(reporter);
    evaluation.add_figures()->set_name(name);
    evaluation.mutable_figures(0)->set_value(value);
    health_.Take(manifest);
  }

  // Every tenth version gets the next of these losses, while the sites' own stay the same.
  void TrainEvaluated(const std::vector<double>& losses, double of_sites = 2) {
    for (const double loss : losses) {
      Train(10, {of_sites, of_sites, of_sites});
      Evaluate(version_, loss);
    }
  }

  [[nodiscard]] std::size_t snapshot_bytes() const { return Pack(health_.evaluations()).size(); }
  [[nodiscard]] proto::RunHealth report() const { return health_.Report(kept_); }

  [[nodiscard]] bool in_doubt() const {
    const proto::RunHealth now = report();
    return now.has_spike() || now.has_worsening() ||
           std::ranges::any_of(now.regions(), &proto::RunHealth::Region::has_far_loss);
  }

  std::uint64_t last_tokens = 1000;  // These five are of the last region.
  float silent = 0;
  std::optional<std::uint64_t> reported_from;
  std::optional<proto::Outlier> outlier;
  std::vector<Vitals> sites;
  float size = 1;
  std::uint32_t steps = 8;

 private:
  proto::Manifest NextVersion() {
    proto::Manifest manifest;
    manifest.mutable_payload();
    manifest.set_version(++version_);
    return manifest;
  }

  RunHealth health_;
  std::map<std::uint64_t, proto::Kept> kept_;
  std::uint64_t version_ = 0;
};

TEST_F(RunHealthTest, NamesAKeptVersionThatASoundLossWasMeasuredOn) {
  Train(41, {2, 2, 2});
  Train(30, {3, 3, 3});
  ASSERT_TRUE(report().has_spike());
  EXPECT_EQ(report().spike().since(), 42);
  EXPECT_EQ(report().good_version(), 30);
}

TEST_F(RunHealthTest, OneBrokenRegionIsNoSpike) {
  Train(40, {2, 2, 2});
  Train(30, {2, 1000, 2});
  EXPECT_FALSE(report().has_spike());
  EXPECT_EQ(report().recent().rbegin()->loss(), 2);
}

TEST_F(RunHealthTest, ButItIsNamedAndNoVersionWithItsWorkIsCalledGood) {
  Train(45, {2, 2, 2});
  EXPECT_FALSE(report().has_good_version());
  Train(30, {2, 3, 2});
  EXPECT_FALSE(report().regions(0).has_far_loss());
  EXPECT_NEAR(report().regions(1).far_loss(), 3, 0.01);
  EXPECT_EQ(report().good_version(), 40);
  Train(5, {9, 9, 9});
  EXPECT_EQ(report().good_version(), 40);
}

TEST_F(RunHealthTest, ARegionOrASiteThatHasMostOfTheTokensMakesASpike) {
  last_tokens = 40'000;
  Train(45, {2, 2, 2});
  Train(5, {2, 2, 50});
  EXPECT_TRUE(report().has_spike());
  Restore(40);
  outlier.emplace().set_loss(50);
  outlier->set_share(0.98F);
  Train(30, {2, 2, 2});
  EXPECT_EQ(report().spike().loss(), 50);
  EXPECT_EQ(report().good_version(), 40);
}

TEST_F(RunHealthTest, NoVersionIsGoodIfARegionWasAlwaysBrokenOrSilent) {
  Train(45, {2, 2, 50});
  EXPECT_TRUE(report().regions(2).has_far_loss());
  Restore(40);
  Train(45, {2, 2, std::nan("")});
  Train(5, {9, 9, 9});
  ASSERT_TRUE(report().has_spike());
  EXPECT_FALSE(report().has_good_version());
}

TEST_F(RunHealthTest, NorIfASiteWithMuchOfTheWorkIsSilentBesideOnesThatReport) {
  last_tokens = 64'000;
  silent = 0.99F;
  Train(45, {2, 2, 2});
  Train(30, {9, 9, 9});
  ASSERT_TRUE(report().has_spike());
  EXPECT_FALSE(report().has_good_version());
}

TEST_F(RunHealthTest, SilentAndBrokenSitesCountTogether) {
  outlier.emplace().set_loss(50);
  outlier->set_share(0.08F);
  silent = 0.08F;
  Train(45, {2});
  Train(30, {9});
  ASSERT_TRUE(report().has_spike());
  EXPECT_FALSE(report().has_good_version());
}

TEST_F(RunHealthTest, AVersionOfSilentSitesAloneIsNotGood) {
  Train(35, {2, 2, 2});
  last_tokens = 64'000;
  silent = 1;
  Train(8, {NAN, NAN, NAN});
  silent = 0;
  Train(5, {2, 2, 2});
  Train(30, {9, 9, 9});
  EXPECT_EQ(report().good_version(), 30);
}

TEST_F(RunHealthTest, OneSilentSiteOfManyCastsNoDoubt) {
  silent = 0.1F;
  Train(45, {2, 2, 2});
  Train(30, {9, 9, 9});
  EXPECT_EQ(report().good_version(), 40);
}

TEST_F(RunHealthTest, ARegionWithOtherDataAndOneBrokenSiteOfManyCastNoDoubt) {
  outlier.emplace().set_loss(50);
  outlier->set_share(0.1F);
  Train(45, {2, 2, 4});
  EXPECT_FALSE(report().regions(2).has_far_loss());
  Train(5, {9, 9, 9});
  EXPECT_EQ(report().good_version(), 40);
}

TEST_F(RunHealthTest, ALossThatCreptUpIsNoEvidence) {
  for (int version = 0; version < 3000; ++version) Train(1, {2 * std::pow(1.0002, version)});
  ASSERT_FALSE(report().has_spike());
  Train(5, {9});
  EXPECT_GT(report().good_version(), 100);
  EXPECT_LT(report().good_version(), 900);
}

TEST_F(RunHealthTest, AVersionWithFarLargerUpdatesIsNamedWithoutAnyLoss) {
  Train(45, {std::nan("")});
  size = 100;
  Train(3, {std::nan("")});
  EXPECT_EQ(report().leap(), 46);
  EXPECT_FALSE(report().has_good_version());
  Train(40, {std::nan("")});
  EXPECT_FALSE(report().has_leap());
}

TEST_F(RunHealthTest, ASpikeThatPassesEndsAndItsVersionsAreNeverNamed) {
  Train(45, {2});
  Train(10, {5});
  Train(8, {2});
  EXPECT_FALSE(report().has_spike());
  Train(5, {5});
  EXPECT_EQ(report().good_version(), 40);
}

TEST_F(RunHealthTest, AfterARestoreTheLossIsJudgedByTheOldVersions) {
  Train(20, {4});
  Train(100, {2});
  Train(10, {9});
  Restore(20);
  Train(10, {4});
  EXPECT_FALSE(report().has_spike());
  Train(2, {9});
  EXPECT_TRUE(report().has_spike());
}

TEST_F(RunHealthTest, TheVersionThatARestoreReplacedIsNotNamedAsGood) {
  Train(41, {2});
  Train(5, {9});
  Close();
  Restore(30);
  Train(1, {9});
  ASSERT_TRUE(report().has_spike());
  EXPECT_EQ(report().good_version(), 30);
}

TEST_F(RunHealthTest, VersionsThatARestoreWentBackOverAreNamedOnlyOnceItIsUndone) {
  Train(20, {2});
  Train(50, {2.05});
  Restore(20);
  Train(2, {9});
  ASSERT_TRUE(report().has_spike());
  EXPECT_EQ(report().good_version(), 20);
  Restore(70);
  Train(2, {9});
  ASSERT_TRUE(report().has_spike());
  EXPECT_EQ(report().good_version(), 60);
}

TEST_F(RunHealthTest, ANoisyFallingLossIsNoSpikeButItsDoublingIs) {
  std::mt19937 random(1);
  std::normal_distribution<double> noise(1, 0.1);
  for (int version = 1; version <= 5000; ++version) {
    Train(1, {(2 + 8 / std::sqrt(version)) * noise(random)});
    ASSERT_FALSE(report().has_spike()) << version;
  }
  Train(3, {4.2});
  EXPECT_TRUE(report().has_spike());
}

// As a policy gradient's is, or a density's likelihood.
TEST_F(RunHealthTest, ALossNearOrUnderZeroCastsNoDoubtButItsRuinDoes) {
  std::mt19937 random(1);
  for (const std::uint32_t each : {1, 2, 8, 40}) {
    for (const double level : {0.0, 0.1, -0.1, -3.0}) {
      StartOver();
      steps = each;
      std::normal_distribution<double> loss(level, 0.1);
      int doubts = 0;
      for (int version = 0; version < 500; ++version) {
        Train(1, {loss(random), loss(random), loss(random)});
        doubts += in_doubt() ? 1 : 0;
      }
      EXPECT_EQ(doubts, 0) << each << " steps at " << level;
      Train(20, {level, level + 5, level});
      EXPECT_TRUE(report().regions(1).has_far_loss()) << each << " steps at " << level;
      Train(20, {level + 5, level + 5, level + 5});
      EXPECT_TRUE(report().has_spike()) << each << " steps at " << level;
    }
  }
}

TEST_F(RunHealthTest, HarderDataCastsNoDoubtOnceAnEvaluatorHasSeenItsVersions) {
  for (const std::vector<double>& harder : {std::vector{2.6, 2.6, 2.6}, {2.0, 2.6, 2.0}}) {
    StartOver();
    TrainEvaluated({2, 1.9, 1.8, 1.7});
    Train(10, harder);
    Evaluate(40, 1.7, "loss", "late");
    EXPECT_TRUE(in_doubt());
    Evaluate(50, 1.65);
    for (int version = 0; version < 50; ++version, Train(1, harder)) ASSERT_FALSE(in_doubt());
    Train(10, {4, 4, 4});
    Evaluate(110, 2.5);
    EXPECT_TRUE(report().has_spike());
    EXPECT_EQ(report().good_version(), 50);
  }
}

TEST_F(RunHealthTest, ALossThatTheOperatorAcceptsIsUsualAndARiseFromThereIsASpike) {
  Train(40, {2, 2, 2});
  Train(10, {2.6, 9, 2.6});
  ASSERT_TRUE(in_doubt());
  AcceptLoss();
  for (int version = 0; version < 45; ++version, Train(1, {2.6, 9, 2.6})) ASSERT_FALSE(in_doubt());
  Train(5, {4, 9, 4});
  EXPECT_EQ(report().spike().since(), 96);
  EXPECT_EQ(report().good_version(), 90);
}

TEST_F(RunHealthTest, ARuinRightAfterAnAcceptedRiseIsNamed) {
  Train(40, {2, 2, 2});
  Train(10, {3, 3, 3});
  AcceptLoss();
  Train(3, {9, 9, 9});
  EXPECT_EQ(report().spike().since(), 51);
}

TEST_F(RunHealthTest, AnEvaluatorFindsARuinThatTheSitesLossHides) {
  TrainEvaluated({3, 2.5, 2.2, 2.21, 2.4});
  EXPECT_FALSE(report().has_worsening() || report().has_good_version());
  TrainEvaluated({37, 80});
  Train(35, {2, 2, 2});
  EXPECT_FALSE(report().has_spike());
  EXPECT_EQ(report().worsening().newest().value(), 80);
  EXPECT_EQ(report().worsening().lowest().version(), 30);
  EXPECT_EQ(report().good_version(), 40);
  EXPECT_EQ(report().good_loss(), 2.21);
}

TEST_F(RunHealthTest, AVersionBetweenAGoodEvaluationAndABadOneIsGoodOnlyOnceItIsEvaluated) {
  TrainEvaluated({3, 2.5});
  Train(20, {2, 2, 2});
  TrainEvaluated({9});
  EXPECT_EQ(report().good_version(), 20);
  Evaluate(40, 2.4);
  EXPECT_EQ(report().good_version(), 40);
  EXPECT_EQ(report().figures(0).version(), 50);
}

TEST_F(RunHealthTest, ALossThatIsNotFiniteIsARuinAndNoMeasureOfLaterOnes) {
  for (const double bad : {std::nan(""), HUGE_VAL, -HUGE_VAL}) {
    TrainEvaluated({bad});
    EXPECT_TRUE(report().has_worsening());
    TrainEvaluated({2, 2});
    EXPECT_FALSE(report().has_worsening());
  }
  Evaluate(90, std::nan(""), "accuracy");
  EXPECT_FALSE(report().has_worsening());
}

TEST_F(RunHealthTest, FiguresOfUndoneVersionsCountAgainOnlyIfTheRestoreIsUndone) {
  TrainEvaluated({3, 2.5, 2.2, 50});
  Restore(30);
  Evaluate(39, 60);
  Evaluate(38, 0.1);
  EXPECT_FALSE(report().has_worsening());
  EXPECT_TRUE(report().figures().empty());
  Evaluate(41, 2.2);
  EXPECT_FALSE(report().has_worsening());
  EXPECT_EQ(report().figures(0).version(), 41);
  EXPECT_EQ(report().losses_size(), 4);
  Restore(40);
  EXPECT_EQ(report().worsening().newest().value(), 50);
}

TEST_F(RunHealthTest, WhereNoSiteReportsALossEvaluationsAloneNameAVersion) {
  TrainEvaluated({3, 2.5, 2.2, 50}, std::nan(""));
  EXPECT_EQ(report().good_version(), 30);
}

TEST_F(RunHealthTest, AnEvaluatorClearsVersionsThatOnlyTheSitesLossesDoubt) {
  TrainEvaluated({3, 2.5, 2.2, 2.1});
  Train(30, {2, 9, 2});
  EXPECT_EQ(report().good_version(), 40);
  Evaluate(70, 2);
  EXPECT_EQ(report().good_version(), 70);
}

TEST_F(RunHealthTest, ButNotIfItHasSeenOnlyRuinedOnes) {
  Train(50, {2, 2, 2});
  TrainEvaluated({40, 38, 37}, 9);
  EXPECT_EQ(report().good_version(), 40);
  EXPECT_FALSE(report().has_good_loss());
}

TEST_F(RunHealthTest, NorIfARuinedOneOnlyBeatsTheYoungRunThatItSawBefore) {
  TrainEvaluated({11});
  Train(40, {2, 2, 2});
  TrainEvaluated({7}, 9);
  EXPECT_EQ(report().good_version(), 40);
}

TEST_F(RunHealthTest, EachReportersLossIsComparedWithItsOwn) {
  for (std::uint64_t version = 10; version <= 50; version += 10) {
    TrainEvaluated({2});
    Evaluate(version, 5, "loss", "harder data");
  }
  EXPECT_FALSE(report().has_worsening());
  Evaluate(50, 7, "loss", "harder data");
  TrainEvaluated({2});
  EXPECT_TRUE(report().has_worsening());
  TrainEvaluated(std::vector<double>(16, 2));
  EXPECT_FALSE(report().has_worsening());
}

TEST_F(RunHealthTest, NoisyEvaluationsRaiseNoAlarm) {
  std::mt19937_64 random(1);
  std::normal_distribution<double> noise(1, 0.02);
  for (std::uint64_t version = 1; version <= 2000; ++version) {
    Evaluate(version, (2 + 8 / std::sqrt(version)) * noise(random));
    ASSERT_FALSE(report().has_worsening()) << version;
  }
  Evaluate(2001, 4);
  EXPECT_TRUE(report().has_worsening());
}

TEST_F(RunHealthTest, ALongSlowRuinIsFoundAndKeepsItsEvidenceInBoundedMemory) {
  TrainEvaluated({3, 2.5, 2.2});
  for (int more = 1; more <= 5000; ++more) {
    Evaluate(30 + more, 2.2 + 0.0002 * more);
    Evaluate(30 + more, 1, "name " + std::to_string(more));
  }
  EXPECT_EQ(report().worsening().lowest().version(), 30);
  EXPECT_EQ(report().good_version(), 30);
  EXPECT_EQ(report().figures_size(), kShownFigures);
  EXPECT_EQ(report().figures(0).name(), "loss");
  EXPECT_LT(snapshot_bytes(), 10'000);
}

TEST_F(RunHealthTest, ALargeSiteWithAFarLossCountsThoughTwoSmallOnesAreFurther) {
  for (const double tokens : {100, 100, 100, 100, 290, 16, 16}) {
    sites.push_back({std::to_string(sites.size()), tokens, 2, 1});
  }
  Train(50, {2});
  sites[4].loss = 10;
  sites[5].loss = 15;
  sites[6].loss = 16;
  Train(50, {2});
  for (Vitals& site : sites) site.loss = 20;
  Train(5, {20});
  ASSERT_TRUE(report().has_good_version());
  EXPECT_LE(report().good_version(), 50);
}

// Regions report in every 30th version, by turns. The last one's loss is far after version 90.
TEST_F(RunHealthTest, AnOldLossVouchesForNoLaterVersion) {
  for (int version = 1; version <= 120; ++version) {
    std::vector<double> losses(3, NAN);
    if (version % 10 == 0) losses[(version / 10 + 2) % 3] = version == 120 ? 20 : 2;
    Train(1, losses);
  }
  ASSERT_TRUE(report().has_good_version());
  EXPECT_LE(report().good_version(), 90);
  EXPECT_GE(report().good_version(), 80);
}

TEST_F(RunHealthTest, NorDoesThatOfASiteWhoseNeighboursGoOnReporting) {
  Train(45, {2, 2});
  reported_from = 42;
  Train(40, {2, 2});
  Train(5, {20, 20});
  EXPECT_EQ(report().good_version(), 40);
}

TEST_F(RunHealthTest, ButASmallRegionsOldLossHoldsNothingBack) {
  last_tokens = 50;
  Train(45, {2, 2});
  reported_from = 42;
  Train(40, {2, 2});
  Train(5, {20, 20});
  EXPECT_EQ(report().good_version(), 80);
}

}  // namespace
}  // namespace headwater
