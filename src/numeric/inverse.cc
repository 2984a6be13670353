#include "numeric/inverse.h"

#include <algorithm>
#include <array>

#include "numeric/strip_products.h"

namespace headwater {
namespace {

constexpr std::size_t kSide = Strips::kSide;

void CopyTile(const float* tile, float* out) { std::copy_n(tile, kSide * kSide, out); }

// Leaves minus its inverse in a positive definite tile.
void SweepTile(float* tile) {
  for (std::size_t pivot = 0; pivot < kSide; ++pivot) {
    std::array<float, kSide> line{};
    std::copy_n(tile + pivot * kSide, kSide, line.begin());
    const float inverse = 1 / line[pivot];
    for (std::size_t row = 0; row < kSide; ++row) {
      float* values = tile + row * kSide;
      const float factor = line[row] * inverse;
      for (std::size_t at = 0; at < kSide; ++at) values[at] -= factor * line[at];
      values[pivot] = factor;
    }
    for (std::size_t at = 0; at < kSide; ++at) tile[pivot * kSide + at] = line[at] * inverse;
    tile[pivot * kSide + pivot] = -inverse;
  }
}

}  // namespace

// Gauss-Jordan elimination by tiles, in the form that keeps the matrix symmetric. So only the upper
// tiles are needed, and nearly all the work is products of tiles.
void NegatedInverse(Strips& matrix) {
  thread_local Strips line;    // The pivot's row of tiles.
  thread_local Strips solved;  // Minus the pivot's inverse, times that.
  const std::size_t size = matrix.rows();
  line.Reshape(kSide, size);
  solved.Reshape(kSide, size);
  const auto tile = [](const float* values) {
    return StripInput{values, kSide, Precision::kFloat32};
  };
  for (std::size_t pivot = 0; pivot < size; pivot += kSide) {
    SweepTile(matrix.at(pivot, pivot));
    for (std::size_t column = 0; column < size; column += kSide) {
      if (column == pivot) continue;
      float* upper = matrix.at(std::min(pivot, column), std::max(pivot, column));
      const auto move = column < pivot ? TransposeTile : CopyTile;
      move(upper, line.at(0, column));
      MultiplyStrips(matrix.at(pivot, pivot), tile(line.at(0, column)), /*add=*/false,
                     solved.at(0, column));
      move(solved.at(0, column), upper);
      for (std::size_t row = 0; row <= column; row += kSide) {
        if (row == pivot) continue;
        MultiplyStrips(line.at(0, row), tile(solved.at(0, column)), /*add=*/true,
                       matrix.at(row, column));
      }
    }
  }
  for (std::size_t column = 0; column < size; column += kSide) {
    for (std::size_t row = 0; row < column; row += kSide) {
      TransposeTile(matrix.at(row, column), matrix.at(column, row));
    }
  }
}

}  // namespace headwater
