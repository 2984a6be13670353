#include "wan/network.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "wan/control.h"

namespace headwater::wan {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

constexpr std::size_t kMtu = 1250;  // 1 ms at 10 Mbit/s.
constexpr Instant kStart{1h};

class NetworkTest : public testing::Test {
 protected:
  void SetLinks(Link link) {
    for (RegionId region = 0; region < 3; ++region) network_.SetLink(region, link);
  }
  void Send(RegionId from, RegionId to, Duration at = {}, int packets = 1) {
    for (int sent = 0; sent < packets; ++sent) network_.Send({from, to, kMtu}, kStart + at);
  }
  std::size_t ArrivedBy(Duration time) { return network_.Advance(kStart + time).size(); }

  Network network_{3, kMtu, 1};
};

TEST_F(NetworkTest, APacketTakesBothWiresAndHalfTheRoundTrip) {
  SetLinks({.mbit_s = 10});
  network_.SetRoundTrip(1, 0, 80ms);
  Send(0, 1);
  Send(1, 0);
  EXPECT_EQ(ArrivedBy(41990us), 0);
  EXPECT_EQ(ArrivedBy(42010us), 2);
  EXPECT_TRUE(network_.idle());
}

TEST_F(NetworkTest, TheTickIsLongOnlyWhileEveryPathIsLonger) {
  network_.SetRoundTrip(0, 1, 5ms);
  network_.SetRoundTrip(0, 2, 80ms);
  EXPECT_EQ(network_.tick(), 500us);
  network_.SetRoundTrip(1, 2, 4ms);
  EXPECT_EQ(network_.tick(), 2ms);
  network_.SetRoundTrip(0, 2, 3ms);
  EXPECT_EQ(network_.tick(), 500us);
}

TEST_F(NetworkTest, HostsBehindOneLinkDoNotUseIt) {
  SetLinks({.mbit_s = 10});
  Send(0, 0, {}, 1000);
  Send(0, 1);
  EXPECT_EQ(ArrivedBy(0us), 1000);
  EXPECT_EQ(ArrivedBy(2010us), 1);
  EXPECT_EQ(network_.TakeCounters()[0].offered_out, kMtu);
}

TEST_F(NetworkTest, PacketsKeepTheirOrder) {
  for (std::size_t bytes = 100; bytes > 40; --bytes) network_.Send({0, 1, bytes}, kStart);
  const std::vector<Packet> arrived = network_.Advance(kStart + 1s);
  EXPECT_EQ(arrived.size(), 60);
  EXPECT_TRUE(std::ranges::is_sorted(arrived, std::greater(), &Packet::ip_bytes));
}

TEST_F(NetworkTest, AllPeersShareOneCapEachWay) {
  network_.SetLink(0, {.mbit_s = 10});
  for (Duration at{}; at < 10s; at += 1ms) {
    for (const RegionId peer : {1, 2}) {
      Send(0, peer, at);
      Send(peer, 0, at);
    }
  }
  ArrivedBy(10s);
  const Counters counters = network_.TakeCounters()[0];
  EXPECT_EQ(counters.offered_out, 25'000'000);
  EXPECT_EQ(counters.offered_in, 25'000'000);
  EXPECT_NEAR(counters.bytes_out, 12'500'000, kMtu);
  EXPECT_NEAR(counters.bytes_in, 12'500'000, kMtu);
}

TEST_F(NetworkTest, AQueueHolds100MillisecondsOrTwentyPackets) {
  network_.SetLink(0, {.mbit_s = 10});
  network_.SetLink(1, {.mbit_s = 0.1});
  Send(0, 2, 0s, 500);
  Send(1, 2, 0s, 500);
  EXPECT_EQ(ArrivedBy(10s), 101 + 21);
  const std::vector<Counters> counters = network_.TakeCounters();
  EXPECT_EQ(counters[0].dropped, 399);
  EXPECT_EQ(counters[0].longest_wait, 100ms);
  EXPECT_EQ(counters[1].longest_wait, 2s);
}

TEST_F(NetworkTest, WaitsCoverOneIntervalAndBytesTheWholeRun) {
  SetLinks({.mbit_s = 10});
  Send(0, 1, 0s, 8);
  ArrivedBy(1s);
  EXPECT_THAT(network_.TakeCounters()[0].packets_by_wait_ms,
              ElementsAre(Pair(0, 1), Pair(5, 5), Pair(10, 2)));
  const Counters later = network_.TakeCounters()[0];
  EXPECT_TRUE(later.packets_by_wait_ms.empty());
  EXPECT_EQ(later.bytes_out, 8 * kMtu);
}

TEST_F(NetworkTest, LossIsEndToEnd) {
  SetLinks({.loss_percent = 10});
  Send(0, 1, 0s, 100'000);
  EXPECT_NEAR(ArrivedBy(1s), 90'000, 400);
}

TEST_F(NetworkTest, CutsAreDirectedAndReplaced) {
  ASSERT_TRUE(ApplyCommand(R"({"cuts": [[0, 1]]})", network_).ok());
  Send(0, 1);
  Send(1, 0, 0s, 2);
  Send(0, 2, 0s, 4);
  EXPECT_EQ(ArrivedBy(1s), 6);
  ASSERT_TRUE(ApplyCommand(R"({"cuts": []})", network_).ok());
  Send(0, 1, 1s);
  EXPECT_EQ(ArrivedBy(2s), 1);
}

TEST_F(NetworkTest, BytesInFlightAreBounded) {
  Send(0, 1, 0s, Network::kBytesInFlightMax / kMtu + 5);
  EXPECT_EQ(network_.TakeCounters()[0].dropped, 5);
}

TEST_F(NetworkTest, BadCommandsNameTheirFault) {
  const std::map<std::string, std::string> faults = {
      {"{", "parse error"},
      {"[]", "one key"},
      {R"({"link": {"region": 3, "mbit_s": 1, "loss_percent": 0}})", "from 0 to 2"},
      {R"({"link": {"region": 0, "mbit_s": 0, "loss_percent": 0}})", "mbit_s must be"},
      {R"({"link": {"region": 0, "mbit_s": 1}})", "'loss_percent' not found"},
      {R"({"rtt": {"a": -1, "b": 1, "ms": 5}})", "a region must be"},
      {R"({"rtt": {"a": 0, "b": 1, "ms": "5"}})", "ms must be"},
      {R"({"cuts": [[0]]})", "[from, to]"}};
  for (const auto& [command, fault] : faults) {
    EXPECT_THAT(ApplyCommand(command, network_).error().message, HasSubstr(fault));
  }
}

}  // namespace
}  // namespace headwater::wan
