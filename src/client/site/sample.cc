#include "client/site/sample.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <numbers>
#include <numeric>

namespace headwater {
namespace {

// No round number, so that a stride is no round part of its tensor.
constexpr double kPlacesPerTensor = 64 + std::numbers::pi / 4;

// Unlike ==, it finds a NaN the same as itself.
bool IsSame(double left, double right) {
  return std::bit_cast<std::uint64_t>(left) == std::bit_cast<std::uint64_t>(right);
}

}  // namespace

std::uint64_t SampleStride(std::uint64_t count) {
  auto stride =
      static_cast<std::uint64_t>(std::max(1.0, static_cast<double>(count) / kPlacesPerTensor));
  while (std::gcd(stride, 2U * 3 * 5) > 1) --stride;
  return stride;
}

double Distance(std::span<const double> left, std::span<const double> right) {
  double squares = 0;
  for (std::size_t at = 0; at < left.size(); ++at) {
    if (!IsSame(left[at], right[at])) squares += (left[at] - right[at]) * (left[at] - right[at]);
  }
  return std::isnan(squares) ? std::numeric_limits<double>::infinity() : std::sqrt(squares);
}

}  // namespace headwater
