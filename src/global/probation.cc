#include "global/probation.h"

#include <algorithm>
#include <utility>

namespace headwater {
namespace {

constexpr Duration kShortest = std::chrono::seconds(5);
// A failure costs the others about two periods, which is little once in this time.
constexpr Duration kLongest = std::chrono::seconds(80);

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

bool Probation::relapsed(Instant now) const { return now < ends_at_ && length_ > kShortest; }

}  // namespace headwater
