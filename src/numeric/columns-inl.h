// Shared by the files that Highway compiles once for each target, hence the toggling guard.
#if defined(HEADWATER_COLUMNS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef HEADWATER_COLUMNS_INL_H_
#undef HEADWATER_COLUMNS_INL_H_
#else
#define HEADWATER_COLUMNS_INL_H_
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <bitset>
#include <cstdint>

#include "base/layout.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A block is 8 rows of 16 columns. Work that keeps to columns is the same at any vector width.
inline constexpr std::size_t kColumns = 16;
inline constexpr int kRows = kBlockValues / kColumns;

inline constexpr hn::CappedTag<float, kColumns> kFloat;
inline constexpr hn::RebindToSigned<decltype(kFloat)> kInt;
inline constexpr hn::Rebind<std::uint8_t, decltype(kFloat)> kByte;
using Ints = hn::Vec<decltype(kInt)>;
using Reals = hn::Vec<decltype(kFloat)>;
inline constexpr std::size_t kLanes = hn::MaxLanes(kFloat);

// Gathers the masks of a block's vectors.
class BlockFlags {
 public:
  HWY_INLINE void Mark(std::size_t at, hn::Mask<decltype(kInt)> mask) {
    std::uint64_t bits = 0;
    hn::StoreMaskBits(kInt, mask, reinterpret_cast<std::uint8_t*>(&bits));
    halves_[at / 64] |= bits << (at % 64);
  }

  HWY_INLINE void ForEach(const auto& visit) const {
    for (std::size_t half = 0; half < 2; ++half) {
      for (std::uint64_t left = halves_[half]; left != 0; left &= left - 1) {
        visit(half * 64 + std::countr_zero(left));
      }
    }
  }

  [[nodiscard]] HWY_INLINE std::bitset<kBlockValues> all() const {
    return std::bitset<kBlockValues>(halves_[1]) << 64 | std::bitset<kBlockValues>(halves_[0]);
  }

 private:
  std::array<std::uint64_t, 2> halves_{};
};

// Of one block. It is finite if the values are.
HWY_INLINE float MeanMagnitude(const float* block) {
  alignas(64) std::array<float, kColumns> sums;
  for (std::size_t column = 0; column < kColumns; column += kLanes) {
    Reals sum = hn::Zero(kFloat);
    HWY_UNROLL(8)
    for (int row = 0; row < kRows; ++row) {
      const Reals size = hn::Abs(hn::LoadU(kFloat, block + row * kColumns + column));
      sum = hn::Add(sum, hn::Mul(size, hn::Set(kFloat, 1.0F / kBlockValues)));
    }
    hn::Store(sum, kFloat, &sums[column]);
  }
  const auto four = [&](std::size_t at) {
    return (sums[at] + sums[at + 8]) + (sums[at + 4] + sums[at + 12]);
  };
  return (four(0) + four(2)) + (four(1) + four(3));
}

}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
