// The fixed probability models of the entropy codec. They are part of the stored format.
//
// Each block picks one model for its quantized magnitudes. Model 0 means that all are zero. The
// others come in pairs, light-tailed then heavy-tailed, whose mean grows by sqrt(2) a pair.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "base/layout.h"
#include "numeric/rans.h"

namespace headwater::entropy {

inline constexpr int kSizes = 27;
inline constexpr int kModels = 1 + 2 * kSizes;
inline constexpr int kEmptyModel = 0;
inline constexpr std::uint32_t kDigitMax = 15;

// A value that is not zero: its place in the block, and min(magnitude, the model's escape).
struct Entry {
  std::uint8_t index;
  std::uint8_t digit;
};
// Leaves room for the last symbol's unused entries.
using Entries = std::array<Entry, kBlockValues + 4>;

struct Model {
  // Field f of symbol s, from the low bits, is the digit of value s + f * symbols.
  int field_bits = 0;
  std::size_t symbols = 0;
  // The largest digit. What a magnitude has beyond it follows as a Golomb number.
  std::uint32_t escape = 0;
  int escape_order = 0;
  SymbolTable table;

  // A symbol's entries, packed, as if it were the block's first.
  std::array<std::uint64_t, 256> entries{};
  std::array<std::uint8_t, 256> entry_counts{};

  // For the encoder's estimates: the bits for a block of zeros, and what a value adds by reaching
  // each magnitude.
  float zeros_bits = 0;
  std::array<float, kDigitMax + 1> added_bits{};

  // Appends the entries of the block's symbol number `position`, with no branch.
  Entry* Expand(std::uint8_t symbol, std::size_t position, Entry* to) const {
    const std::uint64_t placed = entries[symbol] + position * 0x0001'0001'0001'0001;
    std::memcpy(to, &placed, sizeof placed);
    return to + entry_counts[symbol];
  }
};

struct Models {
  std::array<Model, kModels> all;
  // Codes a block's model by its difference from the previous block's.
  SymbolTable change;
  std::array<float, kModels> change_bits{};
};

const Models& TheModels();

constexpr std::uint8_t ChangeOf(int previous, int model) {
  return static_cast<std::uint8_t>((model - previous + kModels) % kModels);
}

// The light-tailed model for a block whose magnitudes add up to `sum`, which is at least 1.
int LightModelFor(std::uint64_t sum);

}  // namespace headwater::entropy
