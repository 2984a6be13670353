// Says when a model that is being written is synced. One sync of it all could take a sound disk so
// long that it would pass for hung, and would hold up the syncs of other files.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.h"

namespace headwater {

// A part is what the disk last synced in a second. For any thread.
class SyncPace {
 public:
  // On a disk whose every sync takes over a second, parts would otherwise shrink to nothing.
  static constexpr std::uint32_t kMostParts = 32;

  struct Unsynced {
    std::uint64_t bytes = 0;
    std::uint32_t shards = 0;
  };

  [[nodiscard]] bool IsDue(const Unsynced& part, std::uint32_t shards_of_model) const {
    return part.shards * kMostParts >= shards_of_model &&
           static_cast<double>(part.bytes) >= bytes_per_s_;
  }

  void OnSync(const Unsynced& part, Duration took) {
    bytes_per_s_ = static_cast<double>(part.bytes) / ToSeconds(std::max(took, Duration(1)));
  }

 private:
  std::atomic<double> bytes_per_s_ = 0;
};

}  // namespace headwater
