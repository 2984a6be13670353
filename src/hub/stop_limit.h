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
  std::uint64_t cut = 0;           // Changes with each that the leader makes.
};

// A stop takes two or three versions, however thin the links are. So its time runs only while no
// data moves, or once that is to no end: one version is cut again and again, or all the work that
// it began with is too old for any.
class StopLimit {
 public:
  static constexpr Duration kLongestWait = std::chrono::hours(1);

  StopLimit(std::uint64_t max_staleness, const Motion& first, Instant now)
      : max_staleness_(max_staleness),
        first_version_(first.version),
        last_(first),
        began_at_(now),
        moved_at_(now),
        tried_at_(now) {}

  void Note(const Motion& motion, Instant now) {
    gap_ = std::max(gap_, motion.version_gap);
    const Motion before = std::exchange(last_, motion);
    if (motion.version != before.version) tries_ = 0;
    if (motion.cut != before.cut && now >= tried_at_ + kOneTry) {
      tried_at_ = now;
      ++tries_;
    }
    if (motion.parcel_bytes != before.parcel_bytes && tries_ <= kMostTries &&
        now < began_at_ + kLongestWait && !TooOld(first_version_, motion.version, max_staleness_)) {
      moved_at_ = now;
    }
  }

  [[nodiscard]] Instant end() const { return moved_at_ + kLeastWait + kVersions * gap_; }

 private:
  static constexpr Duration kLeastWait = std::chrono::seconds(60);
  static constexpr int kVersions = 4;
  // When links fall, several cuts are made within seconds, and a few more later.
  static constexpr Duration kOneTry = std::chrono::seconds(4);
  static constexpr int kMostTries = 5;

  std::uint64_t max_staleness_;
  std::uint64_t first_version_;
  Motion last_;
  Duration gap_{};
  Instant began_at_;
  Instant moved_at_;
  Instant tried_at_;
  int tries_ = 0;  // At the next version.
};

}  // namespace headwater
