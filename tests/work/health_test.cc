#include "work/health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

namespace headwater {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;
using testing::Field;
using testing::Optional;

TEST(Health, WeighsLossesByTokens) {
  const std::vector<Vitals> sites{{"a", 100, 2, 1}, {"b", 300, 4, 1}, {"silent", 900, {}, 1}};
  EXPECT_THAT(HealthOf(sites).loss, Optional(DoubleEq(3.5)));
}

TEST(Health, LeavesOutABrokenSiteWhateverItsTokens) {
  for (const int sound : {1, 2, 11}) {
    std::vector<Vitals> sites(sound, {"sound", 1, 2.5, 1});
    sites.push_back({"broken", 1e9, 11, 1});
    const Health health = HealthOf(sites);
    EXPECT_THAT(health.loss, Optional(DoubleEq(2.5)));
    EXPECT_THAT(health.outliers, ElementsAre(Field(&Vitals::member, "broken")));
  }
}

TEST(Health, NamesLargeUpdatesWithoutAnyLoss) {
  const std::vector<Vitals> sites{
      {"a", 1, {}, 1}, {"large", 1, {}, 10}, {"b", 1, {}, 2}, {"c", 1, {}, 2}, {"huge", 1, {}, 99}};
  const Health health = HealthOf(sites);
  EXPECT_EQ(health.loss, std::nullopt);
  EXPECT_EQ(health.size, 2);
  EXPECT_THAT(health.outliers,
              ElementsAre(Field(&Vitals::member, "huge"), Field(&Vitals::member, "large")));
}

TEST(Health, ASiteIsSilentUntilItsFirstLossAndOnceItsNextIsOverdue) {
  LossCadence cadence;
  const auto follow = [&](const std::string& site, std::string deltas) {
    for (char& delta : deltas) {
      const auto loss = delta == 'L' ? std::optional(2.0) : std::nullopt;
      if (cadence.IsSilent({.member = site, .loss = loss})) delta = 's';
    }
    return deltas;
  };
  EXPECT_EQ(follow("always", "LLL...L"), "LLL.ssL");
  EXPECT_EQ(follow("seldom", "..L...L..L"), "ssL...L..L");
}

TEST(Health, ADeltaNamesTheOldestReportOfTheSitesThatAreBetweenTwo) {
  LossCadence cadence;
  cadence.OnLoss("mute", 1);
  cadence.OnLoss("seldom", 5);
  cadence.OnLoss("often", 8);
  std::vector<Vitals> sites{{.member = "mute", .silent = 1}, {"seldom"}, {"often"}};
  EXPECT_EQ(cadence.OldestReport(sites), 5);
  sites[1].loss = 2;
  EXPECT_EQ(cadence.OldestReport(sites), 8);
  sites[2].loss = 2;
  EXPECT_EQ(cadence.OldestReport(sites), std::nullopt);
}

TEST(Health, TheLedgerHasTheWholeShareOfFarLosses) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 dice(seed);
    const auto often = [&](double usual) {
      return usual * (dice() % 3 == 0 ? static_cast<double>(1 + dice() % 9) : 1);
    };
    std::vector<Vitals> sites(1 + seed % 30);
    for (Vitals& site : sites) site = {.tokens = often(100), .loss = often(2.01), .size = often(1)};
    const Health health = HealthOf(sites);
    proto::Tally tally;
    Write(health, tally);
    double missing = -tally.silent();
    for (const Vitals& site : sites)
      missing += IsFarLoss(*site.loss, *health.loss) ? site.tokens / health.tokens : 0;
    for (const proto::Outlier& site : tally.outliers())
      missing -= IsFarLoss(site.loss(), *health.loss) ? site.share() : 0;
    EXPECT_NEAR(missing, 0, 1e-6) << seed;
  }
}

TEST(Health, TheLedgerHasTheShareOfSilentTokens) {
  const std::vector<Vitals> sites{{.tokens = 300, .silent = 1}, {.tokens = 100, .loss = 2}};
  proto::Judgement judgement;
  Write(HealthOf(sites), *judgement.mutable_tally());
  EXPECT_EQ(VitalsOf(judgement).silent, 0.75);
}

}  // namespace
}  // namespace headwater
