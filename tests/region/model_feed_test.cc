#include "region/head/model_feed.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace headwater::regional {
namespace {

using testing::ElementsAre;

constexpr std::uint64_t kNonce = 5;

TEST(ModelFeed, MembersAreRepeatedOnlyAfterAChange) {
  ModelFeed feed;
  feed.Publish({.label = {.hub_nonce = kNonce, .round = 1}}, {});
  feed.Subscribe(1, {.held = RegionalLabel{.hub_nonce = kNonce, .round = 1}});
  std::vector<int> names;  // For each model.
  for (const std::vector<std::string>& members :
       {std::vector<std::string>{"a", "b"}, {"a", "b"}, {"a"}}) {
    feed.Publish({.label = {.hub_nonce = kNonce, .round = feed.round() + 1}, .difference = true},
                 members);
    for (const ModelFeed::Transfer& transfer : feed.Advance().transfers) {
      names.push_back(transfer.header.members_size());
      EXPECT_EQ(transfer.header.same_members(), transfer.header.members().empty());
      feed.Sent(transfer.connection);
    }
  }
  EXPECT_THAT(names, ElementsAre(2, 0, 1));
}

// One rank joins a model of 16 portions, and a round passes for each that it gets.
class SlowJoin : public testing::Test {
 protected:
  SlowJoin() { Publish(); }

  void Publish() {
    ++round;
    feed.Publish(
        {.layout = layout, .label = {.hub_nonce = kNonce, .round = round}, .difference = round > 1},
        {});
  }

  // Returns how many portions came.
  std::size_t Fetch(ConnectionId connection, std::size_t most) {
    std::size_t fetched = 0;
    for (int turn = 0; turn < 200 && fetched < most && !held.all(); ++turn) {
      const ModelFeed::Effects effects = feed.Advance();
      if (effects.copy) feed.Copied(round);
      for (const auto& [to, header] : effects.transfers) {
        EXPECT_EQ(header.held_portions(), held.to_ulong());
        held_round = header.label().round();
        feed.Sent(connection);
        if (header.kind() != proto::Model::WHOLE) continue;
        held.set(header.portion());
        ++fetched;
        Publish();
      }
    }
    return fetched;
  }

  const std::shared_ptr<const Layout> layout =
      std::make_shared<Layout>(*Layout::Of({{"model", {1 << 24}}}));
  ModelFeed feed;
  std::uint64_t round = 0;
  Portions held;
  std::uint64_t held_round = 0;
};

TEST_F(SlowJoin, OutlastsTheKeptDifferences) {
  feed.Subscribe(1, {});
  EXPECT_EQ(Fetch(1, 100), kMostPortions);
  EXPECT_TRUE(held.all());
  EXPECT_GT(round, 2 * ModelFeed::kDifferences);
}

TEST_F(SlowJoin, GoesOnAfterACut) {
  feed.Subscribe(1, {});
  ASSERT_EQ(Fetch(1, 10), 10);
  feed.Unsubscribe(1);
  Publish();
  feed.Subscribe(2, {.portions_of = RegionalLabel{.hub_nonce = kNonce, .round = held_round},
                     .held_portions = held});
  EXPECT_EQ(Fetch(2, 100), kMostPortions - 10);
  EXPECT_TRUE(held.all());
}

}  // namespace
}  // namespace headwater::regional
