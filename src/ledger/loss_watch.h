// Learns what a loss usually is, and says when it is far above that. journal/run-health.md has the
// reasons.
#pragma once

#include <cstdint>

#include "base/fields.h"

namespace headwater {

// How much a loss of so many steps counts in the smoothed loss, which is what a watch takes.
double SmoothingWeight(double steps);

class LossWatch {
 public:
  // `steps` were made since the last loss. A loss that `is_signed` has been under zero, so its size
  // says nothing, and only its own swings can tell what is far.
  void Take(double loss, double steps, bool is_signed);
  // For a copy from before a spike, or from within one that a restore has ended.
  void Calm() { high_for_ = 0; }
  // The last loss is the usual one from now on.
  void Accept();

  [[nodiscard]] bool high() const { return high_for_ > 0; }
  // It may be about to be high.
  [[nodiscard]] bool rising() const { return rising_; }
  // It is far above the lowest that it has been, however slowly it got there.
  [[nodiscard]] bool worsened() const { return loss_ - lowest_ > room() && knows(); }
  [[nodiscard]] double loss() const { return loss_; }
  [[nodiscard]] double usual() const { return usual_; }
  [[nodiscard]] bool knows() const;
  // How far above the usual a sound loss may be.
  [[nodiscard]] double room() const;

 private:
  void Learn(double loss, double steps);

  double loss_ = 0;
  double usual_ = 0;
  double lowest_ = 0;
  double jitter_ = 0;
  double swing_ = 0;  // The largest change of late.
  double steps_ = 0;  // These two are what it has learnt from.
  std::uint64_t losses_ = 0;
  double high_for_ = 0;  // Steps.
  bool rising_ = false;
  bool is_signed_ = false;

  friend HW_FIELDS(LossWatch, a, b, c, d, e, f, g, h, i, j);
};

}  // namespace headwater
