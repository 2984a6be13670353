// The time for which this process has run. A pause of its own, as when it is stopped, swapped out
// or migrated, says nothing about its peers, so their silence is judged by this clock.
#pragma once

#include <algorithm>
#include <optional>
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
    const Duration step = now - std::exchange(advanced_at_, now);
    awake_ += std::min(step, longest_step_);
    if (step > longest_step_) woke_at_ = awake_;
  }
  // The time since the last call doesn't count at all.
  void Skip(Instant now) { advanced_at_ = now; }

  // From zero.
  [[nodiscard]] Duration now() const { return awake_; }
  // Whether messages that came during a pause may still be unread.
  [[nodiscard]] bool just_woke() const { return woke_at_ && awake_ - *woke_at_ < longest_step_; }

 private:
  Duration longest_step_;
  Instant advanced_at_;
  Duration awake_{};
  std::optional<Duration> woke_at_;
};

}  // namespace headwater
