#include "model/adamw.h"

#include <algorithm>
#include <cmath>

namespace headwater::lab {
namespace {

constexpr double kWarmUpSteps = 50;
constexpr float kFirstDecay = 0.9F;
constexpr float kSecondDecay = 0.99F;
constexpr float kEpsilon = 1e-8F;

}  // namespace

double PeakRate(const Architecture& architecture) {
  return 0.04 / std::sqrt(static_cast<double>(architecture.input.rows * kTileSide));
}

double Schedule::RateAt(double step) const {
  const double warm_up = std::min(1.0, (step + 1) / kWarmUpSteps);
  const double decay = decay_steps > 0 ? std::max(0.0, 1 - step / decay_steps) : 1;
  return peak_rate * warm_up * decay;
}

AdamW::AdamW(std::size_t values, Random random) : moments_(values), random_(random) {}

GradientSink AdamW::Step(double rate, std::span<float> weights) {
  ++steps_;
  const double correction =
      std::sqrt(1 - std::pow(kSecondDecay, steps_)) / (1 - std::pow(kFirstDecay, steps_));
  const AdamWStep step{.rate = static_cast<float>(rate * correction),
                       .keep = static_cast<float>(1 - rate * kWeightDecay),
                       .first_decay = kFirstDecay,
                       .second_decay = kSecondDecay,
                       .epsilon = kEpsilon};
  return [this, step, weights](std::size_t first, const float* gradient) {
    ApplyAdamW(step, static_cast<std::uint32_t>(random_.Next()), gradient, &moments_[first],
               &weights[first]);
  };
}

}  // namespace headwater::lab
