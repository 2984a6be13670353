// A frame of the dithered codec, which codes one tile. Its error is zero on average for every
// input. docs/internals/formats.md describes the bytes, and journal/dither.md the reasons.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "numeric/codec.h"

namespace headwater::dither {

// The most that EncodeFrame writes. A large frame takes a little under `bits` a value on average.
std::size_t MaxFrameBytes(double bits, std::size_t count);

// Returns the bytes written, and leaves the error in `values`.
std::size_t EncodeFrame(double bits, std::uint64_t seed, std::span<float> values, Seams seams,
                        std::byte* out);

// Of the frame at the front of `bytes`, by its header. It may be more than they hold.
std::size_t FrameBytes(ByteView bytes);

// These take one frame off the front of `bytes`, and fail if it is not valid. The last reads only
// its map, and is as NoiseOf.
bool InspectFrame(ByteView& bytes, std::size_t count, double& sum_of_squares);
bool AddFrame(ByteView& bytes, float weight, std::span<float> sum);
bool AddFrameNoise(ByteView& bytes, std::size_t count, double& energy, std::span<float> bounds);

}  // namespace headwater::dither
