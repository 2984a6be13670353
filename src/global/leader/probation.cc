#include "global/leader/probation.h"

#include <algorithm>
#include <utility>

namespace headwater {
namespace {

constexpr Duration kShortest = std::chrono::seconds(5);
// A failure costs the others about two periods, which is little once in this time.
constexpr Duration kLongest = std::chrono::seconds(80);
// A hub that stays up this long is in no quick crash loop. Without room to catch up it may fall
// further behind with every version, so it doesn't wait out a long probation for that.
constexpr Duration kLongestRelapse = std::chrono::seconds(20);

}  // namespace

void Probation::OnHeard(std::uint64_t process, Duration uptime, Instant now) {
  const std::uint64_t before = std::exchange(process_, process);
  const bool was_heard = std::exchange(heard_, true);
  if (before == 0) {
    // A new leader has seen no failures, but a young process may be one of a crash loop.
    ends_at_ = now + kShortest - std::min(uptime, kShortest);
  } else if (before != process || !was_heard) {
    Extend(now);
  }
}

void Probation::Extend(Instant now) {
  const bool again = length_ > Duration{} && now < ends_at_ + kLongest;
  length_ = again ? std::min(2 * length_, kLongest) : kShortest;
  ends_at_ = now + length_;
}

bool Probation::relapsed(Instant now) const {
  const Instant failed_at = ends_at_ - length_;
  return length_ > kShortest && now < failed_at + std::min(length_, kLongestRelapse);
}

}  // namespace headwater
