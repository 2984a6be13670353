#include "work/health.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace headwater
