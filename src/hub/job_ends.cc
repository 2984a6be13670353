#include "hub/job_ends.h"

#include <algorithm>
#include <utility>

namespace headwater {
namespace {

using namespace std::chrono_literals;

// A thread that is only busy must not idle.
constexpr Duration kLongWait = 50ms;
constexpr int kTurnsInWait = 4;
// Heartbeats wait meanwhile.
constexpr Duration kLongestTurn = 200ms;

}  // namespace

void JobEnds::Add(std::function<void()> done) {
  const std::scoped_lock lock(mutex_);
  ends_.push_back({std::move(done), Clock::now()});
  added_.notify_one();
}

void JobEnds::Run() {
  std::unique_lock lock(mutex_);
  if (ends_.empty()) return;
  const Instant now = Clock::now();
  const Duration waited = now - ends_.front().at;
  const Instant until =
      waited < kLongWait ? now : now + std::min(waited / kTurnsInWait, kLongestTurn);
  for (bool has_turn = true; has_turn;) {
    std::function<void()> done = std::move(ends_.front().done);
    ends_.pop_front();
    lock.unlock();
    std::exchange(done, nullptr)();
    lock.lock();
    has_turn =
        Clock::now() < until && added_.wait_until(lock, until, [this] { return !ends_.empty(); });
  }
}

}  // namespace headwater
