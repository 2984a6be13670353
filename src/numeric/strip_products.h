// The innermost loops of numeric/strips.h, with a form for each kind of processor.
#pragma once

#include <cstddef>

#include "numeric/strips.h"

namespace headwater {

// One strip. In bf16 it is as PairRows leaves it.
struct StripInput {
  const float* values = nullptr;
  std::size_t rows = 0;
  Precision precision = Precision::kFloat32;
};

// Rounds a strip to bf16, and puts each two rows into one row of 32-bit words. It may be in place.
void PairRows(const float* strip, std::size_t rows, float* out);

// tile = transposed(left) * right, or tile += that. `left` has the rows and precision of `right`.
// bf16 requires that it is the FastestPrecision.
void MultiplyStrips(const float* left, const StripInput& right, bool add, float* tile);

void TransposeTile(const float* tile, float* out);

}  // namespace headwater
