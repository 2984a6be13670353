// Reads what earlier releases stored: a frame of the entropy codec, and a second one for the blocks
// whose small changes the first missed. The functions are as in numeric/entropy_frame.h.
#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"

namespace headwater::entropy {

std::size_t SweptBytes(ByteView bytes, std::size_t count);
bool InspectSwept(ByteView& bytes, std::size_t count, double& sum_of_squares);
bool AddSwept(ByteView& bytes, float weight, std::span<float> sum);

}  // namespace headwater::entropy
