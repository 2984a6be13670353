// A buffer's values, as floats of the flat vector. One that never changes comes back bit for bit.
//
// Each value takes FactsOf(dtype).terms floats. The vector holds only finite ones, so infinities
// and NaN have stand-ins, and so has -0, which adding 0 would lose.
#pragma once

#include <cstddef>
#include <span>

#include "headwater/types.h"

namespace headwater {

void ToTerms(DType dtype, const std::byte* values, std::span<float> terms);
// Integers are rounded, and kept within their type.
void FromTerms(std::span<const float> terms, DType dtype, std::byte* values);

// Puts the values in place of their stand-ins. FromTerms takes the result too, so a double
// beyond the range of fp32 becomes an infinity whose other terms have its bits.
void RevealStandIns(DType dtype, std::span<float> terms);

// Whether the term is, or stands for, a value that has no mean with others, such as an infinity.
bool StandsForExtreme(float term);

// The loop's values as writes, as in numeric/buffer_writes.h. A float that is huge or not finite,
// and what was `taken` from the run, is a mask, or a minimum of nothing yet. It goes whole, or as
// its stand-in. Any other such value goes as an infinity, so that the hub refuses it.
void ToSnapshot(DType dtype, const std::byte* values, const std::byte* taken,
                std::span<float> writes);

}  // namespace headwater
