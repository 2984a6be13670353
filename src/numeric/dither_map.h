// The dithered codec's outer layer: which values of a frame are coded, and at what scale.
//
// A segment is usually a block. A block is cut up where its values differ widely in size, so that a
// quiet tensor or row doesn't drown in a neighbour's noise. Values in no segment are exactly zero.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "numeric/bit_stream.h"
#include "numeric/codec.h"

namespace headwater::dither {

struct Segment {
  std::uint32_t first = 0;
  std::uint32_t count = 0;  // It ends in the block in which it begins.
  int exponent = 0;         // Of its scale, to the base sqrt(2).
  // The dither is not subtracted again, so a zero stays one. That doubles the noise, which costs
  // less than naming many scattered zeros.
  bool rounded = false;

  [[nodiscard]] float scale() const;
};

using Map = std::vector<Segment>;

// A map with less detail takes fewer bits.
enum class Detail : std::uint8_t { kZeros, kSizes, kBlocks };

// The most that a map takes for one value.
inline constexpr std::size_t kMapBytesMax = 8;

// Empty if a value isn't finite.
std::optional<Map> MapOf(std::span<const float> values, Seams seams, Detail detail);

// Gives the loudest segments finer steps, for up to `bits` in all. They hold most of the noise.
// Returns whether some steps became several times finer than others.
bool FavourLoud(double bits, Map& map);

void WriteMap(const Map& map, std::size_t count, entropy::BitWriter& out);
// Empty if it isn't one for `count` values, or passes `end`.
std::optional<Map> ReadMap(entropy::BitReader& in, const std::byte* end, std::size_t count);

// Of its segments end to end, in whole blocks.
std::size_t PackedCount(const Map& map);

}  // namespace headwater::dither
