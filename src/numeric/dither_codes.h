// The Huffman codes of the dithered codec. They are computed, so no run carries a table.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace headwater::dither {

inline constexpr std::size_t kModels = 32;
inline constexpr int kModelBits = 5;
inline constexpr std::size_t kSymbols = 256;
// Four codes fit in what one load brings.
inline constexpr int kCodeBitsMax = 14;
inline constexpr int kFirstLookBits = 11;
inline constexpr int kSecondLookBits = kCodeBitsMax - kFirstLookBits;

struct Code {
  struct Word {
    std::uint16_t bits = 0;  // The first is lowest.
    std::uint16_t length = 0;
  };
  // With a length of 0, `symbol` names the row of `second` that the next bits index.
  struct Entry {
    std::uint8_t length = 0;
    std::uint8_t symbol = 0;
  };

  std::array<Word, kSymbols> words;
  std::array<Entry, 1 << kFirstLookBits> first;
  std::array<std::array<Entry, 1 << kSecondLookBits>, kSymbols / 2> second;
};

struct Codes {
  std::array<Code, kModels> of_model;
  // Each symbol's length under every model, so that one addition prices it under all of them.
  alignas(64) std::array<std::array<std::int16_t, kModels>, kSymbols> lengths;
};

// For symbols that hold the digits of 2 values, or of 4.
const Codes& CodesOf(int fields);

}  // namespace headwater::dither
