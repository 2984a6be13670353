#include "region/stripe/model_trail.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace headwater::regional {
namespace {

using testing::ElementsAre;

TEST(ModelTrail, AfterARestartOnlyRanksWithoutTheGivenModelFetchIt) {
  // Ranks with the shares 1 and 2 gave it. Returns the shares of those that need no byte of it.
  const auto holders = [](std::uint64_t second_givers_round) {
    const std::vector<HeldModel> ranks{
        {{6, 7}, 1}, {{6, second_givers_round}, 2}, {{6, 7}, 3}, {{6, 6}, 4}, {{1, 7}, 5}};
    ModelTrail trail;
    trail.Begin({5, 1}, {ranks[0], ranks[1]});
    std::vector<std::uint64_t> shares;
    for (const HeldModel& rank : ranks) {
      const auto differences = trail.Between(rank, {5, 1});
      if (!differences) continue;
      EXPECT_TRUE(differences->empty());
      shares.push_back(rank.share);
    }
    return shares;
  };
  EXPECT_THAT(holders(7), ElementsAre(1, 2, 3));
  EXPECT_THAT(holders(6), ElementsAre(1, 2));
}

TEST(ModelTrail, LeadsForwardAcrossShiftsAsFarAsItKeepsDifferences) {
  ModelTrail trail;
  trail.Begin({1, 1});
  trail.Add({1, 2}, {.bits = 4});
  trail.Rename({2, 1});
  for (std::uint64_t round = 2; round <= kKeptDifferences; ++round)
    trail.Add({2, round}, {.bits = 2});
  EXPECT_EQ(trail.Between({{1, 1}}, {2, 2}).value().size(), 2);
  EXPECT_FALSE(trail.Between({{2, 3}}, {2, 2}));
  trail.Add({2, 7}, {.bits = 2});
  EXPECT_FALSE(trail.Has({{1, 1}}));
  EXPECT_EQ(trail.Between({{1, 2}}, {2, 7}).value().size(), kKeptDifferences);
  trail.Add({2, 8}, {.bits = 32});
  EXPECT_FALSE(trail.Between({{2, 6}}, {2, 8})) << "the model itself is smaller";
}

}  // namespace
}  // namespace headwater::regional
