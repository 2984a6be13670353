#include "numeric/rate_control.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "numeric/bit_stream.h"

namespace headwater::entropy {
namespace {

// Bounds on log2(step). Neither a step nor its inverse is denormal, and magnitudes stay below 2^21.
constexpr double kLogStepMin = -100;
constexpr double kLogStepMax = 126;
constexpr double kLogMagnitudeMax = 20;
constexpr float kRounding = 0.44F;

// The magnitudes beyond what QuantizedBlock counts.
struct Tail {
  std::array<std::uint32_t, kBlockValues> magnitudes;
  std::size_t count = 0;
};

void FindTail(const QuantizedBlock& block, Tail& tail) {
  std::size_t count = 0;
  for (const std::uint32_t magnitude : block.magnitudes) {
    tail.magnitudes[count] = magnitude;
    count += magnitude > kDigitMax ? 1 : 0;
  }
  tail.count = count;
}

// A few outliers don't count in full, as a model fit to them would be wrong for all the others.
std::uint64_t TypicalSum(const QuantizedBlock& block, const Tail& tail) {
  std::uint64_t sum = 0;
  for (std::uint32_t magnitude = 1; magnitude <= block.largest; ++magnitude)
    sum += block.reaching[magnitude];
  for (std::size_t at = 0; at < tail.count; ++at) {
    sum += std::min<std::uint64_t>(tail.magnitudes[at] - kDigitMax - 1, tail.count);
  }
  return sum;
}

float BitsUnder(const Model& model, const QuantizedBlock& block, const Tail& tail) {
  float bits = model.zeros_bits;
  for (std::uint32_t magnitude = 1; magnitude <= std::min(block.largest, kDigitMax); ++magnitude) {
    bits += model.added_bits[magnitude] * static_cast<float>(block.reaching[magnitude]);
  }
  int tail_bits = 0;
  for (std::size_t at = 0; at < tail.count; ++at) {
    tail_bits += GolombBits(tail.magnitudes[at] - model.escape, model.escape_order) -
                 GolombBits(kDigitMax - model.escape, model.escape_order);
  }
  return bits + static_cast<float>(tail_bits);
}

// Finds the log2(step) at which a frame takes the target, by secants on log2(bits), within a
// bracket.
class StepSearch {
 public:
  StepSearch(std::span<const float> values, float largest, double target_bits)
      : values_(values), target_(target_bits / static_cast<double>(values.size())) {
    const double log_largest = std::log2(std::max(largest, std::numeric_limits<float>::min()));
    finest_ = std::clamp(log_largest - kLogMagnitudeMax, kLogStepMin, kLogStepMax);
    // Even this step sends the largest value.
    coarsest_ = std::clamp(log_largest + 0.5, kLogStepMin, kLogStepMax);
    log_step_ = std::clamp(log_largest - 1.5 - target_, finest_, coarsest_);
    slope_ = -1 / std::sqrt(target_);
  }

  // Looks at one block in `stride`. The next call starts from this one's result.
  void Refine(std::size_t stride, double tolerance) {
    double fine = finest_;
    double coarse = coarsest_;
    double excess = Excess(stride);
    for (int round = 1; std::abs(excess) > tolerance; ++round) {
      (excess > 0 ? fine : coarse) = log_step_;
      if (coarse - fine < 1e-4 || round == kRoundsMax) {
        log_step_ = fine;
        return;
      }
      double next = std::clamp(log_step_ - excess / slope_, finest_, coarsest_);
      const bool repeats =
          (next <= fine && fine != finest_) || (next >= coarse && coarse != coarsest_);
      if (repeats || round > kSecantRounds) next = (fine + coarse) / 2;
      const double moved = next - std::exchange(log_step_, next);
      const double before = std::exchange(excess, Excess(stride));
      slope_ = std::min((excess - before) / moved, -0.05);
    }
    // This last move needs no check, as it is tiny.
    log_step_ = std::clamp(log_step_ - std::clamp(excess / slope_, -tolerance, tolerance), finest_,
                           coarsest_);
  }

  [[nodiscard]] DeadZone quantizer() const {
    return {.step = static_cast<float>(std::exp2(log_step_)), .rounding = kRounding};
  }

 private:
  static constexpr int kSecantRounds = 6;
  static constexpr int kRoundsMax = 24;

  // log2 of the estimated size over the target.
  [[nodiscard]] double Excess(std::size_t stride) const {
    const DeadZone trial = quantizer();
    QuantizedBlock block;
    Choice choice;
    double bits = 0;
    double count = 0;
    for (std::size_t at = 0; at < values_.size(); at += stride * kBlockValues) {
      Quantize(&values_[at], trial, block);
      choice = ChooseModel(block, choice.model);
      bits += choice.bits;
      count += kBlockValues;
    }
    return std::log2(bits / count / target_);
  }

  std::span<const float> values_;
  double target_;  // Bits a value.
  double finest_ = 0;
  double coarsest_ = 0;
  double log_step_ = 0;
  double slope_ = 0;
};

}  // namespace

Choice ChooseModel(const QuantizedBlock& block, int previous) {
  static const Models& models = TheModels();
  if (block.largest == 0) return {kEmptyModel, models.change_bits[ChangeOf(previous, kEmptyModel)]};
  Tail tail;
  if (block.largest > kDigitMax) FindTail(block, tail);
  const int light = LightModelFor(TypicalSum(block, tail));
  Choice best{.bits = std::numeric_limits<float>::infinity()};
  for (const int model : {light, light + 1, previous == kEmptyModel ? light : previous}) {
    const float bits =
        BitsUnder(models.all[model], block, tail) + models.change_bits[ChangeOf(previous, model)];
    if (bits < best.bits) best = {model, bits};
  }
  return best;
}

DeadZone ChooseQuantizer(std::span<const float> values, float largest, double target_bits) {
  constexpr std::size_t kSampleStride = 11;  // Odd, so that it meets every part of a tensor's rows.
  StepSearch search(values, largest, target_bits);
  if (values.size() >= 8 * kSampleStride * kBlockValues) search.Refine(kSampleStride, 0.05);
  search.Refine(1, 0.04);
  return search.quantizer();
}

}  // namespace headwater::entropy
