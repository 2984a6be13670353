#include "mesh/mesh.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <random>
#include <thread>

#include "main/known_bug.h"
#include "mesh/item.h"
#include "mesh/standing.h"
#include "net/channel.h"
#include "net/credentials.h"
#include "net/lossy.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

Blob RandomBlob(std::size_t size) {
  std::mt19937 random(size);
  Bytes bytes(size);
  for (auto& byte : bytes) byte = static_cast<std::byte>(random());
  return MakeBlob(std::move(bytes));
}

class MeshTest : public ::testing::Test {
 protected:
  static constexpr RegionId kRegions = 3;
  using Key = std::tuple<RegionId, RegionId, std::string>;  // From, to, and a header or message.

  MeshTest() {
    config_.run = "run";
    for (RegionId region = 0; region < kRegions; ++region) {
      config_.regions.push_back({.name = "region-" + std::to_string(region),
                                 .machines = {{.hub_address = ReserveAddress()}},
                                 .budget_mbit_s = 400});
    }
  }

  // Bound but not listening: a mesh may take the port, and no other test can.
  std::string ReserveAddress() {
    auto& socket = reserved_.emplace_back(io_, asio::ip::tcp::v4());
    socket.set_option(asio::socket_base::reuse_address(true));
    socket.bind({asio::ip::address_v4::loopback(), 0});
    return "127.0.0.1:" + std::to_string(socket.local_endpoint().port());
  }

  void Start(RegionId self, const ClusterConfig& config, MeshPlace place = {}) {
    const auto record = [this, self](RegionId from, std::string text, Blob body) {
      const std::scoped_lock lock(mutex_);
      arrived_.emplace(Key{from, self, std::move(text)}, std::move(body));
      changed_.notify_all();
    };
    meshes_[self] = *Mesh::Start(
        config, self, authority_.Issue(Role::kHub, config.regions[self].name),
        {[=](RegionId from, std::string message) { record(from, std::move(message), nullptr); },
         record},
        place);
  }

  void StartAll() {
    for (RegionId region = 0; region < kRegions; ++region) Start(region, config_);
  }

  bool Arrives(const Key& key, Duration patience = 60s) {
    std::unique_lock lock(mutex_);
    return changed_.wait_for(lock, patience, [&] { return arrived_.contains(key); });
  }

  // Sends until one gets through, as the global tier does.
  bool Reaches(RegionId from, RegionId to, int attempts = 600) {
    const std::string message = "attempt " + std::to_string(++attempts_);
    for (int attempt = 0; attempt < attempts; ++attempt) {
      meshes_[from]->Send(to, message);
      if (Arrives({from, to, message}, 100ms)) return true;
    }
    return false;
  }

  // Whether the region's report comes to pass the test.
  bool Reports(RegionId region, const std::function<bool(const MeshReport&)>& test) {
    for (int attempt = 0; attempt < 3000; ++attempt) {
      if (test(meshes_[region]->report())) return true;
      std::this_thread::sleep_for(20ms);
    }
    return false;
  }

  bool ReportsRefusal(RegionId region, const std::string& words) {
    return Reports(region, [&](const MeshReport& report) {
      return report.refusals > 0 && std::ranges::any_of(report.refused, [&](const auto& refused) {
               return refused.cause.find(words) != std::string::npos;
             });
    });
  }

  // Two stripes and two spares.
  void Stripe() {
    config_.stripes = 2;
    for (RegionConfig& region : config_.regions) {
      while (region.machines.size() < 4) region.machines.push_back({ReserveAddress()});
    }
  }

  ClusterConfig Grown() {
    ClusterConfig grown = config_;
    grown.regions.push_back({.name = "extra",
                             .machines = {{.hub_address = ReserveAddress()}},
                             .replica = false,
                             .budget_mbit_s = 400});
    return grown;
  }

  Blob BodyOf(const Key& key) {
    const std::scoped_lock lock(mutex_);
    EXPECT_EQ(arrived_.count(key), 1);
    return arrived_.find(key)->second;
  }

  asio::io_context io_;
  std::vector<asio::ip::tcp::socket> reserved_;
  TestAuthority authority_;
  ClusterConfig config_;
  int attempts_ = 0;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::multimap<Key, Blob> arrived_;
  std::array<std::unique_ptr<Mesh>, kRegions + 1> meshes_;
};

TEST_F(MeshTest, CarriesParcelsAndMessagesOfEverySize) {
  StartAll();
  for (RegionId from = 0; from < kRegions; ++from) {
    const RegionId to = (from + 1) % kRegions;
    ASSERT_TRUE(Reaches(from, to));
    for (const std::size_t size : {0, 1, 4096, 4097, 200'000, 6'000'000}) {
      const std::string header = "parcel " + std::to_string(size);
      const std::string message(size, 'm');
      const Blob body = RandomBlob(size);
      meshes_[from]->Send(to, Parcel{header, body, size % 2 == 0 ? Lane::kLive : Lane::kCatchUp});
      meshes_[from]->Send(to, message);
      ASSERT_TRUE(Arrives({from, to, header}));
      EXPECT_TRUE(*BodyOf({from, to, header}) == *body);
      EXPECT_TRUE(Arrives({from, to, message}));
    }
  }
}

TEST_F(MeshTest, UsesARestartedPeerAgain) {
  StartAll();
  for (int restart = 0; restart < 3; ++restart) {
    ASSERT_TRUE(Reaches(0, 1));
    ASSERT_TRUE(Reaches(1, 0));
    meshes_[1].reset();
    Start(1, config_);
  }
}

TEST_F(MeshTest, RelaysAroundACutPair) {
  ClusterConfig cut = config_;
  cut.regions[2].machines[0].hub_address = ReserveAddress();
  Start(0, cut);
  Start(1, config_);
  Start(2, config_);
  ASSERT_TRUE(Reaches(0, 2));
  const Blob body = RandomBlob(500'000);
  meshes_[0]->Send(2, Parcel{"far", body});
  ASSERT_TRUE(Arrives({0, 2, "far"}));
  EXPECT_TRUE(*BodyOf({0, 2, "far"}) == *body);
}

TEST_F(MeshTest, APathThatDropsLongPacketsGetsShortOnes) {
  Start(1, config_);
  DropPackets(config_.regions[1].machines[0].hub_address, kPacketLength, 1400);
  Start(0, config_);
  ASSERT_TRUE(Reaches(0, 1));
  const Blob body = RandomBlob(2000);
  const auto arrives = [&] {
    meshes_[0]->Send(1, Parcel{"long", body});
    return Arrives({0, 1, "long"}, 1s);
  };
  ASSERT_FALSE(arrives());
  int attempts = 1;
  while (!arrives()) ASSERT_LT(++attempts, 60);
}

// Region 2 could relay each parcel in a small part of a second. The lossy path too may be that
// quick for a long while, by luck, so the route is checked as well. A busy machine may
// delay one parcel, so LossyPathTest holds the limit for each.
TEST_F(MeshTest, APathThatLosesAQuarterOfItsPacketsGivesWayToARelay) {
  Start(1, config_);
  Start(2, config_);
  ASSERT_TRUE(Reaches(2, 1));
  const Blob body = RandomBlob(1'000'000);
  meshes_[2]->Send(1, Parcel{"opens its connections", body});
  ASSERT_TRUE(Arrives({2, 1, "opens its connections"}));
  DropPackets(config_.regions[1].machines[0].hub_address, kRandomWord, UINT32_MAX / 4 * 3);
  Start(0, config_);
  const Instant noticed = Clock::now() + 15s;
  while (Clock::now() < noticed + 45s) {
    const std::string header = std::to_string(++attempts_);
    meshes_[0]->Send(1, Parcel{header, body});
    const bool is_due = Clock::now() >= noticed;
    const bool relayed = Arrives({0, 1, header}, is_due ? 5s : 1s) &&
                         meshes_[0]->report().relayed == std::vector<RegionId>{1};
    ASSERT_TRUE(relayed || !is_due) << "the lossy path is in use";
    const std::scoped_lock lock(mutex_);
    arrived_.clear();
  }
}

TEST_F(MeshTest, IdlePeersHearAtOnceWhetherAHeadWithASpareIsSteady) {
  config_.regions[1].machines.push_back({ReserveAddress()});
  StartAll();
  for (const bool fit : {true, false, true}) {
    meshes_[1]->SetRank(Standing{.able = true, .fit = fit, .votes = true}.rank());
    const auto steady = fit ? std::vector<RegionId>{1, 2} : std::vector<RegionId>{2};
    ASSERT_TRUE(Reports(0, [&](const MeshReport& report) { return report.steady == steady; }));
  }
}

TEST_F(MeshTest, KnownBugAPeerBehindARelayIsSteadyAlsoIfItHasASpare) {
  for (const bool has_spare : {false, true}) {
    if (has_spare) config_.regions[2].machines.push_back({ReserveAddress()});
    ClusterConfig cut = config_;
    cut.regions[2].machines[0].hub_address = ReserveAddress();
    Start(0, cut);
    Start(1, config_);
    Start(2, config_);
    meshes_[2]->SetRank(Standing{.able = true, .fit = true, .votes = true}.rank());
    ASSERT_TRUE(Reaches(2, 0));
    MeshReport last;
    ASSERT_TRUE(Reports(0, [&](const MeshReport& report) {
      return (last = report).relayed == std::vector<RegionId>{2};
    }));
    const auto check = [&] { EXPECT_THAT(last.steady, testing::Contains(2)); };
    has_spare ? KnownBug(check) : check();
    meshes_ = {};
  }
}

TEST_F(MeshTest, RefusesAConflictingClusterFile) {
  Start(0, config_);
  Start(1, config_);
  ASSERT_TRUE(Reaches(0, 1));
  std::map<std::string, ClusterConfig> conflicts;
  (conflicts["its max_staleness is"] = config_).max_staleness += 1;
  (conflicts["sets outer_rate or outer_momentum"] = config_).outer_momentum = 0;
  ClusterConfig& striped = conflicts["its stripes is"] = config_;
  striped.stripes = 2;
  for (RegionConfig& region : striped.regions) region.machines.push_back({ReserveAddress()});
  (conflicts["its replica for 'region-1'"] = config_).regions[1].replica = false;
  (conflicts["[[region]] number 2"] = config_).regions[1].name = "other";
  (conflicts["replica"] = Grown()).regions[3].replica = true;
  for (const auto& [words, conflict] : conflicts) {
    meshes_[2].reset();
    Start(2, conflict);
    EXPECT_TRUE(ReportsRefusal(2, words)) << words;
    EXPECT_TRUE(ReportsRefusal(0, words)) << words;
    EXPECT_FALSE(Reaches(2, 0, 5));
    EXPECT_FALSE(Reaches(0, 2, 5));
  }
}

TEST_F(MeshTest, FindsItsStripeOnAnyMachine) {
  Stripe();
  // Its home and the first spare accept connections and say nothing, as paused processes do.
  std::vector<asio::ip::tcp::acceptor> paused;
  for (const std::size_t machine : {1, 2}) {
    paused.emplace_back(io_, asio::ip::tcp::endpoint(asio::ip::address_v4::loopback(), 0));
    config_.regions[1].machines[machine].hub_address =
        "127.0.0.1:" + std::to_string(paused.back().local_endpoint().port());
  }
  Start(0, config_, {.stripe = 1, .machine = 1});
  // It can't dial region 0, and so gives no hint of where it is.
  ClusterConfig mute = config_;
  mute.regions[0].machines = {{ReserveAddress()}, {ReserveAddress()}};
  for (const MachineId machine : {3, 0, 3}) {
    meshes_[1].reset();
    Start(1, mute, {.stripe = 1, .machine = machine});
    EXPECT_TRUE(Reaches(0, 1));
  }
}

// Two machines of region 1 hold the stripe. The one under test is in `meshes_`.
class RivalsTest : public MeshTest, public ::testing::WithParamInterface<std::uint32_t> {
 protected:
  void SetUp() override {
    Stripe();
    for (RegionId region = 0; region < kRegions; ++region) {
      Start(region, config_, {GetParam(), GetParam()});
    }
    meshes_[1]->SetRank(5);
    ASSERT_TRUE(Reaches(1, 0) && Reaches(0, 1));
    other_ = std::move(meshes_[1]);
  }

  void StartRival(const ClusterConfig& config, std::uint64_t rank) {
    Start(1, config, {.stripe = GetParam(), .machine = 2});
    meshes_[1]->SetRank(rank);
  }

  bool StandsAsideFor(std::uint64_t rank) {
    return Reports(1, [=](const MeshReport& report) { return report.outranked_by == rank; });
  }

  std::unique_ptr<Mesh> other_;
};

INSTANTIATE_TEST_SUITE_P(Stripes, RivalsTest, ::testing::Values(0, 1));

TEST_P(RivalsTest, TheLowerRankStandsAsideUntilTheOtherIsGone) {
  StartRival(config_, 4);
  ASSERT_TRUE(StandsAsideFor(5));
  EXPECT_FALSE(Reaches(1, 0, 20));
  EXPECT_FALSE(meshes_[1]->report().isolated);
  std::swap(other_, meshes_[1]);
  EXPECT_TRUE(Reaches(1, 0) && Reaches(1, 2));

  meshes_[1] = std::move(other_);
  EXPECT_TRUE(Reaches(1, 0) && Reaches(0, 1));
}

TEST_P(RivalsTest, TheSessionsFollowTheRanks) {
  StartRival(config_, 4);
  ASSERT_TRUE(StandsAsideFor(5));
  other_->SetRank(3);
  EXPECT_TRUE(Reaches(1, 0) && Reaches(1, 2));
  std::swap(other_, meshes_[1]);
  EXPECT_TRUE(StandsAsideFor(4));
  meshes_[1]->SetRank(6);
  EXPECT_TRUE(Reaches(1, 0) && Reaches(1, 2));
}

TEST_P(RivalsTest, TheLowerRankAlsoLeavesAPeerThatOnlyItReaches) {
  ClusterConfig cut = config_;
  cut.regions[1].machines[GetParam()].hub_address = ReserveAddress();
  cut.regions[2].machines[GetParam()].hub_address = ReserveAddress();
  Start(2, cut, {GetParam(), GetParam()});
  ClusterConfig moved = config_;
  moved.regions[2] = cut.regions[2];
  meshes_[0]->Reconfigure(moved);
  StartRival(moved, 4);
  ASSERT_TRUE(StandsAsideFor(5));
  EXPECT_TRUE(Reports(
      2, [](const MeshReport& report) { return report.relayed == std::vector<RegionId>{1}; }));
  EXPECT_TRUE(Reaches(2, 1));
}

TEST_F(MeshTest, AnotherStripeGetsNothingAndIsNoError) {
  Stripe();
  Start(0, config_, {.stripe = 1, .machine = 1});
  Start(1, config_, {.stripe = 0, .machine = 1});
  EXPECT_FALSE(Reaches(0, 1, 10));
  EXPECT_FALSE(Reaches(1, 0, 10));
  EXPECT_EQ(meshes_[0]->report().refusals + meshes_[1]->report().refusals, 0);
  EXPECT_EQ(meshes_[0]->report().budget_bytes_per_s, 400e6 / 8 / 2);
}

TEST_F(MeshTest, CountsWireBytes) {
  StartAll();
  ASSERT_TRUE(Reaches(0, 1));
  constexpr std::uint64_t kBytes = 3'000'000;
  meshes_[0]->Send(1, Parcel{"counted", RandomBlob(kBytes)});
  EXPECT_TRUE(Reports(0, [](const MeshReport& report) {
    return report.parcel_bytes_out == kBytes && report.wire_bytes_out > kBytes;
  }));
  EXPECT_TRUE(Reports(1, [](const MeshReport& report) { return report.wire_bytes_in > kBytes; }));
  EXPECT_LT(meshes_[0]->report().wire_bytes_in, kBytes / 2);
}

TEST_F(MeshTest, TakesInARegionAsEachHubLearnsOfIt) {
  StartAll();
  ClusterConfig grown = Grown();
  Start(3, grown);
  EXPECT_TRUE(ReportsRefusal(3, "its cluster file lacks 'extra'"));
  meshes_[0]->Send(3, "lost");
  meshes_[0]->Reconfigure(grown);
  EXPECT_TRUE(Reaches(0, 3));
  EXPECT_TRUE(Reaches(3, 0));
  // Hubs with lists of unequal length still meet.
  meshes_[1].reset();
  Start(1, config_);
  EXPECT_TRUE(Reaches(0, 1));
  EXPECT_TRUE(Reaches(1, 0));

  grown.regions[3].removed = true;
  meshes_[2].reset();
  Start(2, grown);
  EXPECT_TRUE(ReportsRefusal(3, "has removed = true on 'extra'"));
}

TEST_F(MeshTest, FollowsANewAddressAndBudget) {
  StartAll();
  ASSERT_TRUE(Reaches(0, 1));
  meshes_[2].reset();
  config_.regions[1].machines[0].hub_address = ReserveAddress();
  config_.regions[0].budget_mbit_s = 8;
  meshes_[1].reset();
  Start(1, config_);
  meshes_[0]->Reconfigure(config_);
  EXPECT_TRUE(Reaches(0, 1));
  EXPECT_TRUE(Reaches(1, 0));
  EXPECT_LT(meshes_[0]->link().bytes_per_s, 1e6);
}

TEST_F(MeshTest, DoesNotTakeOneHubForAnother) {
  ClusterConfig swapped = config_;
  std::swap(swapped.regions[1].machines[0].hub_address, swapped.regions[2].machines[0].hub_address);
  Start(0, swapped);
  Start(1, config_);
  Start(2, config_);
  ASSERT_TRUE(Reaches(1, 0));
  meshes_[0]->Send(1, "for 1");
  EXPECT_FALSE(Arrives({0, 2, "for 1"}, 500ms));
}

TEST_F(MeshTest, SaysNoHelloToASiteOrAnUnknownRegion) {
  Start(0, config_);
  const auto greeted = [&](const TlsContext& tls) {
    bool heard = false;
    const auto dial = [&]() -> asio::awaitable<void> {
      const auto channel =
          co_await Channel::DialAsHub(tls, config_.regions[0].machines[0].hub_address, 30s);
      wire::Frame frame;
      Bytes body;
      if (channel.ok()) co_await (*channel)->Read(frame, body);
      heard = frame.has_hello();
    };
    asio::co_spawn(io_, dial, asio::detached);
    io_.restart();
    io_.run();
    return heard;
  };
  EXPECT_TRUE(greeted(authority_.Issue(Role::kHub, "region-1")));
  EXPECT_FALSE(greeted(authority_.Issue(Role::kSite, "region-1")));
  EXPECT_FALSE(greeted(authority_.Issue(Role::kHub, "region-0")));
  EXPECT_FALSE(greeted(authority_.Issue(Role::kHub, "elsewhere")));
}

TEST_F(MeshTest, NeedsItsOwnHubCredential) {
  for (const TlsContext& tls :
       {authority_.Issue(Role::kSite, "region-0"), authority_.Issue(Role::kHub, "region-1"),
        TestAuthority("other").Issue(Role::kHub, "region-0")}) {
    EXPECT_THAT(Mesh::Start(config_, 0, tls, {}).error().message, ::testing::HasSubstr("region-0"));
  }
}

}  // namespace
}  // namespace headwater
