// A buffer's values, as floats of the flat vector. One that never changes comes back bit for bit.
//
// Each value takes FactsOf(dtype).terms floats. The vector holds only finite ones, so infinities
// and NaN have stand-ins, and so has -0, which adding 0 would lose. They are next to zero: a
// running minimum that starts at infinity is then averaged like any other value once it is finite.
#pragma once

#include <cstddef>
#include <span>

#include "headwater/types.h"

namespace headwater {

void ToTerms(DType dtype, const std::byte* values, std::span<float> terms);
// Integers are rounded, and kept within their type.
void FromTerms(std::span<const float> terms, DType dtype, std::byte* values);

// Adds to one value's terms the change from `before` to `now`. A value that has ceased to be finite
// gets no stand-in, so that the hub refuses it.
void AddChange(DType dtype, const std::byte* before, const std::byte* now, std::span<float> terms);

// Makes a buffer's negative values positive if its name says that they are variances. Several
// regions' corrections of one error add up, so an average can overshoot zero for a while.
void MendVariances(const TensorSpec& buffer, std::span<float> terms);

}  // namespace headwater
