// The stand-in's inner optimizer and its schedule.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/floats.h"
#include "model/network.h"
#include "model/random.h"

namespace headwater::lab {

inline constexpr double kWeightDecay = 0.1;

// The tuned rate for a model of this shape. journal/stand-in.md has the sweep.
double PeakRate(const Architecture& architecture);

// Warms up, and then holds the peak rate, or falls from it to zero at `decay_steps`.
struct Schedule {
  double peak_rate = 0;
  double decay_steps = 0;  // Zero never decays.

  // `step` counts from 0.
  [[nodiscard]] double RateAt(double step) const;
};

class AdamW {
 public:
  AdamW(std::size_t values, Random random);

  // Begins a step, which is complete once the sink has had every tile.
  GradientSink Step(double rate, std::span<float> weights);

 private:
  std::vector<std::uint32_t, HugePageAllocator<std::uint32_t>> moments_;
  Random random_;
  double steps_ = 0;
};

}  // namespace headwater::lab
