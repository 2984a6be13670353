// What a hub has yet to send, and which chunk goes next.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "mesh/item.h"
#include "mesh/routes.h"
#include "mesh/turns.h"

namespace headwater {

// How long an item waits for a route before it is dropped.
inline constexpr Duration kRouteWait = std::chrono::seconds(2);

struct Outgoing {
  RegionId hop = 0;
  bool small_message = false;
  bool parcel = false;
  wire::Chunk chunk;
  Blob owner;  // Keeps `body` alive.
  ByteView body;
};

// Messages go first. Then kCatchUp gets its reserved share, in which the cargoes take turns.
// Otherwise the lowest order goes first among the neighbours that have room.
class PeerOutbox {
 public:
  // The most bytes of body that a neighbour takes now, in a small message or in a bulk chunk. A
  // shorter chunk than the item allows is never cut, so this is 0 or a full chunk.
  using Room = std::function<std::uint64_t(RegionId hop, bool small_message)>;

  // `routes` must outlive it. `max_bytes` bounds the queue to each neighbour, but for one item.
  PeerOutbox(RegionId self, const Routes& routes, std::size_t regions, std::uint64_t max_bytes);

  void Reconfigure(std::size_t regions, std::uint64_t max_bytes) {
    queues_.resize(regions);
    max_bytes_ = max_bytes;
  }

  // Returns false if the item was dropped for lack of space.
  bool Add(Item item, Instant now);
  void Cancel(std::uint64_t group);
  void Reorder(std::uint64_t group, std::uint64_t order, Instant now);
  // Call it after any change to the routes, before a broken session is replaced.
  void Reroute(Instant now);
  void Expire(Instant now);

  std::optional<Outgoing> Next(const Room& room, Instant now);

  [[nodiscard]] std::uint64_t backlog_bytes(RegionId hop) const;
  [[nodiscard]] std::uint64_t live_backlog_bytes() const;
  // Whether anything is queued for a neighbour that can be reached.
  [[nodiscard]] bool waiting() const;

 private:
  struct Entry {
    Item item;
    std::uint64_t sent_bytes = 0;
    std::uint64_t abandoned_bytes = 0;   // They count as sent, once the receiver has been told.
    std::optional<Instant> stranded_at;  // Since when it has had no route.
    std::uint32_t onward = 0;            // As in Relays, for the neighbour that it is queued for.
  };
  using Position = std::pair<std::uint64_t, std::uint64_t>;  // Order, then the item's number.
  using Entries = std::map<Position, Entry>;
  struct Queue {
    Entries entries;
    std::uint64_t bytes = 0;
  };
  using Key = std::tuple<RegionId, RegionId, std::string>;

  // Tells an item that is sent again. Empty for a small message, which is gone at once.
  static std::optional<Key> KeyOf(const Item& item);
  static bool Stale(const Entry& entry, Instant now) {
    return entry.stranded_at && now - *entry.stranded_at >= kRouteWait;
  }
  // Never 0, so that an empty item counts as backlog.
  static std::uint64_t Weight(const Entry& entry) {
    return entry.item.body->size() - entry.sent_bytes - entry.abandoned_bytes +
           entry.item.header.size() + 1;
  }

  std::optional<RegionId> Route(Entry& entry);
  bool Place(Position position, Entry entry, Instant now);
  std::vector<std::pair<Position, Entry>> Extract(RegionId hop,
                                                  const std::function<bool(const Entry&)>& wanted);
  void Forget(const Item& item);
  std::optional<Outgoing> NextOf(wire::Priority priority, const Room& room, Instant now);
  [[nodiscard]] bool GoesBefore(Position one, Position other) const;
  Entries::iterator FirstIn(Queue& queue) const;
  Outgoing Cut(RegionId hop, Queue& queue, std::uint64_t max_bytes, Instant now);

  RegionId self_;
  const Routes& routes_;
  std::uint64_t max_bytes_;
  std::vector<std::array<Queue, wire::Priority_ARRAYSIZE>> queues_;  // By neighbour.
  std::map<Key, Instant> on_the_way_;                                // And until when.
  std::deque<std::pair<Instant, Key>> departed_;
  std::uint64_t items_ = 0;
  std::size_t relay_turn_ = 0;
  double catch_up_due_bytes_ = 0;
  Turns turns_;
};

}  // namespace headwater
