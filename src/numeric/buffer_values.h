// A buffer's values, as floats of the flat vector. One that never changes comes back bit for bit.
//
// Each value takes FactsOf(dtype).terms floats. The vector holds only finite ones, so infinities
// and NaN have stand-ins, and so has -0, which adding 0 would lose. They are next to zero, so a
// running minimum that starts at infinity makes no huge change when it becomes finite.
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

// Makes one value's terms those of `now`, which the loop has written. A value that has ceased to be
// finite gets no stand-in, so that the hub refuses it.
void Rewrite(DType dtype, const std::byte* now, std::span<float> terms);

}  // namespace headwater
