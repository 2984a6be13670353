// The dithered codec's inner layer: it rounds numbers to whole steps with a subtractive dither, and
// codes the result. It works on chunks of kBlockValues. docs/internals/formats.md has the details.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "numeric/bit_stream.h"

namespace headwater::dither {

// A processor follows this many chains of Huffman codes at once.
inline constexpr std::size_t kCodeStreams = 4;
// The most that one chunk can use of any stream, whatever its bytes are.
inline constexpr std::size_t kChunkBytesMax = 768;

struct Writers {
  entropy::BitWriter plain;
  std::array<entropy::BitWriter, kCodeStreams> codes;
  std::byte* planes = nullptr;
};

struct Readers {
  entropy::BitReader plain;
  std::array<entropy::BitReader, kCodeStreams> codes;
  const std::byte* planes = nullptr;
};

// Codes every `stride`th chunk of factor * numbers, whose magnitudes must be under 2^19. Writes to
// `levels` what they will decode to, which is at most 0.5 away.
void WriteLevels(std::span<const float> numbers, float factor, std::size_t stride,
                 std::uint32_t seed, Writers& out, std::span<float> levels);

// Fails if the bytes are not valid, or once a stream has passed `end`.
[[nodiscard]] bool ReadLevels(Readers& in, const std::byte* end, std::uint32_t seed,
                              std::span<float> levels);

}  // namespace headwater::dither
