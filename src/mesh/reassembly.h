// Joins the chunks of one session, which arrive on several connections in any order.
#pragma once

#include <map>
#include <optional>

#include "headwater/result.h"
#include "mesh/item.h"

namespace headwater {

// It holds only bytes that have arrived, whatever size a chunk claims for its item.
class Reassembly {
 public:
  Reassembly(RegionId self, RegionId peer, std::uint64_t max_bytes)
      : self_(self), peer_(peer), max_bytes_(max_bytes) {}

  // Returns the item that this chunk completes, if any. After an error, end the session. The item
  // may name a region that this hub doesn't know yet.
  Result<std::optional<Item>> Add(const wire::Chunk& chunk, Bytes body);

 private:
  struct Partial {
    std::uint64_t item_bytes = 0;
    std::uint64_t missing_bytes = 0;
    std::uint64_t held_bytes = 0;
    Item item;
    Bytes joined;                          // From the item's start, with no gap.
    std::map<std::uint64_t, Bytes> parts;  // The later ones, by offset.
  };

  [[nodiscard]] Result<Item> Describe(const wire::Chunk& first) const;
  static Status Join(Partial& partial);

  RegionId self_;
  RegionId peer_;
  std::uint64_t max_bytes_;
  std::uint64_t held_bytes_ = 0;
  std::uint64_t largest_bytes_ = 0;  // Of any item so far.
  std::map<std::uint64_t, Partial> partials_;
};

}  // namespace headwater
