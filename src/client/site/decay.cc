#include "client/site/decay.h"

#include <algorithm>
#include <cmath>

#include "base/check.h"

namespace headwater {
namespace {

// The loop trains on without that decay until its update is folded, so it must stay small, also
// when no merge has come for long.
constexpr double kMostTaken = 1.0 / 16;

// The least share that changes every value of the type. To give back a decay that rounding has
// dropped would make the weights grow.
float LeastShare(const TensorSpec& tensor) {
  if (tensor.buffer || tensor.dtype == DType::kInt64) return INFINITY;
  if (tensor.dtype == DType::kBFloat16) return 0x1p-8F;
  return tensor.dtype == DType::kFloat16 ? 0x1p-11F : 0x1p-24F;
}

}  // namespace

void Decay::AddTensor(const TensorSpec& tensor) { least_.push_back(LeastShare(tensor)); }

std::vector<float> Decay::Report(std::span<const float> shares, Rounding rounding) {
  HW_CHECK(shares.size() == least_.size());
  std::vector<float> left(shares.size());
  for (std::size_t tensor = 0; tensor < shares.size(); ++tensor) {
    const bool is_trained = std::isfinite(least_[tensor]);
    const bool survives = rounding == Rounding::kUnbiased || shares[tensor] >= least_[tensor];
    if (!is_trained || !survives || shares[tensor] == 0) continue;
    taken_.resize(shares.size());
    const double before = taken_[tensor];
    taken_[tensor] = std::min(kMostTaken, before + shares[tensor] * (1 - before));
    left[tensor] = static_cast<float>(taken_[tensor] - before);
  }
  return left;
}

std::vector<float> Decay::Growth() const {
  std::vector<float> growth;
  growth.reserve(taken_.size());
  for (const double taken : taken_) growth.push_back(static_cast<float>(taken / (1 - taken)));
  return growth;
}

}  // namespace headwater
