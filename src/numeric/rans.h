// Range asymmetric numeral systems (Duda, 2013) over byte symbols, with two interleaved 32-bit
// states so that one symbol's work overlaps the next one's.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <utility>

namespace headwater::entropy {

inline constexpr int kSlotBits = 12;
inline constexpr std::uint32_t kSlots = 1 << kSlotBits;
inline constexpr int kWordBits = 16;
inline constexpr std::uint32_t kStateMin = 1 << kWordBits;

// Each symbol owns slots in proportion to its probability, and fewer than all.
struct SymbolTable {
  struct Share {
    std::uint16_t first = 0;
    std::uint16_t slots = 0;
  };
  std::array<Share, 256> shares{};
  std::array<std::uint8_t, kSlots> owners{};
};

// Takes the last symbol first, and writes down from `end`: a word a symbol at most, then 8 bytes.
class RansWriter {
 public:
  explicit RansWriter(std::byte* end) : at_(end) {}

  void Put(const SymbolTable& table, std::uint8_t symbol) {
    const auto [first, slots] = table.shares[symbol];
    std::uint32_t state = states_[1];
    const std::uint32_t full = (state >> (32 - kSlotBits)) >= slots ? 1 : 0;
    std::memcpy(at_ - 2, &state, 2);
    at_ -= std::size_t{2} * full;
    state >>= kWordBits * full;
    states_ = {((state / slots) << kSlotBits) + state % slots + first, states_[0]};
  }

  // Returns where the stream starts.
  std::byte* Finish() {
    const std::array<std::uint32_t, 2> states = states_;
    return static_cast<std::byte*>(std::memcpy(at_ - sizeof states, &states, sizeof states));
  }

 private:
  std::byte* at_;
  std::array<std::uint32_t, 2> states_{kStateMin, kStateMin};
};

// Checks no bounds: the caller provides 8 readable bytes, and a word for each symbol.
class RansReader {
 public:
  explicit RansReader(const std::byte* start)
      : at_(start + 8),
        current_(Load<std::uint32_t>(start)),
        next_(Load<std::uint32_t>(start + 4)) {}

  std::uint8_t Get(const SymbolTable& table) {
    const std::uint32_t slot = current_ % kSlots;
    const std::uint8_t symbol = table.owners[slot];
    const auto [first, slots] = table.shares[symbol];
    const std::uint32_t state = slots * (current_ >> kSlotBits) + slot - first;
    // Arithmetic, because a branch here can't be predicted.
    const std::uint32_t low = state < kStateMin ? 1 : 0;
    current_ =
        std::exchange(next_, (state << (kWordBits * low)) | (Load<std::uint16_t>(at_) & -low));
    at_ += std::size_t{2} * low;
    return symbol;
  }

  [[nodiscard]] const std::byte* position() const { return at_; }
  // Whether it has read exactly the symbols that were written.
  [[nodiscard]] bool finished() const { return current_ == kStateMin && next_ == kStateMin; }

 private:
  template <typename Word>
  static Word Load(const std::byte* at) {
    Word word = 0;
    std::memcpy(&word, at, sizeof word);
    return word;
  }

  const std::byte* at_;
  std::uint32_t current_;
  std::uint32_t next_;
};

}  // namespace headwater::entropy
