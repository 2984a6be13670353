#include "numeric/strips.h"

#include <algorithm>

#include "numeric/strip_products.h"

namespace headwater {
namespace {

constexpr std::size_t kSide = Strips::kSide;
// A Gram matrix is summed over this many columns at a time, which stay in the second-level cache.
constexpr std::size_t kGramColumns = 256;

std::size_t Padded(std::size_t count) { return (count + kSide - 1) / kSide * kSide; }

// One strip as a product's input. It is narrowed into `room`, which may be its own memory.
StripInput Input(const float* strip, std::size_t rows, Precision precision, float* room) {
  if (precision == Precision::kFloat32) return {strip, rows, precision};
  PairRows(strip, rows, room);
  return {room, rows, precision};
}

void MirrorUpperTiles(Strips& matrix) {
  for (std::size_t column = 0; column < matrix.columns(); column += kSide) {
    for (std::size_t row = 0; row < column; row += kSide) {
      TransposeTile(matrix.at(row, column), matrix.at(column, row));
    }
  }
}

// out = transposed(some columns of `matrix`, from `first` on).
void TransposeColumns(const Strips& matrix, std::size_t first, std::size_t count, Strips& out) {
  out.Reshape(count, matrix.rows());
  for (std::size_t column = 0; column < count; column += kSide) {
    for (std::size_t row = 0; row < matrix.rows(); row += kSide) {
      TransposeTile(matrix.at(row, first + column), out.at(column, row));
    }
  }
}

}  // namespace

void Strips::Reshape(std::size_t rows, std::size_t columns) {
  rows_ = Padded(rows);
  columns_ = Padded(columns);
  if (values_.size() < rows_ * columns_) values_.resize(rows_ * columns_);
  for (std::size_t column = 0; column < columns_; column += kSide) {
    const std::size_t first = column + kSide > columns ? 0 : rows;
    std::fill_n(at(0, column) + first * kSide, (rows_ - first) * kSide, 0.0F);
  }
}

void Transpose(const Strips& matrix, Strips& out) {
  TransposeColumns(matrix, 0, matrix.columns(), out);
}

void Gram(const Strips& x, Precision precision, Strips& out) {
  thread_local Strips block;
  out.Reshape(x.rows(), x.rows());
  for (std::size_t first = 0; first < x.columns(); first += kGramColumns) {
    TransposeColumns(x, first, std::min(kGramColumns, x.columns() - first), block);
    for (std::size_t column = 0; column < out.columns(); column += kSide) {
      float* strip = block.at(0, column);
      const StripInput right = Input(strip, block.rows(), precision, strip);
      for (std::size_t row = 0; row <= column; row += kSide) {
        MultiplyStrips(block.at(0, row), right, /*add=*/first > 0, out.at(row, column));
      }
    }
  }
  MirrorUpperTiles(out);
}

void SymmetricProduct(const Strips& left, const Strips& right, Strips& out) {
  out.Reshape(left.rows(), left.rows());
  for (std::size_t column = 0; column < out.columns(); column += kSide) {
    const StripInput input{right.at(0, column), right.rows(), Precision::kFloat32};
    for (std::size_t row = 0; row <= column; row += kSide) {
      MultiplyStrips(left.at(0, row), input, /*add=*/false, out.at(row, column));
    }
  }
  MirrorUpperTiles(out);
}

void MultiplyInPlace(const Strips& symmetric, Precision precision, Strips& x) {
  thread_local Strips left;
  thread_local Floats right;
  const std::size_t rows = x.rows();
  const auto copy = [&](const float* strip, float* room) {
    std::copy_n(strip, rows * kSide, room);
    return Input(room, rows, precision, room);
  };
  left.Reshape(rows, rows);
  right.resize(rows * kSide);
  for (std::size_t row = 0; row < rows; row += kSide) copy(symmetric.at(0, row), left.at(0, row));
  for (std::size_t column = 0; column < x.columns(); column += kSide) {
    const StripInput input = copy(x.at(0, column), right.data());
    for (std::size_t row = 0; row < rows; row += kSide) {
      MultiplyStrips(left.at(0, row), input, /*add=*/false, x.at(row, column));
    }
  }
}

}  // namespace headwater
