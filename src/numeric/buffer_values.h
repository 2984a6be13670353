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

// Puts the values in place of their stand-ins. FromTerms takes the result too.
void RevealStandIns(DType dtype, std::span<float> terms);

// The loop's values as writes, as in numeric/buffer_writes.h. A float that is huge or not finite,
// and still what was `taken` from the run, is left out: it is a mask, or a minimum of nothing yet.
// Any other such value gets no stand-in, so that the hub refuses it.
void ToSnapshot(DType dtype, const std::byte* values, const std::byte* taken,
                std::span<float> writes);

}  // namespace headwater
