// When a hub that was asked to stop gives up waiting for its last verdicts.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"
#include "work/lateness.h"

namespace headwater {

// How versions and their data move at one machine.
struct Motion {
  std::uint64_t version = 0;
  Duration version_gap{};          // Between the last two.
  std::uint64_t parcel_bytes = 0;  // Sent and received so far.
};

// A stop takes two or three versions, however thin the links are. So its time runs only while no
// data moves, or once all the work that it began with is too old for any version.
class StopLimit {
 public:
  StopLimit(std::uint64_t max_staleness, const Motion& first, Instant now)
      : max_staleness_(max_staleness),
        first_version_(first.version),
        parcel_bytes_(first.parcel_bytes),
        moved_at_(now) {}

  void Note(const Motion& motion, Instant now) {
    gap_ = std::max(gap_, motion.version_gap);
    if (std::exchange(parcel_bytes_, motion.parcel_bytes) != motion.parcel_bytes &&
        !TooOld(first_version_, motion.version, max_staleness_)) {
      moved_at_ = now;
    }
  }

  [[nodiscard]] Instant end() const { return moved_at_ + kLeastWait + kVersions * gap_; }

 private:
  static constexpr Duration kLeastWait = std::chrono::seconds(60);
  static constexpr int kVersions = 4;

  std::uint64_t max_staleness_;
  std::uint64_t first_version_;
  std::uint64_t parcel_bytes_;
  Duration gap_{};
  Instant moved_at_;
};

}  // namespace headwater
