// Plain bits, lowest first, and exponential Golomb numbers. Neither side checks bounds, and each
// touches the 8 bytes at its position.
#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>

namespace headwater::entropy {

inline constexpr int kGolombZerosMax = 21;

// With w = number + 2^order and n = floor(log2(w)): n - order zeros, a one, and w's n low bits.
constexpr int GolombBits(std::uint32_t number, int order) {
  return 2 * static_cast<int>(std::bit_width(number + (1U << order))) - 1 - order;
}

class BitWriter {
 public:
  BitWriter() = default;
  explicit BitWriter(std::byte* start) : at_(start) {}

  // At most 56 bits.
  void Put(std::uint64_t bits, unsigned count) {
    pending_ |= bits << pending_count_;
    pending_count_ += count;
    const std::uint64_t word = pending_;
    std::memcpy(at_, &word, sizeof word);
    at_ += pending_count_ / 8;
    pending_ >>= pending_count_ & ~7U;
    pending_count_ %= 8;
  }

  void PutGolomb(std::uint32_t number, int order) {
    const std::uint64_t shifted = number + (1U << order);
    const int zeros = static_cast<int>(std::bit_width(shifted)) - 1 - order;
    Put(((shifted - std::bit_floor(shifted)) * 2 + 1) << zeros, GolombBits(number, order));
  }

  // 0, 1, -1, 2 and so on, as the Golomb numbers 0, 1, 2, 3.
  void PutSigned(int number) { PutGolomb(number > 0 ? 2 * number - 1 : -2 * number, 0); }

  [[nodiscard]] std::byte* end() const { return at_ + (pending_count_ + 7) / 8; }

 private:
  std::byte* at_ = nullptr;
  std::uint64_t pending_ = 0;
  unsigned pending_count_ = 0;
};

class BitReader {
 public:
  BitReader() = default;
  explicit BitReader(const std::byte* start) : start_(start) {}

  // At least the next 57 bits.
  [[nodiscard]] std::uint64_t Peek() const {
    std::uint64_t bits = 0;
    std::memcpy(&bits, start_ + position_ / 8, sizeof bits);
    return bits >> (position_ % 8);
  }

  void Skip(std::size_t count) { position_ += count; }

  std::uint32_t Get(int count) {
    const auto bits = static_cast<std::uint32_t>(Peek() & ((1U << count) - 1));
    position_ += count;
    return bits;
  }

  std::uint32_t GetBit() {
    const std::size_t at = position_++;
    return (std::to_integer<std::uint32_t>(start_[at / 8]) >> (at % 8)) & 1;
  }

  // Reads at most 56 bits, whatever they are, for an order up to 13.
  std::uint64_t GetGolomb(int order) {
    const std::uint64_t bits = Peek();
    const int zeros = std::countr_zero(bits | (1U << kGolombZerosMax));
    const std::uint64_t top = std::uint64_t{1} << (zeros + order);
    position_ += 2 * zeros + 1 + order;
    return top + ((bits >> (zeros + 1)) & (top - 1)) - (1U << order);
  }

  int GetSigned() {
    const auto number = static_cast<int>(GetGolomb(0));
    return number % 2 == 1 ? (number + 1) / 2 : -number / 2;
  }

  [[nodiscard]] const std::byte* end() const { return start_ + (position_ + 7) / 8; }

 private:
  const std::byte* start_ = nullptr;
  std::size_t position_ = 0;
};

}  // namespace headwater::entropy
