// How much the region can say of its work's age. A pure state machine.
#pragma once

#include "base/time.h"

namespace headwater::regional {

enum class Outlook {
  kCurrent,  // The hub knows how far the run is.
  kWoken,    // It has not run for a while, and will soon hear what it missed.
  kCutOff,   // It doesn't know, and may not for long.
};

class OutlookClock {
 public:
  // A hub that has heard nothing this long after it woke is cut off.
  static constexpr Duration kTimeToHear = std::chrono::seconds(10);

  // As in RunView::Lease. Call At first.
  void SetCurrent(bool current, Instant until) {
    current_ = current;
    until_ = until;
    if (current) woken_until_ = {};
  }

  Outlook At(Instant now) {
    if (now >= until_) {
      SetCurrent(false, Instant::max());
      woken_until_ = now + kTimeToHear;
    }
    if (current_) return Outlook::kCurrent;
    return now < woken_until_ ? Outlook::kWoken : Outlook::kCutOff;
  }

 private:
  bool current_ = true;
  Instant until_ = Instant::max();
  Instant woken_until_;
};

}  // namespace headwater::regional
