// A few numbers that stand for a tensor which sites keep to themselves. Unlike a digest, they stay
// close when the values are rounded to another type. Runs store them.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "headwater/types.h"

namespace headwater {

// The gap above 1 in a type of floats, or zero for integers.
double PrecisionOf(DType dtype);
// Whether it was taken of fp32, bf16 or fp16.
bool IsOfFloats(const std::vector<double>& fingerprint);
// The tolerance is a share of the tensor's norm. The default is that of the Python package's
// `_agree`.
bool Agree(const std::vector<double>& found, const std::vector<double>& runs,
           double tolerance = 1e-5);

// A row is all that has one index of the first dimension.
class Fingerprinter {
 public:
  // `precision` is the gap above 1 in the tensor's own type, or zero for integers.
  Fingerprinter(std::uint64_t row_values, double precision);

  // Takes the next whole rows.
  void Add(std::span<const float> rows);
  // The precision, the norm and three projections.
  [[nodiscard]] std::vector<double> fingerprint() const;

 private:
  double precision_;
  std::vector<std::array<double, 3>> across_;
  std::uint64_t rows_ = 0;
  std::array<double, 4> sums_{};
};

}  // namespace headwater
