// Learns what a loss usually is, and says when it is far above that. journal/run-health.md has the
// reasons.
#pragma once

#include <cstdint>

#include "base/fields.h"

namespace headwater {

class LossWatch {
 public:
  // `steps` were made since the last loss.
  void Take(double loss, double steps);
  // For a copy from before a spike, or from within one that a restore has ended.
  void Calm() { high_for_ = 0; }

  [[nodiscard]] bool high() const { return high_for_ > 0; }
  // It may be about to be high.
  [[nodiscard]] bool rising() const { return rising_; }
  // It is far above the lowest that it has been, however slowly it got there.
  [[nodiscard]] bool worsened() const { return loss_ - lowest_ > room() && knows(); }
  [[nodiscard]] double loss() const { return loss_; }
  [[nodiscard]] double usual() const { return usual_; }

 private:
  [[nodiscard]] bool knows() const;
  [[nodiscard]] double room() const;
  void Learn(double loss, double steps);

  double loss_ = 0;
  double usual_ = 0;
  double lowest_ = 0;
  double jitter_ = 0;
  double steps_ = 0;  // These two are what it has learnt from.
  std::uint64_t losses_ = 0;
  double high_for_ = 0;  // Steps.
  bool rising_ = false;

  friend HW_FIELDS(LossWatch, a, b, c, d, e, f, g, h);
};

}  // namespace headwater
