// The fixed-width codecs: 2, 3, 4, 5 or 8 bits a value, and a bf16 step for each block.
// These functions see a run's body, after the header that codec.cc writes.
#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "base/bytes.h"

namespace headwater {

// A format is its bits a value, or one of these, in which one level is zero.
inline constexpr int kFourBitsWithZero = 5;
inline constexpr int kTwoBitsWithZero = 7;
inline constexpr int kFiveBitsWithZero = 9;

std::size_t BlockBodyBytes(int format, std::size_t count);

// `at_random` is as in Codec.
void EncodeBlocks(int format, bool at_random, std::span<float> values, std::byte* body);

// The sum of squares, or nothing if the size or a step is out of range.
std::optional<double> InspectBlocks(int format, ByteView body, std::size_t count);

void AddBlocks(int format, const std::byte* body, float weight, std::span<float> sum);

// Some values d of one update: what `body` decodes to.
struct WeightedBlocks {
  const std::byte* body = nullptr;
  float weight = 0;
};

// Adds weight d to `values`, weight d^2 to `squares` and weight |d| to `magnitudes`. A block's sums
// stay in registers while the updates pass. Unlike the rest, its rounding depends on the processor.
void AddBlocksToSums(int format, std::span<const WeightedBlocks> updates, std::span<float> values,
                     std::span<float> squares, std::span<float> magnitudes);

}  // namespace headwater
