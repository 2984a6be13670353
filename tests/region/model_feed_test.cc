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

TEST(ModelFeed, AfterAShiftSitesLikeTheDonorAndTheOthersNeverWaitForEachOther) {
  const auto earlier = [](std::uint64_t round) {
    return RegionalLabel{.hub_nonce = kNonce + 1, .round = round};
  };
  const auto layout = std::make_shared<Layout>(*Layout::Of({{.name = "w", .shape = {1 << 20}}}));
  for (const auto& [stuck_round, quick_round] : {std::pair(6, 7), std::pair(7, 6)}) {
    ModelFeed feed;
    feed.Publish({.layout = layout, .label = {.hub_nonce = kNonce, .round = 1}}, {});
    feed.ResumedFrom({earlier(7)});
    // Of these 50 sites, the first 20 never get through a portion.
    for (ConnectionId site = 0; site < 50; ++site) {
      feed.Subscribe(site, {.name = std::to_string(site),
                            .held = earlier(site < 20 ? stuck_round : quick_round)});
      for (int turn = 0; turn < 40; ++turn) {
        const ModelFeed::Effects effects = feed.Advance();
        if (effects.copy) feed.Copied(1);
        for (const ModelFeed::Transfer& transfer : effects.transfers) {
          if (transfer.connection >= 20) feed.Sent(transfer.connection);
        }
      }
      EXPECT_EQ(feed.has_model(site), site >= 20);
    }
  }
}

TEST(ModelFeed, JoinsAreLimitedBySitesAndNotByRanks) {
  ModelFeed feed;
  feed.Publish({.label = {.hub_nonce = kNonce, .round = 1}}, {});
  for (ConnectionId rank = 0; rank < 100; ++rank) {
    feed.Subscribe(rank, {.name = std::to_string(rank % 20)});
  }
  ASSERT_TRUE(feed.Advance().copy);
  feed.Copied(1);
  EXPECT_EQ(feed.Advance().transfers.size(), 5 * ModelFeed::kWholeTransfers);
}

// The copy that the first site got is still there when a version brings the unit.
TEST(ModelFeed, ASiteThatJoinsJustAfterTheFirstWorkGetsTheRunsUnit) {
  ModelFeed feed;
  const auto unit_at_join = [&feed](ConnectionId connection) {
    feed.Subscribe(connection, {});
    ModelFeed::Effects effects = feed.Advance();
    if (effects.copy) {
      feed.Copied(feed.round());
      effects = feed.Advance();
    }
    feed.Sent(connection);
    feed.Unsubscribe(connection);
    return UnitNumbered(effects.transfers.at(0).header.label().progress().unit());
  };
  feed.Publish({.label = {.hub_nonce = kNonce, .round = 1}}, {});
  ASSERT_EQ(unit_at_join(1), Unit::kUnknown);
  feed.Publish({.label = {{.number = 1}, kNonce, 2, {.unit = Unit::kTokens}}, .difference = true},
               {});
  EXPECT_EQ(unit_at_join(2), Unit::kTokens);
}

TEST(ModelFeed, ASiteWithTheFirstWeightsIsNotToldThatARunWhichHasBegunIsNew) {
  const Digest first{1, 2};
  ModelFeed feed;
  feed.Publish({.label = {.hub_nonce = kNonce, .round = 1}, .digest = first}, {});
  feed.Publish({.label = {{.number = 1}, kNonce, 2}, .difference = true}, {});
  feed.Subscribe(1, {.weights = first});
  ASSERT_TRUE(feed.Advance().copy);
  feed.Copied(2);
  EXPECT_EQ(feed.Advance().transfers.at(0).header.label().version().number(), 1);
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
      for (const auto& [to, header, as_greeted] : effects.transfers) {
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

TEST_F(SlowJoin, EndsEvenIfEachTransferOutlastsTheKeptDifferences) {
  feed.Subscribe(1, {});
  std::vector<std::uint32_t> portions;  // That each transfer is one of.
  for (int turn = 0; turn < 100 && !feed.has_model(1); ++turn) {
    const ModelFeed::Effects effects = feed.Advance();
    if (effects.copy) feed.Copied(round);
    for (const auto& [to, header, as_greeted] : effects.transfers) {
      portions.push_back(header.portions());
      for (std::size_t passed = 0; passed <= ModelFeed::kDifferences; ++passed) Publish();
      feed.Sent(to);
    }
  }
  EXPECT_THAT(portions, ElementsAre(kMostPortions, 1));
  feed.Unsubscribe(1);
  feed.Subscribe(2, {});
  EXPECT_EQ(Fetch(2, 100), kMostPortions);
}

// The link is dead for a while, and then carries the differences with a tenth to spare.
TEST_F(SlowJoin, CatchesUpOnANearlyFullLink) {
  constexpr int kRound = 100;  // In ticks.
  constexpr int kDifference = 90;
  constexpr int kWhole = 8 * kDifference;
  feed.Subscribe(1, {});
  int sent_at = -1;
  int whole_models = 0;
  for (int tick = 0; tick < 200 * kRound; ++tick) {
    if (tick % kRound == 0) Publish();
    if (tick == sent_at) feed.Sent(1);
    const ModelFeed::Effects effects = feed.Advance();
    if (effects.copy) feed.Copied(round);
    for (const auto& [to, header, as_greeted] : effects.transfers) {
      const bool whole = header.kind() == proto::Model::WHOLE;
      const int ticks = whole ? kWhole / static_cast<int>(header.portions()) : kDifference;
      sent_at = std::max(tick, 20 * kRound) + ticks;
      whole_models += whole && header.portions() == 1 ? 1 : 0;
      held_round = header.label().round();
    }
  }
  EXPECT_EQ(whole_models, 1);
  EXPECT_EQ(held_round, round);
  EXPECT_FALSE(feed.backed_up());
}

TEST_F(SlowJoin, KeepsNoMoreDifferencesThanAModelsWorthForALinkThatHasStopped) {
  feed.Subscribe(1, {});
  std::size_t most_kept = 0;
  std::size_t kept = 0;
  for (int turn = 0; turn < 100; ++turn) {
    Publish();
    if (turn == 10) feed.Sent(1);
    const ModelFeed::Effects effects = feed.Advance();
    if (effects.copy) feed.Copied(round);
    kept += 1 - std::ranges::count(effects.forget, false, &proto::RegionOrder::Kept::whole);
    most_kept = std::max(most_kept, kept);
  }
  EXPECT_EQ(most_kept, ModelFeed::kDifferences + 8);
  EXPECT_EQ(kept, ModelFeed::kDifferences);
  EXPECT_TRUE(feed.backed_up());
}

TEST_F(SlowJoin, KeepsTheFeedBusyBetweenPortions) {
  feed.Subscribe(1, {});
  EXPECT_FALSE(feed.busy());
  ASSERT_EQ(Fetch(1, 3), 3);
  EXPECT_TRUE(feed.busy());
  Fetch(1, 16);
  EXPECT_FALSE(feed.busy());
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
