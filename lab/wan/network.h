// What a WAN does to packets: queues, rates, delay, loss and cuts. Pure: time is passed in.
//
// A packet waits in its sender's uplink, crosses the path, where it may be lost, and waits in its
// receiver's downlink. Hosts behind one link reach each other at once, without it.
#pragma once

#include <cstdint>
#include <map>
#include <random>
#include <set>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"

namespace headwater::wan {

struct Packet {
  RegionId from = 0;
  RegionId to = 0;
  std::size_t ip_bytes = 0;
  // Carried, never read.
  Bytes frame;
  int interface = 0;
};

struct Link {
  double mbit_s = 100'000;  // Each way.
  double loss_percent = 0;  // End to end, when both ends have this value.
};

using Cuts = std::set<std::pair<RegionId, RegionId>>;  // (from, to)

struct Counters {
  // Since the start. Offered bytes are counted before a queue, and carried ones as they leave it.
  std::uint64_t offered_out = 0;
  std::uint64_t offered_in = 0;
  std::uint64_t bytes_out = 0;
  std::uint64_t bytes_in = 0;
  std::uint64_t dropped = 0;  // Packets that met a full queue.
  // Since the last TakeCounters, over both queues.
  Duration longest_wait{};
  std::map<std::int64_t, std::uint64_t> packets_by_wait_ms;  // Rounded up to 5 ms.
};

class Network {
 public:
  static constexpr Duration kQueueTime = std::chrono::milliseconds(100);
  static constexpr Duration kShortestTick = std::chrono::microseconds(500);
  static constexpr Duration kLongestTick = std::chrono::milliseconds(2);
  static constexpr std::size_t kQueuePacketsMin = 20;
  static constexpr std::size_t kBytesInFlightMax = std::size_t{1} << 30;

  Network(std::size_t regions, std::size_t mtu, std::uint64_t seed);

  // Packets that are already queued or under way keep their times.
  void SetLink(RegionId region, Link link) { regions_.at(region).link = link; }
  void SetRoundTrip(RegionId a, RegionId b, Duration round_trip);
  void SetCuts(Cuts cuts) { cuts_ = std::move(cuts); }

  // `sent_at` may be in the past, so that a late caller doesn't bunch packets into a burst.
  void Send(Packet packet, Instant sent_at);
  // The packets that have arrived by `now`, in order.
  std::vector<Packet> Advance(Instant now);
  std::vector<Counters> TakeCounters();

  // Waking on a tick costs far less than waking for each packet, and delays one by a tick at most.
  // It is longer where all paths are long.
  [[nodiscard]] Duration tick() const { return tick_; }
  [[nodiscard]] bool idle() const { return events_.empty(); }
  [[nodiscard]] std::size_t regions() const { return regions_.size(); }

 private:
  enum class Stage { kEnterUplink, kLeaveUplink, kEnterDownlink, kLeaveDownlink, kNextDoor };
  struct Event {
    Stage stage;
    Packet packet;
  };
  struct Region {
    Link link;
    Instant uplink_free_at;
    Instant downlink_free_at;
    std::vector<Duration> delay_to;
    Counters counters;
  };

  // Moves `event` to its next stage and `at` to that stage's time. False if the packet is lost.
  bool Step(Event& event, Instant& at);
  bool Enqueue(Region& region, Instant& free_at, std::size_t bytes, Instant& at) const;
  bool Crosses(const Packet& packet);

  std::size_t mtu_;
  std::mt19937_64 random_;
  std::vector<Region> regions_;
  Cuts cuts_;
  Duration tick_ = kShortestTick;
  std::multimap<Instant, Event> events_;  // Equal times keep their order.
  std::size_t bytes_in_flight_ = 0;
};

}  // namespace headwater::wan
