// Signals, taken in turn by one thread instead of by handlers.
#pragma once

#include <csignal>
#include <initializer_list>

#include "base/time.h"

namespace headwater {

// Make it before any thread, since threads inherit the signals that are blocked.
class Signals {
 public:
  Signals(std::initializer_list<int> numbers) {
    sigemptyset(&set_);
    for (const int number : numbers) sigaddset(&set_, number);
    pthread_sigmask(SIG_BLOCK, &set_, nullptr);
  }

  // The next of these signals, or 0 if none came in time.
  [[nodiscard]] int Wait(std::chrono::milliseconds most) const {
    const timespec timeout{most.count() / 1000, most.count() % 1000 * 1'000'000};
    return std::max(sigtimedwait(&set_, nullptr, &timeout), 0);
  }

 private:
  sigset_t set_{};
};

}  // namespace headwater
