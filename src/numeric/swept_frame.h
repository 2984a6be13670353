// A frame of the entropy codec, and a second one that sweeps up what the first would strand.
//
// A frame's step follows its busy blocks. Their errors leave with their next changes. A small
// change to a value that is rarely written has no next one, and would wait for ever. So the blocks
// of which the frame sent nothing, or whose errors are far below a busy block's, get a step of
// their own.
//
// These are as in numeric/entropy_frame.h.
#pragma once

#include <cstddef>
#include <span>

#include "base/bytes.h"

namespace headwater::entropy {

std::size_t MaxSweptBytes(double bits, std::size_t count);
std::size_t EncodeSwept(double bits, bool least_error, std::span<float> values, std::byte* out);
std::size_t SweptBytes(ByteView bytes, std::size_t count);
bool InspectSwept(ByteView& bytes, std::size_t count, double& sum_of_squares);
bool AddSwept(ByteView& bytes, float weight, std::span<float> sum);

}  // namespace headwater::entropy
