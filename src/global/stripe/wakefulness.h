// The share of the time for which a stripe has run lately. A link saves up no time for a machine
// that keeps stopping, so such a machine gets only this share of its link.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/awake_clock.h"

namespace headwater {

class Wakefulness {
 public:
  void OnTick(Instant now) {
    const double gap_s = ToSeconds(now - std::exchange(ticked_at_, now).value_or(now));
    const double awake = gap_s > ToSeconds(AwakeClock::kLongestStep) ? 0 : 1;
    share_ = std::lerp(share_, awake, std::min(gap_s, kLongestGapS) / kMemoryS);
  }
  // One pause, however long, leaves it at 1.
  [[nodiscard]] double share() const { return share_ > kNearlyAll ? 1 : std::max(share_, kLeast); }

 private:
  static constexpr double kMemoryS = 8;
  static constexpr double kLongestGapS = 1.5;
  static constexpr double kNearlyAll = 0.75;
  static constexpr double kLeast = 0.05;

  std::optional<Instant> ticked_at_;
  double share_ = 1;
};

}  // namespace headwater
