// The time that the links need for the versions of a stop.
#pragma once

#include "sim/world.h"

namespace headwater::sim {

// A stop takes the version that is under way, two for the last deltas, and the closing one. An
// owner takes in all pieces of a shard, and then sends the slice to every hub.
class LinkNeed {
 public:
  explicit LinkNeed(World& world);
  // Call it often, while hubs still run.
  void Follow();
  [[nodiscard]] double seconds() const { return owners_s_ + last_step_s_; }

 private:
  [[nodiscard]] const Ledger* LongestLedger() const;
  void Add(const proto::Manifest& manifest);

  World& world_;
  std::uint64_t followed_ = 0;  // Entries.
  int versions_ = 0;
  double owners_s_ = 0;     // On the widest link.
  double last_step_s_ = 0;  // On the thinnest link of a replica.
};

}  // namespace headwater::sim
