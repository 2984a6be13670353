// Hundreds of ranks at one head.
#include <list>

#include "base/convert.h"
#include "region/head/roster.h"
#include "region/head/stripe_group.h"
#include "region/test_hub.h"

namespace headwater::regional {
namespace {

struct Orders : StripeLinks {
  void Order(StripeId /*stripe*/, const proto::RegionOrder& order) override {
    given.push_back(order);
  }
  std::vector<proto::RegionOrder> given;
};

// 410B values, of which it holds an eighth of the columns of every 64th matrix.
Applicant RankOfAMixture() {
  std::vector<TensorSpec> tensors(48'828, {.shape = {2048, 4096}});
  for (std::size_t at = 0; at < tensors.size(); ++at) tensors[at].name = std::to_string(at);
  Applicant rank{.layout = std::make_shared<Layout>(*Layout::Of(tensors))};
  for (std::size_t at = 0; at < tensors.size(); at += 64) {
    for (std::uint64_t row = 0; row < 2048; ++row) {
      rank.holds.Append({rank.layout->tensor(at).first + row * 4096 + 512, 512});
    }
  }
  return rank;
}

TEST(Crowd, EachOfTheMostStripesIsToldItsPartOfAHugeModel) {
  const Applicant rank = RankOfAMixture();
  Orders orders;
  StripeGroup(kMaxStripes, orders).Open(1, rank);
  ASSERT_EQ(orders.given.size(), kMaxStripes);
  for (StripeId stripe = 0; stripe < kMaxStripes; ++stripe) {
    const Result<Share> told =
        FromProto(orders.given[stripe].open().holds(), rank.layout->values());
    ASSERT_TRUE(told.ok());
    EXPECT_EQ(told->checksum(),
              rank.holds.Within(rank.layout->StripeValues(stripe, kMaxStripes)).checksum());
  }
}

TEST(Crowd, RanksOfASiteShareOneListOfTensors) {
  Roster roster(1s);
  const auto add = [&](std::uint32_t rank, std::uint64_t values) {
    const auto layout = std::make_shared<Layout>(*Layout::Of({{"weight", {values}}}));
    const Applicant hello{.name = "big", .rank = rank, .ranks = 3, .layout = layout};
    return roster.Add(rank + 1, hello, {}).ranks.at(rank).hello.layout;
  };
  const auto first = add(0, 100);
  EXPECT_EQ(add(1, 100), first);
  EXPECT_NE(add(2, 101), first);
}

// So many make the head use its inbox.
TEST(Crowd, AllTheWorkOfThreeHundredRanksIsInTheDelta) {
  constexpr std::uint32_t kRanks = 300;
  TestHub hub;
  hub.Begin(0);
  std::list<TestSite> ranks;
  for (std::uint32_t rank = 0; rank < kRanks; ++rank) {
    ranks.emplace_back(hub, "big", 0, rank, kRanks).StartJoin();
  }
  for (TestSite& rank : ranks) ASSERT_TRUE(rank.FinishJoin().ok());
  for (TestSite& rank : ranks) rank.Step(1, 10, {});
  ASSERT_TRUE(Eventually([&] {
    return std::ranges::all_of(ranks, [](TestSite& rank) { return rank.site->Plan().seal; });
  }));
  for (TestSite& rank : ranks) rank.Step(1, 10, {.seal = true});
  for (const TestSite& rank : ranks) {
    ASSERT_TRUE(Eventually([&] { return !rank.record().receipts.empty(); }));
  }
  std::vector<float> delta;
  hub.Seal(delta);
  EXPECT_THAT(std::vector(delta.begin(), delta.begin() + 300'000), testing::Each(2));
}

}  // namespace
}  // namespace headwater::regional
