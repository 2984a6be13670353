#include "work/direction.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>
#include <utility>

namespace headwater::judging {
namespace {

// Values are cut at four times their root mean square, so that a few can't decide the agreement.
constexpr float kLargestCode = 127;
constexpr double kUsualCode = kLargestCode / 4;
constexpr double kMiddleHalfOfNormal = 1.349;  // In standard deviations.
// Codes with a smaller mean square are mostly rounding.
constexpr double kLeastSquare = 2;
// Of the logarithms of two patches' mean squares, so that a few can't decide the unevenness.
constexpr double kWidestGap = 3;

int ProductOf(const auto& left, const auto& right) {
  int sum = 0;
  for (std::size_t at = 0; at < kPatchValues; ++at) sum += left[at] * right[at];
  return sum;
}

}  // namespace

Direction::Direction(Swatch swatch) : patches_(swatch.size() / kPatchValues) {
  static_assert(kPatchValues <= 32);
  const auto values_of = [&](const Patch& patch) {
    return std::span(swatch)
        .subspan((&patch - patches_.data()) * kPatchValues)
        .first<kPatchValues>();
  };
  if (patches_.empty()) return;
  // What moves all values alike is one fact, and must not count as thousands.
  const auto mean = static_cast<float>(std::reduce(swatch.begin(), swatch.end(), 0.0) /
                                       static_cast<double>(swatch.size()));
  double squares = 0;
  for (Patch& patch : patches_) {
    const auto values = values_of(patch);
    for (const float value : values) patch.moved = patch.moved << 1U | (value != 0 ? 1U : 0U);
    for (float& value : values) value -= mean;
    squares += std::transform_reduce(values.begin(), values.end(), values.begin(), 0.0F);
  }
  const auto scale =
      static_cast<float>(kUsualCode / std::sqrt(squares / static_cast<double>(swatch.size())));
  if (!std::isnormal(scale)) patches_.clear();
  for (Patch& patch : patches_) {
    std::ranges::transform(values_of(patch), patch.values.begin(), [scale](float value) {
      return static_cast<std::int8_t>(std::clamp(value * scale, -kLargestCode, kLargestCode));
    });
    length_ += ProductOf(patch.values, patch.values);
  }
  length_ = std::sqrt(length_);
}

std::optional<double> Direction::AgreementWith(const Direction& other) const {
  if (patches_.empty() || patches_.size() != other.patches_.size()) return std::nullopt;
  std::uint64_t moved = 0;
  double product = 0;
  for (std::size_t at = 0; at < patches_.size(); ++at) {
    moved += std::popcount(patches_[at].moved & other.patches_[at].moved);
    product += ProductOf(patches_[at].values, other.patches_[at].values);
  }
  if (2 * moved < patches_.size() * kPatchValues) return std::nullopt;
  return product / (length_ * other.length_);
}

std::optional<double> Direction::GrainBeside(const Direction& other) const {
  if (patches_.size() != other.patches_.size()) return std::nullopt;
  std::vector<double> agreements;
  for (std::size_t at = 0; at < patches_.size(); ++at) {
    const auto& [own, own_moved] = patches_[at];
    const auto& [theirs, their_moved] = other.patches_[at];
    const double squares = static_cast<double>(ProductOf(own, own)) * ProductOf(theirs, theirs);
    if (std::cmp_less(std::popcount(own_moved & their_moved), kPatchValues / 2) || squares == 0)
      continue;
    agreements.push_back(
        std::atanh(std::clamp(ProductOf(own, theirs) / std::sqrt(squares), -0.999, 0.999)));
  }
  if (2 * agreements.size() <= patches_.size()) return std::nullopt;
  // By the middle half, since the rows of rare tokens coast on their momentum, also in noise.
  std::ranges::sort(agreements);
  const double spread = agreements[3 * agreements.size() / 4] - agreements[agreements.size() / 4];
  return spread / kMiddleHalfOfNormal * std::sqrt(kPatchValues - 2.0);
}

std::optional<double> Direction::Unevenness(const PatchSeams& seams) const {
  double squares = 0;
  std::size_t pairs = 0;
  std::optional<std::pair<double, double>> before;  // A logarithm, and its variance by chance.
  for (std::size_t at = 0; at < patches_.size(); ++at) {
    const auto& [values, moved] = patches_[at];
    const double count = std::popcount(moved);
    const double sum = ProductOf(values, values);
    const auto last = std::exchange(before, std::nullopt);
    if (2 * count < kPatchValues || sum < kLeastSquare * count) continue;
    before = {std::log(sum / count), 2 / (count - 1)};
    if (!last || seams[at]) continue;
    const double gap = std::min(kWidestGap, std::abs(before->first - last->first));
    squares += gap * gap / (before->second + last->second);
    ++pairs;
  }
  if (4 * pairs <= patches_.size()) return std::nullopt;
  return std::sqrt(squares / static_cast<double>(pairs));
}

double Direction::chance() const {
  return 1 / std::sqrt(static_cast<double>(patches_.size() * kPatchValues));
}

Direction Direction::Since(const Direction& earlier) const {
  if (patches_.size() != earlier.patches_.size()) return {};
  Swatch turn(patches_.size() * kPatchValues);
  const auto scale = static_cast<float>(length_ / earlier.length_);
  for (std::size_t at = 0; at < patches_.size(); ++at) {
    std::ranges::transform(patches_[at].values, earlier.patches_[at].values,
                           &turn[at * kPatchValues],
                           [scale](float now, float then) { return now - scale * then; });
  }
  Direction direction(std::move(turn));
  for (std::size_t at = 0; at < direction.patches_.size(); ++at) {
    direction.patches_[at].moved = patches_[at].moved;
  }
  return direction;
}

}  // namespace headwater::judging
