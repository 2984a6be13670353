// The pace of a transfer that gives way to all else on its path. A loan at full speed overflows a
// thin link's queue. Rounds then wait for it, and machines miss each other's heartbeats.
#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/time.h"

namespace headwater {

class YieldingPace {
 public:
  // Call it about ten times a second while bytes wait, with the rate at which they have arrived
  // since, and the time that they spend in queues. Returns the limit, in bytes a second.
  std::optional<double> Follow(double bytes_per_s, Duration queued) {
    rate_ = std::lerp(rate_, bytes_per_s, rate_ == 0 ? 1 : kSmoothing);
    best_ = std::max(best_, rate_);
    if (queued > kLongestQueue) {
      limit_ = std::max(
          {kLeastBytesPerS, kLeastShare * best_, kFall * std::min(rate_, limit_.value_or(rate_))});
    } else if (limit_) {
      limit_ = std::min(kRise * *limit_, std::max(*limit_, 2 * best_));
    }
    return limit_;
  }

 private:
  // A delayed acknowledgement takes less.
  static constexpr Duration kLongestQueue = std::chrono::milliseconds(50);
  static constexpr double kSmoothing = 0.25;
  static constexpr double kFall = 0.7;
  static constexpr double kRise = 1.1;
  // So that it ends even on a link that is always full.
  static constexpr double kLeastShare = 1.0 / 16;
  static constexpr double kLeastBytesPerS = 16 << 10;

  double rate_ = 0;
  double best_ = 0;
  std::optional<double> limit_;
};

}  // namespace headwater
