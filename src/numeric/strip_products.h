// The innermost loops of numeric/strips.h, with a form for each kind of processor.
#pragma once

#include <cstddef>
#include <span>

#include "numeric/strips.h"

namespace headwater {

// One strip. In fixed point it is as PairRows leaves it.
struct StripInput {
  const float* values = nullptr;
  std::size_t rows = 0;
  Precision precision = Precision::kFloat32;
};

// out = each row of a strip times its factor.
void ScaleRows(const float* strip, std::span<const float> factors, float* out);

// Rounds a strip to 16-bit integers with a step for each column, and puts each two rows into one
// row of 32-bit words.
void PairRows(float* strip, std::size_t rows);

// tile = transposed(left) * right, or tile += that. `left` has the rows and precision of `right`.
void MultiplyStrips(const float* left, const StripInput& right, bool add, float* tile);

void TransposeTile(const float* tile, float* out);

}  // namespace headwater
