// Whole meshes of Traffic in virtual time, over paths that only delay.
#include "mesh/traffic.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

#include "config/least_budget.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kBudgetBytesPerS = 1e6;
constexpr double kSlowBytesPerS = kBudgetBytesPerS / 20;
constexpr Duration kStep = 2ms;
constexpr std::size_t kParcelBytes = 20'000;

Duration OneWay(RegionId a, RegionId b) { return 30ms + (a + b) % 8 * 10ms; }

class TrafficTest : public ::testing::Test {
 protected:
  struct Flight {
    RegionId from;
    RegionId to;
    Path path;
    wire::Frame frame;
    Bytes body;
  };

  // The most that any span of the budget carried.
  class Peak {
   public:
    void Add(Instant now, std::uint64_t bytes) {
      recent_.emplace_back(now, bytes);
      for (sum_ += bytes; recent_.front().first < now - kBudgetSpan; recent_.pop_front()) {
        sum_ -= recent_.front().second;
      }
      most_ = std::max(most_, sum_);
    }
    [[nodiscard]] double share() const {
      return static_cast<double>(most_) / ToSeconds(kBudgetSpan) / kBudgetBytesPerS;
    }

   private:
    std::deque<std::pair<Instant, std::uint64_t>> recent_;
    std::uint64_t sum_ = 0;
    std::uint64_t most_ = 0;
  };

  struct Hub final : Carrier {
    Hub(TrafficTest& owner, RegionId region, const ClusterConfig& config)
        : test(owner), self(region), traffic(config, region, *this, owner.now_) {}

    [[nodiscard]] bool HasRoom(RegionId peer, Path path) const override {
      return peer != slow_peer || path != Path::kBulk || test.now_ >= slow_until;
    }
    void Carry(RegionId peer, Path path, wire::Frame frame, Blob /*owner*/,
               ByteView body) override {
      out.Add(test.now_, StreamBytes(frame, body.size()) + header_bytes);
      unpolled_header_bytes += header_bytes;
      other_bytes += StreamBytes(frame, body.size()) - body.size();
      if (peer == lossy_peer && path != Path::kReply)
        lossy_bytes += StreamBytes(frame, body.size());
      if (peer == slow_peer && path == Path::kBulk) {
        slow_until = std::max(slow_until, test.now_) +
                     FromSeconds(static_cast<double>(body.size()) / kSlowBytesPerS);
      }
      test.flights_.emplace(test.now_ + OneWay(self, peer),
                            Flight{self, peer, path, std::move(frame), CopyBytes(body)});
    }
    void Deliver(Item item) override {
      received_bytes += item.body->size();
      if (item.is_message()) message_at = test.now_;
      messages += item.is_message() ? 1 : 0;
    }

    TrafficTest& test;
    RegionId self;
    Traffic traffic;
    Peak out;
    Peak in;
    std::uint64_t received_bytes = 0;
    std::uint64_t other_bytes = 0;  // All that it sent but payload.
    Instant message_at;
    std::uint32_t messages = 0;
    std::map<RegionId, Instant> gave_up_at;
    bool paused = false;
    std::uint64_t header_bytes = 0;  // Of each frame. The kernel reports them at the next poll.
    std::uint64_t unpolled_header_bytes = 0;
    std::optional<RegionId> lossy_peer;  // The kernel reports that a quarter is sent again.
    std::uint64_t lossy_bytes = 0;       // Since the last poll.
    std::optional<RegionId> slow_peer;   // Its path loses nothing, and takes kSlowBytesPerS.
    Instant slow_until;
  };

  explicit TrafficTest(RegionId regions = 5) : regions_(regions) {
    config_.regions.assign(regions_, {.budget_mbit_s = kBudgetBytesPerS * 8e-6});
    for (RegionId self = 0; self < regions_; ++self) {
      Hub& hub = hubs_.emplace_back(*this, self, config_);
      for (RegionId peer = 0; peer < regions_; ++peer) {
        if (peer == self) continue;
        hub.traffic.OpenOutbound(peer, 1, 2 * OneWay(self, peer));
        hub.traffic.OpenInbound(peer, 1);
      }
    }
    Run(1s);
  }

  // More than any test sends. With `to` empty, to every peer.
  void Flood(RegionId from, std::optional<RegionId> to = std::nullopt) {
    const Blob body = MakeBlob(Bytes(kParcelBytes, std::byte{1}));
    for (std::uint64_t order = 0; order < (to ? 1000 : 4000 / regions_); ++order) {
      for (RegionId peer = 0; peer < regions_; ++peer) {
        if (peer == from || peer != to.value_or(peer)) continue;
        hubs_[from].traffic.Add({from, peer, wire::LIVE, order, {}, std::to_string(order), body});
      }
    }
  }

  // Returns the share of its budget that region 0 received as payload.
  double Run(Duration duration) {
    const std::uint64_t before = hubs_[0].received_bytes;
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += kStep;
      for (Hub& hub : hubs_) hub.traffic.Advance(now_);
      while (!flights_.empty() && flights_.begin()->first <= now_) {
        Land(std::move(flights_.extract(flights_.begin()).mapped()));
      }
      for (Hub& hub : hubs_) {
        if (!hub.paused) Tick(hub);
      }
    }
    const auto bytes = static_cast<double>(hubs_[0].received_bytes - before);
    return bytes / ToSeconds(duration) / kBudgetBytesPerS;
  }

  void CloseOneWay(RegionId from, RegionId to) {
    hubs_[from].traffic.CloseOutbound(to);
    hubs_[to].traffic.CloseInbound(from);
  }

  // Only each hub and the next stay linked.
  void LeaveAChain() {
    Run(2s);
    for (Hub& hub : hubs_) {
      for (RegionId peer = 0; peer < regions_; ++peer) {
        if (peer + 1 >= hub.self && peer <= hub.self + 1) continue;
        hub.traffic.CloseOutbound(peer);
        hub.traffic.CloseInbound(peer);
      }
    }
  }

  void Land(Flight flight) {
    Hub& hub = hubs_[flight.to];
    hub.in.Add(now_, StreamBytes(flight.frame, flight.body.size()));
    if (hub.paused) return;
    if (flight.path == Path::kReply) {
      hub.traffic.OnReply(flight.from, flight.frame, Path::kControl);
    } else {
      EXPECT_TRUE(hub.traffic.OnFrame(flight.from, flight.frame, std::move(flight.body)).ok());
    }
  }

  void Tick(Hub& hub) const {
    if (now_.time_since_epoch() % Traffic::kPollGap == 0s) {
      std::vector<Traffic::PeerUse> uses(regions_);
      uses[0].outbound.header_bytes_out = std::exchange(hub.unpolled_header_bytes, 0);
      if (hub.lossy_peer) {
        WireUse& use = uses[*hub.lossy_peer].outbound;
        use.retransmitted_bytes = hub.lossy_bytes / 3;
        use.stream_bytes_out = std::exchange(hub.lossy_bytes, 0) + use.retransmitted_bytes;
      }
      for (const auto& [peer, cause] : hub.traffic.Poll(uses)) {
        hub.gave_up_at[peer] = now_;
        hub.traffic.CloseOutbound(peer);
        hub.traffic.CloseInbound(peer);
      }
    }
    hub.traffic.Pump();
  }

  void TearDown() override {
    for (const Hub& hub : hubs_) {
      EXPECT_LT(hub.out.share(), 1);
      EXPECT_LT(hub.in.share(), 1);
    }
  }

  RegionId regions_;
  ClusterConfig config_;
  Instant now_{1h};
  std::multimap<Instant, Flight> flights_;
  std::deque<Hub> hubs_;
};

TEST_F(TrafficTest, WhatABackupSendsComesOutOfTheSameBudget) {
  constexpr std::uint64_t kPieceBytes = 5000;  // A quarter of the budget.
  Flood(0);
  for (int piece = 0; piece < 500; ++piece) {
    hubs_[0].traffic.Charge(kPieceBytes);
    hubs_[0].out.Add(now_, kPieceBytes);
    Run(20ms);
  }
  EXPECT_LE(hubs_[0].out.share(), 1);
  EXPECT_GT(hubs_[0].out.share(), 0.9);
}

TEST_F(TrafficTest, AnIdleMeshSendsNothing) {
  Run(2s);
  for (int step = 0; step < 500; ++step) {
    Run(20ms);
    ASSERT_TRUE(flights_.empty());
  }
}

TEST_F(TrafficTest, AllToAllFillsTheLinksAndMessagesPass) {
  for (RegionId from = 0; from < regions_; ++from) Flood(from);
  EXPECT_GT(Run(10s), 0.92);
  const Instant sent_at = now_;
  hubs_[1].traffic.Add({1, 0, wire::SMALL_MESSAGE, 0, {}, "", MakeBlob(CopyBytes(AsBytes("hi")))});
  Run(1s);
  EXPECT_EQ(hubs_[0].message_at, sent_at + kStep + OneWay(1, 0));
}

TEST_F(TrafficTest, AFetchedShardThatIsCancelledMidwayFreesTheLinkAndCanBeSentAgain) {
  const Item shard{1, 0, wire::CATCH_UP, 0, 7, "shard", MakeBlob(Bytes(4'000'000, std::byte{1}))};
  hubs_[1].traffic.Add(shard);
  Run(1s);
  hubs_[1].traffic.Cancel(7);
  Run(1s);
  const std::uint64_t sent_bytes = hubs_[1].traffic.report().parcel_bytes_out;
  EXPECT_EQ(Run(5s), 0);
  EXPECT_EQ(hubs_[1].traffic.report().parcel_bytes_out, sent_bytes);
  hubs_[1].traffic.Add(shard);
  Run(6s);
  EXPECT_EQ(hubs_[0].received_bytes, shard.body->size());
}

class LargeTrafficTest : public TrafficTest {
 protected:
  LargeTrafficTest() : TrafficTest(32) {}
};

TEST_F(LargeTrafficTest, FramingAndControlStaySmall) {
  for (RegionId from = 0; from < regions_; ++from) Flood(from);
  Run(2s);
  const std::uint64_t before = hubs_[0].other_bytes;
  constexpr Duration kSpan = 8s;
  const double payload_share = Run(kSpan);
  const auto other_bytes = static_cast<double>(hubs_[0].other_bytes - before);
  const double other_share = other_bytes / ToSeconds(kSpan) / kBudgetBytesPerS;
  RecordProperty("payload_share", std::to_string(payload_share));
  RecordProperty("other_share", std::to_string(other_share));
  EXPECT_GT(payload_share, 0.85);
  EXPECT_LT(other_share, 0.03);
}

TEST_F(LargeTrafficTest, BurstsOfTinyMessagesFitAThinLinkWithTheirHeaders) {
  constexpr double kShare = 0.12;
  Hub& leader = hubs_[0];
  leader.traffic.SetShare(kShare);
  leader.header_bytes = kIpv4HeaderBytes;
  Run(6s);
  leader.out = {};
  const Blob body = MakeBlob(Bytes(10, std::byte{1}));
  for (int burst = 0; burst < 25; ++burst) {
    for (int message = 0; message < 14 + burst % 3; ++message) {
      for (RegionId to = 1; to < regions_; ++to)
        leader.traffic.Add({0, to, wire::SMALL_MESSAGE, 0, {}, "", body});
    }
    Run(480ms);
  }
  EXPECT_GT(leader.out.share(), 0.95 * kShare);
  EXPECT_LT(leader.out.share(), kShare);
}

// Region 0 has a thin and full link, and all others send it messages at once.
class CrowdedLinkTest : public LargeTrafficTest {
 protected:
  void ExpectToFit(int messages, std::size_t bytes) {
    constexpr double kShare = 0.12;
    hubs_[0].traffic.SetShare(kShare);
    for (RegionId from = 1; from < regions_; ++from) Flood(from, 0);
    Run(6s);
    hubs_[0].in = {};
    Run(6s);
    std::mt19937 random(1);
    for (RegionId from = 1; from < regions_; ++from) {
      for (int message = 0; message < messages; ++message) {
        Bytes noise(bytes);
        for (std::byte& each : noise) each = static_cast<std::byte>(random());
        hubs_[from].traffic.Add(
            {from, 0, wire::SMALL_MESSAGE, 0, {}, "", MakeBlob(std::move(noise))});
      }
    }
    EXPECT_GT(Run(6s), 0.6 * kShare);
    EXPECT_LT(hubs_[0].in.share(), kShare);
    Run(2s);
    EXPECT_EQ(hubs_[0].messages, messages * (regions_ - 1));
  }
};

TEST_F(CrowdedLinkTest, ManyShortMessagesFit) { ExpectToFit(60, 300); }
TEST_F(CrowdedLinkTest, AFewLongOnesFit) { ExpectToFit(3, kSmallMessageBytes); }

TEST_F(TrafficTest, ALongMessageCrossesTheThinnestLink) {
  hubs_[0].traffic.SetShare(4 * kLeastKbitSOfWorker * 1000.0 / 8 / kBudgetBytesPerS);
  Run(5s);
  std::mt19937 random(1);
  for (RegionId from = 1; from < regions_; ++from) {
    Bytes noise(kSmallMessageBytes);
    for (std::byte& each : noise) each = static_cast<std::byte>(random());
    hubs_[from].traffic.Add({from, 0, wire::SMALL_MESSAGE, 0, {}, "", MakeBlob(std::move(noise))});
  }
  Run(4s);
  EXPECT_EQ(hubs_[0].messages, regions_ - 1);
  for (const Hub& hub : hubs_) EXPECT_TRUE(hub.gave_up_at.empty());
}

TEST_F(TrafficTest, OneSenderFillsALinkAndMoreDoNotOverfillIt) {
  Flood(4, 0);
  Run(1s);
  EXPECT_GT(Run(6s), 0.9);
  for (const RegionId from : {1, 2, 3}) Flood(from, 0);
  EXPECT_GT(Run(10s), 0.92);
}

TEST_F(TrafficTest, FollowsAChangeOfBudgetWithoutAPause) {
  for (RegionId from = 0; from < regions_; ++from) Flood(from);
  Run(6s);
  config_.regions[0].budget_mbit_s /= 3;
  hubs_[0].traffic.Reconfigure(config_);
  Run(1s);
  hubs_[0].out = hubs_[0].in = {};
  EXPECT_GT(Run(10s), 0.8 / 3);
  EXPECT_LT(hubs_[0].out.share(), 1.0 / 3);
  EXPECT_LT(hubs_[0].in.share(), 1.0 / 3);
  config_.regions[0].budget_mbit_s *= 3;
  hubs_[0].traffic.Reconfigure(config_);
  Run(1s);
  EXPECT_GT(Run(5s), 0.9);
  for (const Hub& hub : hubs_) EXPECT_TRUE(hub.gave_up_at.empty());
}

TEST_F(TrafficTest, KeepsToItsShareOfTheBudgetWithinASecond) {
  for (RegionId from = 0; from < regions_; ++from) Flood(from);
  for (const double share : {0.25, 0.9, 0.06, 1.0}) {
    hubs_[0].traffic.SetShare(share);
    Run(1s);
    hubs_[0].out = hubs_[0].in = {};
    EXPECT_GT(Run(6s), 0.7 * share);
    EXPECT_LT(hubs_[0].out.share(), share);
    EXPECT_LT(hubs_[0].in.share(), share);
  }
  for (const Hub& hub : hubs_) EXPECT_TRUE(hub.gave_up_at.empty());
}

TEST_F(TrafficTest, AChainOfHubsCarriesTrafficFromEndToEnd) {
  LeaveAChain();
  Run(10s);
  for (const Hub& hub : hubs_) {
    EXPECT_EQ(hub.traffic.report().relayed, hub.traffic.report().unreachable);
  }
  EXPECT_EQ(hubs_[0].traffic.report().far, (std::vector<RegionId>{3, 4}));
  Flood(4, 0);
  Run(3s);
  EXPECT_GT(Run(5s), 0.8);
}

TEST_F(TrafficTest, KnownBugASlowPathGivesWayToARelay) {
  hubs_[1].slow_peer = 0;
  Flood(1, 0);
  Run(15s);
  const double share = Run(5s);
  KnownBug([&] { EXPECT_GT(share, 0.5); });

  CloseOneWay(0, 1);
  CloseOneWay(1, 0);
  Run(3s);
  EXPECT_GT(Run(5s), 0.5) << "no relay is better";
}

TEST_F(TrafficTest, AHubThatCannotDialOutRelaysNothing) {
  Run(2s);
  CloseOneWay(0, 1);
  for (const RegionId peer : {0, 1, 3, 4}) CloseOneWay(2, peer);
  Run(2s);
  hubs_[0].traffic.Add({0, 1, wire::SMALL_MESSAGE, 0, {}, "", MakeBlob(Bytes(10, std::byte{1}))});
  Run(1s);
  EXPECT_EQ(hubs_[1].received_bytes, 10);
}

TEST_F(TrafficTest, NewHubsFindTheirRoutesRoundAOneWayRing) {
  flights_.clear();
  hubs_.clear();
  for (RegionId self = 0; self < regions_; ++self) {
    Traffic& traffic = hubs_.emplace_back(*this, self, config_).traffic;
    traffic.OpenOutbound((self + 1) % regions_, 1, 200ms);
    traffic.OpenInbound((self + regions_ - 1) % regions_, 1);
  }
  Run(10s);
  hubs_[1].traffic.Add({1, 0, wire::SMALL_MESSAGE, 0, {}, "", MakeBlob(Bytes(10, std::byte{1}))});
  Run(1s);
  EXPECT_EQ(hubs_[0].received_bytes, 10);
}

TEST_F(TrafficTest, NoRouteOutlastsTheHubAtTheEndOfAChain) {
  LeaveAChain();
  Run(10s);
  hubs_[4].paused = true;
  hubs_[3].traffic.CloseOutbound(4);
  Run(2s);
  for (int step = 0; step < 100; ++step) {
    Run(100ms);
    for (RegionId hub = 0; hub < 4; ++hub) {
      ASSERT_EQ(std::ranges::count(hubs_[hub].traffic.report().relayed, 4), 0) << hub;
    }
  }
}

TEST_F(TrafficTest, APausedPeerIsNoticedAndHoldsUpNoOther) {
  Flood(1, 0);
  Flood(1, 2);
  Run(3s);
  hubs_[2].paused = true;
  const Instant paused_at = now_;
  Run(1s);
  EXPECT_GT(Run(2s), 0.8);
  ASSERT_EQ(hubs_[1].gave_up_at.size(), 1);
  EXPECT_LT(hubs_[1].gave_up_at[2] - paused_at, 2300ms);
  EXPECT_DOUBLE_EQ(hubs_[1].traffic.link().bytes_per_s, hubs_[3].traffic.link().bytes_per_s);
}

// Region 0 sends to region 1, and region 2 can relay. A parcel is 20 ms of the budget.
class LossyPathTest : public TrafficTest {
 protected:
  LossyPathTest() : TrafficTest(3) { hubs_[0].lossy_peer = 1; }

  void Disconnect() {
    std::erase_if(flights_,
                  [](const auto& at) { return at.second.from != 2 && at.second.to != 2; });
    for (const RegionId self : {0U, 1U}) {
      hubs_[self].traffic.CloseOutbound(1 - self);
      hubs_[self].traffic.CloseInbound(1 - self);
    }
  }

  void Connect() {
    ++session_;
    for (const RegionId self : {0U, 1U}) {
      hubs_[self].traffic.OpenOutbound(1 - self, session_, 2 * OneWay(0, 1));
      hubs_[self].traffic.OpenInbound(1 - self, session_);
    }
  }

  // A session that ends is dialled again at once.
  bool RelaysAParcelWithin(Duration limit) {
    const std::uint64_t before = hubs_[1].received_bytes;
    ++order_;
    hubs_[0].traffic.Add({0,
                          1,
                          wire::LIVE,
                          order_,
                          {},
                          std::to_string(order_),
                          MakeBlob(Bytes(kParcelBytes, std::byte{1}))});
    for (const Instant end = now_ + limit; now_ < end && hubs_[1].received_bytes == before;) {
      Run(kStep);
      if (hubs_[0].gave_up_at.erase(1) == 0) continue;
      Disconnect();
      Connect();
    }
    return hubs_[1].received_bytes == before + kParcelBytes &&
           hubs_[0].traffic.report().relayed == std::vector<RegionId>{1};
  }

  void ExpectTheRelayToTakeOver() {
    const Instant noticed = now_ + 15s;
    EXPECT_FALSE(RelaysAParcelWithin(1s)) << "a new path gets a trial";
    while (now_ < noticed + 45s) ASSERT_TRUE(RelaysAParcelWithin(1s) || now_ < noticed);
  }

  std::uint32_t session_ = 1;
  std::uint64_t order_ = 0;
};

TEST_F(LossyPathTest, GivesWayToARelayInTime) { ExpectTheRelayToTakeOver(); }

TEST_F(LossyPathTest, GivesWayInTimeIfLostHandshakesOpenItLate) {
  Disconnect();
  Run(20s);
  EXPECT_TRUE(RelaysAParcelWithin(1s));
  Connect();
  ExpectTheRelayToTakeOver();
}

}  // namespace
}  // namespace headwater
