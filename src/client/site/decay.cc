#include "client/site/decay.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"

namespace headwater {
namespace {

// The loop trains on without that decay until its update is folded, so it must stay small, also
// when no merge has come for long.
constexpr double kMostTaken = 1.0 / 16;

// Two values that shrink by one share may differ in it by this much, from their rounding.
constexpr double kRounding = 0x1p-22;
// Shares that agree by chance have others beside them.
constexpr double kApart = 16 * kRounding;
constexpr std::ptrdiff_t kFewestAlike = 4;
// One step for all, as Lion's, is also one share of values that are alike.
constexpr double kLeastSpread = 1.5;

// The least share that changes every value of the type. To give back a decay that rounding has
// dropped would make the weights grow.
float LeastShare(const TensorSpec& tensor) {
  if (tensor.buffer || tensor.dtype == DType::kInt64) return INFINITY;
  if (tensor.dtype == DType::kBFloat16) return 0x1p-8F;
  return tensor.dtype == DType::kFloat16 ? 0x1p-11F : 0x1p-24F;
}

}  // namespace

float DecayShownBy(std::span<const double> before, std::span<const double> after) {
  struct Shrunk {
    double share;
    double size;
  };
  std::vector<Shrunk> all;
  for (std::size_t at = 0; at < before.size(); ++at) {
    const double share = 1 - after[at] / before[at];
    if (std::abs(share) < kMostTaken) all.push_back({share, std::abs(before[at])});
  }
  std::ranges::sort(all, {}, &Shrunk::share);
  for (auto first = all.begin(); first != all.end();) {
    auto last = first;
    while (last + 1 != all.end() && last[1].share - last->share < kApart) ++last;
    const std::span group(std::exchange(first, last + 1), last + 1);
    const auto [small, large] = std::ranges::minmax(group, {}, &Shrunk::size);
    if (std::ssize(group) >= kFewestAlike && large.size > kLeastSpread * small.size &&
        group.front().share > 2 * kRounding &&
        group.back().share - group.front().share <= kRounding) {
      return static_cast<float>(group[group.size() / 2].share);
    }
  }
  return 0;
}

void Decay::AddTensor(const TensorSpec& tensor) { least_.push_back(LeastShare(tensor)); }

std::vector<float> Decay::Report(std::span<const float> shares) {
  HW_CHECK(shares.size() == least_.size());
  std::vector<float> left(shares.size());
  for (std::size_t tensor = 0; tensor < shares.size(); ++tensor) {
    if (shares[tensor] < least_[tensor]) continue;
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
