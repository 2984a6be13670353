#include "numeric/strips.h"

#include <algorithm>
#include <cmath>

#include "numeric/strip_products.h"

namespace headwater {
namespace {

constexpr std::size_t kSide = Strips::kSide;
// A Gram matrix is summed over this many columns at a time, which stay in the second-level cache.
constexpr std::size_t kGramColumns = 256;

std::size_t Padded(std::size_t count) { return (count + kSide - 1) / kSide * kSide; }

// Turns one strip into a product's input.
StripInput Input(float* strip, std::size_t rows, Precision precision) {
  if (precision == Precision::kFixed16) PairRows(strip, rows);
  return {strip, rows, precision};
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
  if (values_.size() < stride() * columns_) values_.resize(stride() * columns_);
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
      const StripInput right = Input(block.at(0, column), block.rows(), precision);
      for (std::size_t row = 0; row <= column; row += kSide) {
        MultiplyStrips(block.at(0, row), right, /*add=*/first > 0, out.at(row, column));
      }
    }
  }
  MirrorUpperTiles(out);
}

std::vector<float> RowLengths(const Strips& gram) {
  std::vector<float> lengths(gram.rows());
  for (std::size_t row = 0; row < gram.rows(); ++row) lengths[row] = std::sqrt(*gram.at(row, row));
  return lengths;
}

void MultiplyInPlace(const Strips& symmetric, std::span<const float> lengths, Precision precision,
                     Strips& x) {
  thread_local Strips left;
  thread_local Floats right;
  const std::size_t rows = x.rows();
  std::vector<float> inverses(rows);
  std::ranges::transform(lengths, inverses.begin(),
                         [](float each) { return each > 0 ? 1 / each : 0; });
  left.Reshape(rows, rows);
  right.resize(rows * kSide);
  for (std::size_t row = 0; row < rows; row += kSide) {
    ScaleRows(symmetric.at(0, row), lengths, left.at(0, row));
    Input(left.at(0, row), rows, precision);
  }
  for (std::size_t column = 0; column < x.columns(); column += kSide) {
    ScaleRows(x.at(0, column), inverses, right.data());
    const StripInput input = Input(right.data(), rows, precision);
    for (std::size_t row = 0; row < rows; row += kSide) {
      MultiplyStrips(left.at(0, row), input, /*add=*/false, x.at(row, column));
    }
  }
}

}  // namespace headwater
