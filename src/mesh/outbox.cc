#include "mesh/outbox.h"

#include <algorithm>

#include "base/digest.h"

namespace headwater {
namespace {

constexpr double kCatchUpShare = 0.15;

}  // namespace

PeerOutbox::PeerOutbox(RegionId self, const Routes& routes, std::size_t regions,
                       std::uint64_t max_bytes)
    : self_(self), routes_(routes), max_bytes_(max_bytes), queues_(regions) {}

// Small messages overtake a large one, so its sender may take it for lost long before it is
// through.
std::optional<PeerOutbox::Key> PeerOutbox::KeyOf(const Item& item) {
  if (item.priority == wire::SMALL_MESSAGE) return std::nullopt;
  return Key{item.origin, item.target,
             item.is_message() ? item.header + DigestOf(*item.body).Hex() : item.header};
}

bool PeerOutbox::Add(Item item, Instant now) {
  if (const std::optional<Key> key = KeyOf(item)) {
    Instant& until = on_the_way_[*key];
    if (until > now) return true;
    until = Instant::max();
  }
  const Position position{item.order, ++items_};
  return Place(position, {.item = std::move(item)}, now);
}

// Each relay leaves an item fewer relays to pass, so that none goes round in circles.
std::optional<RegionId> PeerOutbox::Route(Entry& entry) {
  const Item& item = entry.item;
  if (routes_.direct(item.target)) return item.target;
  const auto [relays, onward, width] =
      routes_.RelaysTo(item.target, item.origin, item.origin == self_ ? UINT32_MAX : item.onward);
  if (relays.empty()) return std::nullopt;
  entry.onward = onward;
  // Parcels are spread, so that no one relay's link pays for the whole cut.
  return item.is_message() ? relays.front() : relays[relay_turn_++ % relays.size()];
}

bool PeerOutbox::Place(Position position, Entry entry, Instant now) {
  const std::optional<RegionId> hop = Route(entry);
  entry.stranded_at = hop ? std::nullopt : std::optional(entry.stranded_at.value_or(now));
  Queue& queue = queues_[hop.value_or(entry.item.target)][entry.item.priority];
  const bool fits = queue.bytes + Weight(entry) <= max_bytes_ && queue.entries.size() < kMaxItems;
  // One shard of a large model may outweigh the bound.
  if (!fits && !queue.entries.empty()) {
    Forget(entry.item);
    return false;
  }
  queue.bytes += Weight(entry);
  queue.entries.emplace(position, std::move(entry));
  return true;
}

std::vector<std::pair<PeerOutbox::Position, PeerOutbox::Entry>> PeerOutbox::Extract(
    RegionId hop, const std::function<bool(const Entry&)>& wanted) {
  std::vector<std::pair<Position, Entry>> taken;
  for (Queue& queue : queues_[hop]) {
    for (auto at = queue.entries.begin(); at != queue.entries.end();) {
      if (!wanted(at->second)) {
        ++at;
        continue;
      }
      queue.bytes -= Weight(at->second);
      taken.emplace_back(at->first, std::move(at->second));
      at = queue.entries.erase(at);
    }
  }
  return taken;
}

void PeerOutbox::Forget(const Item& item) {
  if (const std::optional<Key> key = KeyOf(item)) on_the_way_.erase(*key);
}

void PeerOutbox::Cancel(std::uint64_t group) {
  const auto cancelled = [&](const Entry& entry) {
    return entry.item.group == group && entry.sent_bytes == 0;
  };
  for (RegionId hop = 0; hop < queues_.size(); ++hop) {
    for (const auto& [position, entry] : Extract(hop, cancelled)) Forget(entry.item);
    // One shard of a checkpoint can take a link as long as several versions do.
    Queue& queue = queues_[hop][wire::CATCH_UP];
    for (auto& [position, entry] : queue.entries) {
      if (entry.item.group != group || entry.abandoned_bytes > 0) continue;
      entry.abandoned_bytes = entry.item.body->size() - entry.sent_bytes;
      queue.bytes -= entry.abandoned_bytes;
    }
  }
}

void PeerOutbox::Reorder(std::uint64_t group, std::uint64_t order, Instant now) {
  const auto moves = [&](const Entry& entry) {
    return entry.item.group == group && entry.sent_bytes == 0 && entry.item.order != order;
  };
  for (RegionId hop = 0; hop < queues_.size(); ++hop) {
    for (auto& [position, entry] : Extract(hop, moves)) {
      entry.item.order = order;
      Place({order, position.second}, std::move(entry), now);
    }
  }
}

void PeerOutbox::Reroute(Instant now) {
  std::vector<std::pair<Position, Entry>> moving;
  for (RegionId hop = 0; hop < queues_.size(); ++hop) {
    std::ranges::move(Extract(hop,
                              [&](const Entry& entry) {
                                const bool detour = entry.stranded_at || entry.item.target != hop;
                                return !routes_.direct(hop) || (detour && entry.sent_bytes == 0);
                              }),
                      std::back_inserter(moving));
  }
  for (auto& [position, entry] : moving) {
    entry.sent_bytes = 0;  // Its receiver dropped the first part with the session.
    if (Stale(entry, now) || entry.abandoned_bytes > 0) {
      Forget(entry.item);
    } else {
      Place(position, std::move(entry), now);
    }
  }
}

void PeerOutbox::Expire(Instant now) {
  const auto stale = [&](const Entry& entry) { return Stale(entry, now); };
  for (const RegionId hop : routes_.Cuts()) {
    for (const auto& [position, entry] : Extract(hop, stale)) Forget(entry.item);
  }
  for (; !departed_.empty() && departed_.front().first <= now; departed_.pop_front()) {
    const auto found = on_the_way_.find(departed_.front().second);
    if (found != on_the_way_.end() && found->second <= now) on_the_way_.erase(found);
  }
}

std::optional<Outgoing> PeerOutbox::Next(const Room& room, Instant now) {
  for (const wire::Priority priority : {wire::SMALL_MESSAGE, wire::LARGE_MESSAGE}) {
    if (auto next = NextOf(priority, room, now)) return next;
  }
  if (catch_up_due_bytes_ > 0) {
    if (auto next = NextOf(wire::CATCH_UP, room, now)) {
      catch_up_due_bytes_ -= (1 - kCatchUpShare) * static_cast<double>(next->body.size());
      return next;
    }
  }
  if (auto next = NextOf(wire::LIVE, room, now)) {
    // A share that goes unused is not saved up.
    const auto bytes = static_cast<double>(next->body.size());
    if (catch_up_due_bytes_ < bytes) catch_up_due_bytes_ += kCatchUpShare * bytes;
    return next;
  }
  return NextOf(wire::CATCH_UP, room, now);
}

bool PeerOutbox::GoesBefore(Position one, Position other) const {
  return std::pair(turns_.Lead(one.first), one) < std::pair(turns_.Lead(other.first), other);
}

PeerOutbox::Entries::iterator PeerOutbox::FirstIn(Queue& queue) const {
  auto first = queue.entries.begin();
  if (first->second.item.priority != wire::CATCH_UP) return first;
  for (const Cargo cargo : kCargoes) {
    const auto other = queue.entries.lower_bound({FirstOrderOf(cargo), 0});
    if (other != queue.entries.end() && GoesBefore(other->first, first->first)) first = other;
  }
  return first;
}

std::optional<Outgoing> PeerOutbox::NextOf(wire::Priority priority, const Room& room, Instant now) {
  Queue* best = nullptr;
  RegionId best_hop = 0;
  std::uint64_t best_room = 0;
  for (RegionId hop = 0; hop < queues_.size(); ++hop) {
    Queue& queue = queues_[hop][priority];
    if (queue.entries.empty() || !routes_.direct(hop)) continue;
    if (best != nullptr && GoesBefore(FirstIn(*best)->first, FirstIn(queue)->first)) continue;
    if (const std::uint64_t bytes = room(hop, priority == wire::SMALL_MESSAGE); bytes > 0) {
      best = &queue;
      best_hop = hop;
      best_room = bytes;
    }
  }
  if (best == nullptr) return std::nullopt;
  return Cut(best_hop, *best, best_room, now);
}

Outgoing PeerOutbox::Cut(RegionId hop, Queue& queue, std::uint64_t max_bytes, Instant now) {
  const auto first = FirstIn(queue);
  auto& [position, entry] = *first;
  const Item& item = entry.item;
  const ByteView rest = ByteView(*item.body).subspan(entry.sent_bytes + entry.abandoned_bytes);
  Outgoing out{.hop = hop,
               .small_message = item.priority == wire::SMALL_MESSAGE,
               .parcel = !item.is_message(),
               .owner = item.body,
               .body = rest.first(std::min<std::uint64_t>(rest.size(), max_bytes))};
  out.chunk.set_item(position.second);
  out.chunk.set_offset(entry.sent_bytes);
  out.chunk.set_item_bytes(item.body->size());
  out.chunk.set_abandoned(entry.abandoned_bytes > 0);
  if (entry.sent_bytes == 0) {
    out.chunk.set_header(item.header);
    out.chunk.set_priority(item.priority);
    if (item.origin != self_) out.chunk.set_origin(item.origin);
    if (item.target != hop) {
      out.chunk.set_target(item.target);
      out.chunk.set_order(item.order);
      out.chunk.set_onward(entry.onward);
    }
  }
  if (item.priority == wire::CATCH_UP)
    turns_.OnSent(item.order, out.chunk.header().size() + out.body.size());
  entry.sent_bytes += out.body.size();
  queue.bytes -= out.body.size();
  if (out.body.size() < rest.size()) return out;

  if (const std::optional<Key> key = KeyOf(item)) {
    // A request to send it again that comes sooner was made before it could have arrived.
    const Instant until = now + routes_.round_trip(hop).value_or(Duration());
    on_the_way_[*key] = until;
    departed_.emplace_back(until, *key);
  }
  queue.bytes -= Weight(entry);
  queue.entries.erase(first);
  return out;
}

std::uint64_t PeerOutbox::backlog_bytes(RegionId hop) const {
  std::uint64_t bytes = 0;
  for (const Queue& queue : queues_[hop]) bytes += queue.bytes;
  return routes_.direct(hop) ? bytes : 0;
}

std::uint64_t PeerOutbox::live_backlog_bytes() const {
  std::uint64_t bytes = 0;
  for (RegionId hop = 0; hop < queues_.size(); ++hop) {
    if (routes_.direct(hop)) bytes += queues_[hop][wire::LIVE].bytes;
  }
  return bytes;
}

bool PeerOutbox::waiting() const {
  for (RegionId hop = 0; hop < queues_.size(); ++hop) {
    if (backlog_bytes(hop) > 0) return true;
  }
  return false;
}

}  // namespace headwater
