#include "ledger/loss_watch.h"

#include <algorithm>
#include <cmath>

namespace headwater {
namespace {

constexpr double kSmoothingSteps = 10;
constexpr double kFallingSteps = 50;
constexpr double kRisingSteps = 1000;
constexpr double kLeastRise = 0.15;
constexpr double kTimesJitter = 8;
constexpr double kLeastSteps = 30;
constexpr std::uint64_t kLeastLosses = 5;
// A loss that stays high for so long is the new normal, as after a change of the data.
constexpr double kLongestSpikeSteps = 10'000;

}  // namespace

double SmoothingWeight(double steps) { return 1 - std::exp(-steps / kSmoothingSteps); }

void LossWatch::Take(double loss, double steps, bool is_signed) {
  is_signed_ = is_signed;
  const double rise = knows() ? loss - usual_ : 0;
  rising_ = rise > room() / 3;
  if (rise > room() || (high() && rising_)) {
    high_for_ += std::max(1.0, steps);
  } else if (high()) {
    Calm();
  } else {
    Learn(loss, steps);
  }
  if (high_for_ >= kLongestSpikeSteps) *this = {};
  loss_ = loss;
}

void LossWatch::Accept() {
  usual_ = lowest_ = loss_;
  rising_ = false;
  Calm();
}

bool LossWatch::knows() const { return steps_ >= kLeastSteps && losses_ >= kLeastLosses; }

double LossWatch::room() const {
  return std::max(kLeastRise * std::abs(usual_), kTimesJitter * (is_signed_ ? swing_ : jitter_));
}

void LossWatch::Learn(double loss, double steps) {
  if (losses_++ == 0) loss_ = usual_ = lowest_ = loss;
  steps_ += steps;
  // At first, both are plain means.
  const double least_weight = 1 / static_cast<double>(losses_);
  const auto follow = [&](double& mean, double news, double memory) {
    mean = std::lerp(mean, news, std::max(least_weight, 1 - std::exp(-steps / memory)));
  };
  // Smoothed over several short versions, a loss moves less between two than it strays in all.
  const double strays = 1 / std::sqrt(SmoothingWeight(std::max(1.0, steps)));
  swing_ *= std::exp(-steps / kRisingSteps);
  if (!rising_) swing_ = std::max(swing_, strays * std::abs(loss - loss_));
  // Only rises count, or the steep fall of a young run would pass for noise.
  follow(jitter_, 2 * strays * std::max(0.0, loss - std::max(loss_, usual_)), kRisingSteps / 5);
  follow(usual_, loss, loss < usual_ ? kFallingSteps : kRisingSteps);
  lowest_ = std::min(lowest_, loss);
}

}  // namespace headwater
