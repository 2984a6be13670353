// The time for which this process has run. A pause of its own, as when it is stopped, swapped out
// or migrated, says nothing about its peers, so their silence is judged by this clock.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace headwater {

class AwakeClock {
 public:
  static constexpr Duration kLongestStep = std::chrono::milliseconds(250);

  // Its owner advances it more often than `longest_step`. A longer gap was a pause, and counts as
  // that much.
  explicit AwakeClock(Instant now, Duration longest_step = kLongestStep)
      : longest_step_(longest_step), advanced_at_(now) {}

  void Advance(Instant now) {
    awake_ += std::min<Duration>(now - std::exchange(advanced_at_, now), longest_step_);
  }
  // The time since the last call doesn't count at all.
  void Skip(Instant now) { advanced_at_ = now; }

  // From zero.
  [[nodiscard]] Duration now() const { return awake_; }

 private:
  Duration longest_step_;
  Instant advanced_at_;
  Duration awake_{};
};

}  // namespace headwater
