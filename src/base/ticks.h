// Waking a thread costs far more than most ticks do.
#pragma once

#include "base/time.h"

namespace headwater {

// At a multiple of the period, so that one wake-up serves all the timers that are due about then.
inline Instant NextTick(Duration period) {
  const Instant now = Clock::now();
  return now + period - now.time_since_epoch() % period;
}

}  // namespace headwater
