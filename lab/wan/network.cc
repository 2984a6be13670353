#include "wan/network.h"

#include <algorithm>
#include <cmath>

namespace headwater::wan {
namespace {

using WaitBucket = std::chrono::duration<std::int64_t, std::ratio<5, 1000>>;

Duration TimeOnWire(const Link& link, std::size_t bytes) {
  return FromSeconds(static_cast<double>(bytes) * 8 / (link.mbit_s * 1e6));
}

}  // namespace

Network::Network(std::size_t regions, std::size_t mtu, std::uint64_t seed)
    : mtu_(mtu),
      random_(seed),
      regions_(regions, Region{.delay_to = std::vector<Duration>(regions)}) {}

void Network::SetRoundTrip(RegionId a, RegionId b, Duration round_trip) {
  regions_.at(a).delay_to.at(b) = round_trip / 2;
  regions_.at(b).delay_to.at(a) = round_trip / 2;
  const auto is_far = [](const Region& region) {  // From all but itself.
    return std::ranges::count_if(region.delay_to,
                                 [](Duration way) { return way < kLongestTick; }) <= 1;
  };
  tick_ = std::ranges::all_of(regions_, is_far) ? kLongestTick : kShortestTick;
}

void Network::Send(Packet packet, Instant sent_at) {
  if (bytes_in_flight_ + packet.ip_bytes > kBytesInFlightMax) {
    Counters& counters = regions_.at(packet.from).counters;
    counters.offered_out += packet.ip_bytes;
    ++counters.dropped;
    return;
  }
  bytes_in_flight_ += packet.ip_bytes;
  const Stage first = packet.from == packet.to ? Stage::kNextDoor : Stage::kEnterUplink;
  events_.emplace(sent_at, Event{first, std::move(packet)});
}

std::vector<Packet> Network::Advance(Instant now) {
  std::vector<Packet> arrived;
  while (!events_.empty() && events_.begin()->first <= now) {
    auto node = events_.extract(events_.begin());
    Event& event = node.mapped();
    const bool arrives = event.stage == Stage::kLeaveDownlink || event.stage == Stage::kNextDoor;
    if (Step(event, node.key()) && !arrives) {
      events_.insert(std::move(node));
      continue;
    }
    bytes_in_flight_ -= event.packet.ip_bytes;
    if (arrives) arrived.push_back(std::move(event.packet));
  }
  return arrived;
}

std::vector<Counters> Network::TakeCounters() {
  std::vector<Counters> all;
  for (Region& region : regions_) {
    all.push_back(region.counters);
    region.counters.longest_wait = {};
    region.counters.packets_by_wait_ms.clear();
  }
  return all;
}

bool Network::Step(Event& event, Instant& at) {
  const Packet& packet = event.packet;
  Region& sender = regions_.at(packet.from);
  Region& receiver = regions_.at(packet.to);
  switch (event.stage) {
    case Stage::kEnterUplink:
      event.stage = Stage::kLeaveUplink;
      sender.counters.offered_out += packet.ip_bytes;
      return Enqueue(sender, sender.uplink_free_at, packet.ip_bytes, at);
    case Stage::kLeaveUplink:
      event.stage = Stage::kEnterDownlink;
      sender.counters.bytes_out += packet.ip_bytes;
      at += sender.delay_to[packet.to];
      return Crosses(packet);
    case Stage::kEnterDownlink:
      event.stage = Stage::kLeaveDownlink;
      receiver.counters.offered_in += packet.ip_bytes;
      return Enqueue(receiver, receiver.downlink_free_at, packet.ip_bytes, at);
    case Stage::kLeaveDownlink:
      receiver.counters.bytes_in += packet.ip_bytes;
      return true;
    case Stage::kNextDoor:
      return true;
  }
  return false;
}

bool Network::Enqueue(Region& region, Instant& free_at, std::size_t bytes, Instant& at) const {
  Counters& counters = region.counters;
  const Duration wait = std::max(free_at, at) - at;
  if (wait > std::max(kQueueTime, TimeOnWire(region.link, kQueuePacketsMin * mtu_))) {
    ++counters.dropped;
    return false;
  }
  counters.longest_wait = std::max(counters.longest_wait, wait);
  const std::chrono::milliseconds bucket = std::chrono::ceil<WaitBucket>(wait);
  ++counters.packets_by_wait_ms[bucket.count()];
  at += wait + TimeOnWire(region.link, bytes);
  free_at = at;
  return true;
}

bool Network::Crosses(const Packet& packet) {
  if (cuts_.contains({packet.from, packet.to})) return false;
  const auto kept = [&](RegionId end) { return 1 - regions_[end].link.loss_percent / 100; };
  return std::bernoulli_distribution(std::sqrt(kept(packet.from) * kept(packet.to)))(random_);
}

}  // namespace headwater::wan
