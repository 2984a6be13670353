// The angle between two vectors, which may be given a part at a time.
#pragma once

#include <cmath>
#include <numeric>
#include <span>

#include "numeric/kernels.h"

namespace headwater {

class Cosine {
 public:
  Cosine& Add(std::span<const float> left, std::span<const float> right) {
    product_ += std::transform_reduce(left.begin(), left.end(), right.begin(), 0.0);
    left_squares_ += SumOfSquares(left);
    right_squares_ += SumOfSquares(right);
    return *this;
  }

  // Zero if either vector is zero, or isn't finite.
  [[nodiscard]] double value() const {
    const double cosine = product_ / std::sqrt(left_squares_ * right_squares_);
    return std::isfinite(cosine) ? cosine : 0;
  }

 private:
  double product_ = 0;
  double left_squares_ = 0;
  double right_squares_ = 0;
};

}  // namespace headwater
