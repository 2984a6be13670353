#include "cli/sizing.h"

#include <gtest/gtest.h>

#include <cmath>

namespace headwater {
namespace {

ClusterConfig Cluster(std::size_t regions, double budget_mbit_s, std::uint32_t stripes = 1) {
  ClusterConfig config{.stripes = stripes};
  config.regions.resize(regions);
  for (RegionConfig& region : config.regions) region.budget_mbit_s = budget_mbit_s;
  return config;
}

TEST(Sizing, ThinLinksSetThePeriodAtTheAllReduceBound) {
  const Sizing sizing = *SizeJob(Cluster(8, 10'000, 8), {.values = 13e9});
  EXPECT_EQ(sizing.bits, 1.2);
  EXPECT_EQ(sizing.period_set_by, "links");
  EXPECT_NEAR(sizing.wan_bytes, 2 * 7 / 8.0 * 13e9 * 1.2 / 8 / 0.9, 1);
  EXPECT_NEAR(sizing.period_s, sizing.wan_bytes * 8 / 10e9, 1e-6);
}

TEST(Sizing, ADiskWritesEachStepAndACheckpointNowAndThen) {
  ClusterConfig config = Cluster(8, 10'000, 8);
  config.checkpoint_every = 64;
  const Sizing sizing = *SizeJob(config, {.values = 13e9});
  EXPECT_NEAR(sizing.step_bytes_per_s * sizing.period_s, 13e9 / 8 * 1.2 / 8, 1);
  EXPECT_NEAR((sizing.disk_bytes_per_s - sizing.step_bytes_per_s) * 64 * sizing.period_s, 13e9, 1);
}

TEST(Sizing, WideLinksGetMoreBitsAndLeaveThePaceToTheRounds) {
  ClusterConfig config = Cluster(3, 10'000);
  const Sizing sizing = *SizeJob(config, {.values = 10e6});
  EXPECT_EQ(sizing.bits, 8);
  EXPECT_EQ(sizing.period_set_by, "rounds");
  config.beat = BeatKind::kFixed;
  config.beat_period = std::chrono::seconds(30);
  EXPECT_EQ(SizeJob(config, {.values = 10e6})->period_s, 30);
}

TEST(Sizing, OneRegionUsesNoWideAreaLink) {
  ClusterConfig config = Cluster(2, 1);
  config.regions[1].removed = true;
  const Sizing sizing = *SizeJob(config, {.values = 1e9});
  EXPECT_EQ(sizing.wan_bytes, 0);
  EXPECT_EQ(sizing.period_set_by, "rounds");
}

TEST(Sizing, AThinLanLengthensRoundsUntilThereAreStripesEnough) {
  ClusterConfig config = Cluster(8, 7.7);
  const Job job{.values = 10e6, .lan_mbit_s = 308};
  EXPECT_GT(SizeJob(config, job)->round_s, 2);
  const StripesNeeded needed = CountStripes(config, job);
  EXPECT_EQ(needed.set_by, "network");
  config.stripes = needed.stripes;
  EXPECT_DOUBLE_EQ(SizeJob(config, job)->round_s, 0.8);
}

TEST(Sizing, TheStripesNeededAreTheFewestThatFit) {
  ClusterConfig config = Cluster(8, 10'000);
  const Job job{.values = 13e9, .memory_gb = 64, .cores = 0};
  config.stripes = CountStripes(config, job).stripes;
  EXPECT_LE(SizeJob(config, job)->memory_bytes, 64e9);
  --config.stripes;
  EXPECT_GT(SizeJob(config, job)->memory_bytes, 64e9);
  EXPECT_EQ(CountStripes(config, {.values = 70e9, .memory_gb = 1}).stripes, 0);
}

TEST(Sizing, AdvisesOnlyWhatKeepsPace) {
  ClusterConfig config = Cluster(8, 10'000);
  const Job roomy{.values = 13e9, .memory_gb = 0, .cores = 0};
  EXPECT_EQ(CountStripes(config, roomy).set_by, "wide-area threads");
  const Job job{.values = 13e9, .cores = 32, .lan_mbit_s = 400'000};
  config.stripes = CountStripes(config, job).stripes;
  const Sizing sizing = *SizeJob(config, job);
  EXPECT_LT(sizing.cores, job.cores);
  EXPECT_LT(sizing.upload_s + sizing.download_s, job.step_s);
  --config.stripes;
  EXPECT_EQ(SizeJob(config, job)->short_of, "cores");
}

TEST(Sizing, ARoundHasRoomForAStepAnUploadAndAFold) {
  ClusterConfig config = Cluster(3, 10'000, 64);
  const Job job{.values = 13e9, .sites = 1, .step_s = 1.6, .cores = 4, .lan_mbit_s = 600};
  const Sizing sizing = *SizeJob(config, job);
  EXPECT_GT(sizing.upload_s + sizing.fold_s, job.step_s);
  EXPECT_DOUBLE_EQ(sizing.round_s, 3 * job.step_s);
  EXPECT_EQ(sizing.short_of, "network");
  EXPECT_DOUBLE_EQ(SizeJob(config, {.values = 10e6})->round_s, 0.4);
  config.quick_rounds = false;
  EXPECT_DOUBLE_EQ(SizeJob(config, {.values = 10e6})->round_s, 0.8);
}

TEST(Sizing, RefusesWhatNoHubCouldHold) {
  ClusterConfig config = Cluster(3, 100);
  for (const double values : {0.0, -5.0, 2e12, std::nan("")}) {
    EXPECT_FALSE(SizeJob(config, {.values = values}).ok());
  }
  config.stripes = 4;
  EXPECT_FALSE(SizeJob(config, {.values = 100}).ok());
}

}  // namespace
}  // namespace headwater
