// Measures a loop's steps on a sample of its weights. An update is their sum, which hides how large
// they were. A pure state machine.
#pragma once

#include <algorithm>
#include <utility>

#include "client/site/sample.h"

namespace headwater {

class StepGauge {
 public:
  // Returns the sum of the mean squares of the steps that the sample shows for the first time. A
  // mirror of the weights may show many at once, which are then taken to be as small as can be.
  double AfterStep(Sample now, bool has_tokens) {
    unseen_steps_ += has_tokens ? 1 : 0;
    const Sample before = std::exchange(latest_, std::move(now));
    const double distance = Distance(before, latest_);
    if (distance == 0) return 0;
    const double steps = std::max(1.0, std::exchange(unseen_steps_, 0));
    return distance * distance / static_cast<double>(before.size()) / steps;
  }
  // The library has changed the weights.
  void AfterWriting(Sample now) { latest_ = std::move(now); }

 private:
  Sample latest_;
  double unseen_steps_ = 0;
};

}  // namespace headwater
