#include "mesh/outbox.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>
#include <set>

namespace headwater {
namespace {

using namespace std::chrono_literals;
using ::testing::ElementsAre;

constexpr std::uint64_t kChunk = 1000;

class OutboxTest : public ::testing::Test {
 protected:
  OutboxTest() {
    for (const RegionId peer : {1, 2, 3}) routes_.SetDirect(peer, peer * 100ms);
  }

  bool Add(RegionId to, const std::string& header, std::uint64_t order = 0,
           wire::Priority priority = wire::LIVE, std::size_t bytes = 10) {
    return outbox_.Add({.target = to,
                        .priority = priority,
                        .order = order,
                        .group = order,
                        .header = header,
                        .body = MakeBlob(Bytes(bytes))},
                       now_);
  }

  std::optional<Outgoing> Next() {
    return outbox_.Next([&](RegionId hop, bool) { return blocked_.contains(hop) ? 0 : kChunk; },
                        now_);
  }

  // "header>neighbour" for each item that begins.
  std::vector<std::string> Drain() {
    std::vector<std::string> begun;
    while (const auto next = Next()) {
      if (next->chunk.offset() > 0) continue;
      begun.push_back(next->chunk.header() + ">" + std::to_string(next->hop));
    }
    return begun;
  }

  void SetDirect(RegionId peer, bool up) {
    routes_.SetDirect(peer, up ? std::optional<Duration>(100ms) : std::nullopt);
    outbox_.Reroute(now_);
  }

  Instant now_;
  Routes routes_{0, 4};
  PeerOutbox outbox_{0, routes_, 4, 10'000'000};
  std::set<RegionId> blocked_;
};

TEST_F(OutboxTest, MessagesGoFirstAndThenTheLowestOrderOfAnyPeer) {
  Add(1, "c", 3);
  Add(2, "a", 1);
  Add(3, "b", 2);
  Add(1, "large", 0, wire::LARGE_MESSAGE);
  Add(2, "small", 0, wire::SMALL_MESSAGE);
  EXPECT_THAT(Drain(), ElementsAre("small>2", "large>1", "a>2", "b>3", "c>1"));
}

TEST_F(OutboxTest, APeerWithoutRoomHoldsUpNoOther) {
  Add(1, "a", 1);
  Add(2, "b", 2);
  blocked_ = {1};
  EXPECT_THAT(Drain(), ElementsAre("b>2"));
  EXPECT_GT(outbox_.live_backlog_bytes(), 0);
}

TEST_F(OutboxTest, CatchUpGetsItsShareAndThenTheRest) {
  Add(1, "earlier", 0, wire::LIVE, 1000 * kChunk);
  Drain();
  Add(1, "live", 0, wire::LIVE, 850 * kChunk);
  Add(2, "catch-up", 0, wire::CATCH_UP, 500 * kChunk);
  int catch_up_chunks = 0;
  while (outbox_.live_backlog_bytes() > 0) catch_up_chunks += Next()->hop == 2 ? 1 : 0;
  EXPECT_NEAR(catch_up_chunks, 150, 3);
  while (Next()) ++catch_up_chunks;
  EXPECT_EQ(catch_up_chunks, 500);
}

TEST_F(OutboxTest, IgnoresAParcelThatIsStillOnItsWay) {
  Add(1, "a");
  Add(1, "a");
  Add(2, "a");
  EXPECT_THAT(Drain(), ElementsAre("a>1", "a>2"));
  now_ += 150ms;
  Add(1, "a");
  Add(2, "a");
  EXPECT_THAT(Drain(), ElementsAre("a>1"));
}

TEST_F(OutboxTest, IgnoresALargeMessageThatIsStillOnItsWay) {
  const auto add = [this](std::size_t chunks) {
    const Blob body = MakeBlob(Bytes(chunks * kChunk, std::byte{1}));
    outbox_.Add({.target = 1, .priority = wire::LARGE_MESSAGE, .body = body}, now_);
  };
  add(10);
  Next();
  add(10);
  EXPECT_THAT(Drain(), ElementsAre());
  add(10);
  add(11);
  EXPECT_THAT(Drain(), ElementsAre(">1")) << "only the other message";
  now_ += 150ms;
  add(10);
  EXPECT_THAT(Drain(), ElementsAre(">1"));
}

TEST_F(OutboxTest, ReorderMovesOnlyItsGroupAndNothingThatHasBegun) {
  Add(1, "begun", 1, wire::LIVE, 2 * kChunk);
  Add(1, "moved", 1);
  Add(2, "other", 2);
  Add(2, "last", 4);
  Next();
  outbox_.Reorder(1, 3, now_);
  Add(1, "moved", 1);
  EXPECT_EQ(Next()->chunk.offset(), kChunk);
  EXPECT_THAT(Drain(), ElementsAre("other>2", "moved>1", "last>2"));
  EXPECT_EQ(outbox_.live_backlog_bytes(), 0);
}

TEST_F(OutboxTest, CancelSparesOtherGroupsAndWhatHasBegun) {
  Add(1, "begun", 1, wire::LIVE, 2 * kChunk);
  Add(1, "cancelled", 1);
  Add(1, "other", 2);
  Next();
  outbox_.Cancel(1);
  EXPECT_EQ(Next()->chunk.offset(), kChunk);
  EXPECT_THAT(Drain(), ElementsAre("other>1"));
  Add(1, "cancelled", 1);
  EXPECT_THAT(Drain(), ElementsAre("cancelled>1"));
}

TEST_F(OutboxTest, StartsAParcelAgainOnANewSession) {
  Add(1, "a", 0, wire::LIVE, 2 * kChunk);
  Next();
  SetDirect(1, false);
  EXPECT_EQ(outbox_.live_backlog_bytes(), 0);
  SetDirect(1, true);
  EXPECT_THAT(Drain(), ElementsAre("a>1"));
  EXPECT_EQ(outbox_.live_backlog_bytes(), 0);
}

TEST_F(OutboxTest, DropsWhatHadNoRouteForTooLong) {
  SetDirect(1, false);
  Add(1, "stale");
  now_ += kRouteWait / 2;
  Add(1, "fresh");
  SetDirect(2, false);  // Rerouting doesn't make it younger.
  now_ += kRouteWait / 2;
  SetDirect(1, true);
  EXPECT_THAT(Drain(), ElementsAre("fresh>1"));
}

TEST_F(OutboxTest, SpreadsParcelsOverRelaysAndSendsMessagesByTheNearest) {
  routes_.SetReach(2, {{}, 4});
  routes_.SetReach(3, {{}, 4});
  SetDirect(1, false);
  Add(1, "m", 0, wire::SMALL_MESSAGE);
  Add(1, "n", 0, wire::SMALL_MESSAGE);
  Add(1, "a");
  Add(1, "b");
  EXPECT_THAT(Drain(), ElementsAre("m>2", "n>2", "a>2", "b>3"));
  routes_.SetReach(2, {{1}, 4});
  Add(1, "c");
  EXPECT_THAT(Drain(), ElementsAre("c>3"));
  Add(1, "d");
  SetDirect(1, true);
  EXPECT_THAT(Drain(), ElementsAre("d>1"));
}

TEST_F(OutboxTest, PassesOnWhatWasRelayedOnlyToANeighbourThatIsNearer) {
  const auto relay = [&](std::uint32_t onward) {
    outbox_.Add({.origin = 3,
                 .target = 1,
                 .priority = wire::SMALL_MESSAGE,
                 .body = MakeBlob({}),
                 .onward = onward},
                now_);
    return Next();
  };
  SetDirect(1, false);
  routes_.SetReach(3, {.regions = 4});
  EXPECT_FALSE(relay(1)) << "back to its origin";
  routes_.SetReach(2, {.regions = 4});
  EXPECT_FALSE(relay(0));
  EXPECT_EQ(relay(1).value().hop, 2);
  routes_.SetReach(2, {.cuts = {1}, .regions = 4, .detours = {{1, {.relays = 1}}}});
  EXPECT_FALSE(relay(1));
  EXPECT_EQ(relay(3).value().chunk.onward(), 1);
}

TEST_F(OutboxTest, AnEmptyQueueTakesAnItemOfAnySize) {
  EXPECT_TRUE(Add(1, "a", 0, wire::CATCH_UP, 20'000'000));
  EXPECT_FALSE(Add(1, "b", 0, wire::CATCH_UP));
}

TEST_F(OutboxTest, AFullQueueRefusesOnlyItsOwnTraffic) {
  EXPECT_TRUE(Add(1, "a", 0, wire::LIVE, 6'000'000));
  EXPECT_FALSE(Add(1, "b", 0, wire::LIVE, 6'000'000));
  EXPECT_TRUE(Add(2, "b", 0, wire::LIVE, 6'000'000));
  EXPECT_TRUE(Add(1, "m", 0, wire::SMALL_MESSAGE));
}

TEST_F(OutboxTest, AThinRelayIsUsedOnlyIfThereIsNoWiderOne) {
  routes_.SetReach(2, {{}, 4});
  routes_.SetReach(3, {{}, 4});
  routes_.SetWidth(2, 40e3);
  routes_.SetWidth(3, 2500e3);
  SetDirect(1, false);
  Add(1, "m", 0, wire::SMALL_MESSAGE);
  Add(1, "a");
  Add(1, "b");
  EXPECT_THAT(Drain(), ElementsAre("m>3", "a>3", "b>3"));
  routes_.SetReach(3, {{1}, 4});
  Add(1, "c");
  EXPECT_THAT(Drain(), ElementsAre("c>2"));
}

TEST_F(OutboxTest, MoreRelaysAreTakenToGetRoundAThinOne) {
  routes_.SetReach(2, {.regions = 4});
  routes_.SetWidth(2, 40e3);
  routes_.SetWidth(3, 2500e3);
  SetDirect(1, false);
  const auto way = [&](Detour of_the_wide_one) {
    routes_.SetReach(3, {{1}, 4, {{1, of_the_wide_one}}});
    Add(1, "m", 0, wire::SMALL_MESSAGE);
    const Outgoing next = Next().value();
    return std::pair(next.hop, next.chunk.onward());
  };
  EXPECT_THAT(way({1, 2500e3}), ::testing::Pair(3, 1));
  EXPECT_THAT(way({1, 40e3}), ::testing::Pair(2, 0)) << "its own route is as thin";
  EXPECT_THAT(way({2, 2500e3}), ::testing::Pair(3, 2));
  EXPECT_THAT(way({2, 32768}), ::testing::Pair(2, 0)) << "its route leads back here";
}

// Hubs that tell each other their routes five times a second.
class Map {
 public:
  explicit Map(std::vector<double> widths) : widths_(std::move(widths)) {
    for (RegionId self = 0; self < widths_.size(); ++self) hubs_.emplace_back(self, widths_.size());
  }

  void Link(RegionId from, RegionId to, bool works = true) {
    hubs_[from].SetDirect(to, works ? std::optional<Duration>(100ms) : std::nullopt);
    hubs_[from].SetWidth(to, widths_[to]);
  }

  void Run(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end; now_ += 200ms) {
      std::vector<Reach> told;
      told.reserve(hubs_.size());
      for (Routes& hub : hubs_) told.push_back({hub.Cuts(), hubs_.size(), hub.SteadyDetours(now_)});
      for (Routes& hub : hubs_) {
        for (RegionId peer = 0; peer < hubs_.size(); ++peer) hub.SetReach(peer, told[peer]);
      }
    }
  }

  // The relays that an item passes. Nothing if it doesn't arrive.
  [[nodiscard]] std::optional<std::vector<RegionId>> Way(RegionId from, RegionId to) const {
    std::vector<RegionId> way;
    std::uint32_t limit = UINT32_MAX;
    for (RegionId at = from; !hubs_[at].direct(to); at = way.back()) {
      const Relays relays = hubs_[at].RelaysTo(to, from, limit);
      if (relays.neighbours.empty()) return std::nullopt;
      way.push_back(relays.neighbours.front());
      limit = relays.onward;
    }
    return way;
  }

  [[nodiscard]] const Routes& hub(RegionId self) const { return hubs_[self]; }

 private:
  std::vector<double> widths_;
  std::vector<Routes> hubs_;
  Instant now_;
};

TEST(Routes, AWideChainOfAnyLengthBeatsAThinRelayUntilItBreaks) {
  for (RegionId thin = 4; thin <= 8; ++thin) {
    std::vector<double> widths(thin, 1250e3);
    widths.push_back(40e3);
    Map map(widths);
    for (RegionId self = 0; self < thin; ++self) {
      for (const RegionId peer : {RegionId(self + 1), thin}) {
        map.Link(self, peer);
        map.Link(peer, self);
      }
    }
    map.Run(30s);
    std::vector<RegionId> chain(thin - 2);
    std::iota(chain.begin(), chain.end(), 1);
    EXPECT_EQ(map.Way(0, thin - 1), chain);
    map.Link(thin - 2, thin - 1, /*works=*/false);
    map.Run(3s);
    EXPECT_EQ(map.Way(0, thin - 1), std::vector{thin});
  }
}

TEST(Routes, DrawnLinksGiveEveryRouteThatThereIsAndNoOther) {
  for (std::uint32_t seed = 0; seed < 100; ++seed) {
    std::mt19937 random(seed);
    std::vector<double> widths(3 + random() % 6);
    for (double& width : widths) width = 40e3 * std::pow(5, random() % 3);
    Map map(widths);
    for (int change = 0; change < 3; ++change) {
      std::set<std::pair<RegionId, RegionId>> reached;
      for (RegionId from = 0; from < widths.size(); ++from) {
        for (RegionId to = 0; to < widths.size(); ++to) {
          const bool works = from != to && random() % 3 == 0;
          map.Link(from, to, works);
          if (works) reached.emplace(from, to);
        }
      }
      for (RegionId by = 0; by < widths.size(); ++by) {
        for (const auto& [from, first] : std::set(reached)) {
          for (RegionId to = 0; to < widths.size() && first == by; ++to) {
            if (reached.contains({by, to})) reached.emplace(from, to);
          }
        }
      }
      map.Run(30s);
      for (RegionId from = 0; from < widths.size(); ++from) {
        for (RegionId to = 0; to < widths.size(); ++to) {
          if (from == to) continue;
          const auto way = map.Way(from, to);
          ASSERT_EQ(way.has_value(), reached.contains({from, to})) << seed;
          ASSERT_EQ(
              map.hub(from).direct(to) || !map.hub(from).RelaysTo(to, from).neighbours.empty(),
              way.has_value())
              << seed;
          ASSERT_TRUE(!way || std::set(way->begin(), way->end()).size() == way->size()) << seed;
        }
      }
    }
  }
}

// A hub that keeps crashing shortens the route for a moment, each time that it starts.
TEST(Routes, ADetourStaysOnOfferWhenAShorterOneAppears) {
  Routes routes(0, 6);
  routes.SetDirect(1, 100ms);
  routes.SetReach(1, {{3, 4, 5}, 6, {{3, {1, 32768}}}});
  routes.SteadyDetours({});
  ASSERT_TRUE(routes.SteadyDetours(Instant() + 3s).contains(3));
  routes.SetDirect(5, 100ms);
  routes.SetReach(5, {{}, 6, {}});
  EXPECT_TRUE(routes.SteadyDetours(Instant() + 4s).contains(3));
  EXPECT_THAT(routes.RelaysTo(3, 0).neighbours, ElementsAre(1));
  EXPECT_THAT(routes.RelaysTo(4, 0).neighbours, ElementsAre(5)) << "there is no other route";
  routes.SteadyDetours(Instant() + 7s);
  EXPECT_THAT(routes.RelaysTo(3, 0).neighbours, ElementsAre(5));
}

TEST(Routes, ALossyPathIsGivenUpOnlyForASoundRelay) {
  Routes routes(0, 3);
  for (const RegionId peer : {1, 2}) {
    routes.SetDirect(peer, 100ms);
    routes.SetWidth(peer, 1e6);
    routes.SetReach(peer, {.regions = 3});
  }
  routes.SetLossy({1});
  EXPECT_FALSE(routes.direct(1));
  routes.SetLossy({1, 2});
  EXPECT_TRUE(routes.direct(1) && routes.direct(2)) << "this hub's own link loses the packets";
  routes.SetReach(2, {.regions = 3, .lossy = {1}});
  routes.SetLossy({1});
  EXPECT_TRUE(routes.direct(1)) << "the peer's own link loses them";
}

TEST(Routes, ADetourIsOfferedWithTheWidthOfItsThinnestRelay) {
  Routes routes(0, 6);
  routes.SetDirect(1, 100ms);
  routes.SetWidth(1, 2500e3);
  routes.SetReach(1, {{3, 4, 5}, 6, {{3, {1, 32768}}}});
  routes.SteadyDetours({});
  EXPECT_EQ(routes.SteadyDetours(Instant() + 3s),
            (std::multimap<RegionId, Detour>{{2, {1, 2097152}}, {3, {2, 32768}}}));
}

}  // namespace
}  // namespace headwater
