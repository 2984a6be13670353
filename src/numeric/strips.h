// A matrix laid out for fast products. Unlike numeric/kernels.h, results depend on the processor,
// so nothing that hubs must agree on may come from here.
#pragma once

#include <cstddef>
#include <span>

#include "base/floats.h"

namespace headwater {

// Its columns are cut into strips, and each strip is stored row by row. Rows and columns are padded
// with zeros to whole multiples of kSide, so the matrix is also a grid of contiguous square tiles.
class Strips {
 public:
  static constexpr std::size_t kSide = 32;

  // Keeps its memory from one shape to the next. Only the padding is zeroed.
  void Reshape(std::size_t rows, std::size_t columns);

  // With the padding.
  [[nodiscard]] std::size_t rows() const { return rows_; }
  [[nodiscard]] std::size_t columns() const { return columns_; }
  [[nodiscard]] std::span<float> values() { return std::span(values_).first(rows_ * columns_); }

  // The values up to the next multiple of kSide columns follow it.
  [[nodiscard]] float* at(std::size_t row, std::size_t column) {
    return &values_[Index(row, column)];
  }
  [[nodiscard]] const float* at(std::size_t row, std::size_t column) const {
    return &values_[Index(row, column)];
  }

 private:
  [[nodiscard]] std::size_t Index(std::size_t row, std::size_t column) const {
    return (column / kSide * rows_ + row) * kSide + column % kSide;
  }

  std::size_t rows_ = 0;
  std::size_t columns_ = 0;
  Floats values_;
};

// Of a product's inputs. Sums are always fp32.
enum class Precision { kFloat32, kBFloat16 };

// bf16 on processors that multiply it at twice the rate of fp32.
Precision FastestPrecision();

void Transpose(const Strips& matrix, Strips& out);
// out = x * transposed(x).
void Gram(const Strips& x, Precision precision, Strips& out);
// out = left * right, where all three are symmetric. In fp32.
void SymmetricProduct(const Strips& left, const Strips& right, Strips& out);
// x = symmetric * x.
void MultiplyInPlace(const Strips& symmetric, Precision precision, Strips& x);

}  // namespace headwater
