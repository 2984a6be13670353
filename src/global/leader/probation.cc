#include "global/leader/probation.h"

#include <algorithm>
#include <utility>

namespace headwater {
namespace {

constexpr Duration kShortest = std::chrono::seconds(5);
// A failure costs the others about two periods, which is little once in this time.
constexpr Duration kLongest = std::chrono::seconds(80);
// A hub that was relied on for this long has saved the others more than its failure costs them. And
// when failures strike all regions, long probations leave too few owners to make a version in time.
constexpr Duration kForgottenAfter = std::chrono::seconds(15);
// A hub that stays up this long is in no quick crash loop. Without room to catch up it may fall
// further behind with every version, so it doesn't wait out a long probation for that.
constexpr Duration kLongestRelapse = std::chrono::seconds(20);

}  // namespace

void Probation::OnHeard(std::uint64_t process, Duration uptime, Instant now) {
  const std::uint64_t before = std::exchange(process_, process);
  const bool was_heard = std::exchange(heard_, true);
  const Instant last_heard_at = std::exchange(heard_at_, now);
  if (before == 0) {
    // A new leader has seen no failures, but a young process may be one of a crash loop.
    ends_at_ = now + kShortest - std::min(uptime, kShortest);
  } else if (before != process || !was_heard) {
    Begin(last_heard_at, now);
  }
}

void Probation::Begin(Instant failed_at, Instant now) {
  const bool again = length_ > Duration{} && failed_at < ends_at_ + kForgottenAfter;
  length_ = again ? std::min(2 * length_, kLongest) : kShortest;
  ends_at_ = now + length_;
}

bool Probation::relapsed(Instant now) const {
  const Instant failed_at = ends_at_ - length_;
  return length_ > kShortest && now < failed_at + std::min(length_, kLongestRelapse);
}

}  // namespace headwater
