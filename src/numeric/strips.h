// A matrix laid out for fast products. Unlike numeric/kernels.h, results depend on the processor,
// so nothing that hubs must agree on may come from here.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/floats.h"

namespace headwater {

// Its columns are cut into strips, and each strip is stored row by row. Rows and columns are padded
// with zeros to whole multiples of kSide, so the matrix is also a grid of contiguous square tiles.
class Strips {
 public:
  static constexpr std::size_t kSide = 32;

  // Keeps its memory from one shape to the next. Only the padding is zeroed.
  void Reshape(std::size_t rows, std::size_t columns);

  // With the padding. Among the values are some that belong to no row.
  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] std::size_t columns() const { return columns_; }
  [[nodiscard]] std::span<float> values() { return std::span(values_).first(stride() * columns_); }

  // The values up to the next multiple of kSide columns follow it.
  [[nodiscard]] float* at(std::size_t row, std::size_t column) {
    return &values_[Index(row, column)];
  }
  [[nodiscard]] const float* at(std::size_t row, std::size_t column) const {
    return &values_[Index(row, column)];
  }

 private:
  // A spare row after each strip keeps a row's parts out of each other's places in the cache.
  [[nodiscard]] std::size_t stride() const { return rows_ + 1; }
  [[nodiscard]] std::size_t Index(std::size_t row, std::size_t column) const {
    return (column / kSide * stride() + row) * kSide + column % kSide;
  }

  std::size_t rows_ = 0;
  std::size_t columns_ = 0;
  Floats values_;
};

// Of a product's inputs. In fixed point, a value's error is at most 2^-16 of the length of the row
// or column that is summed over, and lengths under 1e-17 count as zero.
enum class Precision { kFloat32, kFixed16 };

// Fixed point on x86, which multiplies it at up to twice the rate of fp32.
Precision FastestPrecision();

void Transpose(const Strips& matrix, Strips& out);
// out = x * transposed(x).
void Gram(const Strips& x, Precision precision, Strips& out);
// The lengths of the rows of x, from its Gram matrix.
std::vector<float> RowLengths(const Strips& gram);
// x = symmetric * x. With the `lengths` of its rows, short ones lose no precision to long ones.
void MultiplyInPlace(const Strips& symmetric, std::span<const float> lengths, Precision precision,
                     Strips& x);

}  // namespace headwater
