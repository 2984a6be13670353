#include "hub/machines/copy_deal.h"

#include <gmock/gmock.h>

namespace headwater {
namespace {

using testing::Each;
using testing::ElementsAre;

// Machines that all hear each other. A copy is warm one turn after it is begun.
class Region {
 public:
  Region(std::uint32_t stripes, std::uint32_t spares) : stripes_(stripes) {
    for (StripeId stripe = 0; stripe < stripes; ++stripe)
      stances.push_back({.claim = Claim{stripe}, .copies = {.takes_more = true}});
    stances.resize(stripes + spares, {.willing = true, .copies = {.takes_more = true}});
    Settle();
  }

  void Settle() {
    for (int turn = 0; turn < 4; ++turn) {
      const std::vector<Stance> heard = stances;
      const std::vector<int> before = WarmCopies();
      for (MachineId machine = 0; machine < heard.size(); ++machine) {
        Copies& copies = stances[machine].copies;
        const StripeSet keep = DealCopies(machine, heard, stripes_).keep;
        copies.warm = std::exchange(copies.kept, keep) & keep;
      }
      for (StripeId stripe = 0; stripe < stripes_; ++stripe)
        EXPECT_GE(WarmCopies()[stripe], std::min(before[stripe], 1)) << stripe;
    }
  }

  // Of each stripe, on other machines than its holder.
  [[nodiscard]] std::vector<int> WarmCopies() const {
    std::vector<int> counts(stripes_);
    for (const Stance& stance : stances) {
      for (StripeId stripe = 0; stripe < stripes_; ++stripe)
        counts[stripe] += stance.copies.warm[stripe] && stance.claim != Claim{stripe} ? 1 : 0;
    }
    return counts;
  }

  [[nodiscard]] std::vector<std::size_t> Loads() const {
    std::vector<std::size_t> loads(stances.size());
    std::ranges::transform(stances, loads.begin(),
                           [](const Stance& stance) { return stance.copies.kept.count(); });
    return loads;
  }

  std::vector<Stance> stances;

 private:
  std::uint32_t stripes_;
};

TEST(CopyDeal, SparesShareTheCopiesOfASmallHub) {
  EXPECT_THAT(Region(4, 1).Loads(), ElementsAre(0, 0, 0, 0, 4));
  EXPECT_THAT(Region(4, 2).Loads(), ElementsAre(0, 0, 0, 0, 2, 2));
}

TEST(CopyDeal, HoldersKeepWhatALargeHubsSpareCannotAndTheSpareHasTheLedger) {
  const Region region(48, 1);
  EXPECT_THAT(region.WarmCopies(), Each(1));
  std::vector<std::size_t> loads = region.Loads();
  EXPECT_EQ(loads.back(), kMostCopies);
  EXPECT_TRUE(region.stances.back().copies.warm[0]);
  loads.pop_back();
  EXPECT_THAT(loads, Each(testing::Le(1)));
}

TEST(CopyDeal, EveryStripeHasACopyWhileNoSpareIsLeftAndTheNextSpareTakesThemBack) {
  Region region(3, 1);
  region.stances[1] = {};
  region.stances[3].claim = Claim{1};
  region.stances[3].willing = false;
  region.Settle();
  EXPECT_THAT(region.WarmCopies(), Each(1));

  region.stances[1] = {.willing = true, .copies = {.takes_more = true}};
  region.Settle();
  EXPECT_THAT(region.Loads(), ElementsAre(0, 3, 0, 0));
}

TEST(CopyDeal, HoldersTakeTheCopiesThatASpareHasNoRoomFor) {
  Region region(3, 1);
  region.stances[3].copies = {.kept = 1, .warm = 1, .takes_more = false};
  region.Settle();
  EXPECT_THAT(region.WarmCopies(), Each(1));
  EXPECT_THAT(region.Loads(), ElementsAre(1, 1, 0, 1));
}

}  // namespace
}  // namespace headwater
