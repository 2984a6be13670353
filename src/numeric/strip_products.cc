#include "numeric/strip_products.h"

#include <cstdint>

#include "numeric/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/strip_products.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
constexpr std::size_t kSide = Strips::kSide;
using Tag = hn::CappedTag<float, kSide / 2>;
constexpr std::size_t kLanes = hn::MaxLanes(Tag());
// The sums of this many rows, two vectors wide, stay in registers.
constexpr std::size_t kRows = kLanes == 16 ? 8 : 4;

HWY_INLINE void MultiplyBlock(const float* left, const float* right, std::size_t depth, bool add,
                              float* out) {
  const Tag d;
  hn::Vec<Tag> low[kRows];   // NOLINT(modernize-avoid-c-arrays)
  hn::Vec<Tag> high[kRows];  // NOLINT(modernize-avoid-c-arrays)
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kRows; ++row) {
    low[row] = add ? hn::LoadU(d, out + row * kSide) : hn::Zero(d);
    high[row] = add ? hn::LoadU(d, out + row * kSide + kLanes) : hn::Zero(d);
  }
  for (std::size_t at = 0; at < depth * kSide; at += kSide) {
    const auto right_low = hn::LoadU(d, right + at);
    const auto right_high = hn::LoadU(d, right + at + kLanes);
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRows; ++row) {
      const auto factor = hn::Set(d, left[at + row]);
      low[row] = hn::MulAdd(factor, right_low, low[row]);
      high[row] = hn::MulAdd(factor, right_high, high[row]);
    }
  }
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kRows; ++row) {
    hn::StoreU(low[row], d, out + row * kSide);
    hn::StoreU(high[row], d, out + row * kSide + kLanes);
  }
}

using Words = hn::RebindToSigned<Tag>;

// With Highway's own type, GCC copies every sum in each turn of a loop.
using Sums [[gnu::vector_size(sizeof(hn::Vec<Words>))]] = std::int32_t;

// Each lane of `sum` gains the two products of its halves.
template <bool kVnni>
HWY_INLINE void AddPairProducts(hn::Vec<Tag> left, hn::Vec<Tag> right, Sums& sum) {
  if constexpr (kVnni) {
    // Highway 1.0 has no operation for this.
    asm("vpdpwssd %2, %1, %0" : "+v"(sum) : "v"(left.raw), "v"(right.raw));
    return;
  }
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_SSSE3
  const hn::Repartition<std::int16_t, Tag> halves;
  auto zero = hn::Zero(Words());
  const auto products = hn::ReorderWidenMulAccumulate(Words(), hn::BitCast(halves, left),
                                                      hn::BitCast(halves, right), zero, zero);
#else
  const auto high = [](hn::Vec<Words> pair) HWY_ATTR { return hn::ShiftRight<16>(pair); };
  const auto low = [&](hn::Vec<Words> pair) HWY_ATTR { return high(hn::ShiftLeft<16>(pair)); };
  const auto a = hn::BitCast(Words(), left);
  const auto b = hn::BitCast(Words(), right);
  const auto products = hn::Add(hn::Mul(low(a), low(b)), hn::Mul(high(a), high(b)));
#endif
  sum += __builtin_bit_cast(Sums, products);
}

// The row after the pairs holds each column's step.
template <bool kVnni>
HWY_INLINE void MultiplyPairsBlock(const float* left, const float* right, std::size_t pairs,
                                   bool add, float* out) {
  const Tag d;
  Sums sums[2 * kRows];  // NOLINT(modernize-avoid-c-arrays)
#pragma GCC unroll 16
  for (Sums& sum : sums) sum = Sums{};
  for (const float* end = left + pairs * kSide; left < end; left += kSide, right += kSide) {
    const auto low = hn::LoadU(d, right);
    const auto high = hn::LoadU(d, right + kLanes);
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRows; ++row) {
      const auto factor = hn::Set(d, left[row]);
      AddPairProducts<kVnni>(factor, low, sums[2 * row]);
      AddPairProducts<kVnni>(factor, high, sums[2 * row + 1]);
    }
  }
#pragma GCC unroll 16
  for (std::size_t index = 0; index < 2 * kRows; ++index) {
    const std::size_t column = index % 2 * kLanes;
    float* to = out + index / 2 * kSide + column;
    const auto whole = __builtin_bit_cast(hn::Vec<Words>, sums[index]);
    const auto sum = hn::Mul(hn::ConvertTo(d, whole), hn::Set(d, left[index / 2]));
    const auto before = add ? hn::LoadU(d, to) : hn::Zero(d);
    hn::StoreU(hn::MulAdd(sum, hn::LoadU(d, right + column), before), d, to);
  }
}

void MultiplyKernel(const float* left, const StripInput& right, bool add, float* tile) {
  for (std::size_t row = 0; row < kSide; row += kRows) {
    for (std::size_t column = 0; column < kSide; column += 2 * kLanes) {
      float* out = tile + row * kSide + column;
      if (right.precision == Precision::kFloat32) {
        MultiplyBlock(left + row, right.values + column, right.rows, add, out);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
      } else if (__builtin_cpu_supports("avx512vnni")) {
        MultiplyPairsBlock<true>(left + row, right.values + column, right.rows / 2, add, out);
#endif
      } else {
        MultiplyPairsBlock<false>(left + row, right.values + column, right.rows / 2, add, out);
      }
    }
  }
}

void ScaleRowsKernel(const float* strip, std::span<const float> factors, float* out) {
  const Tag d;
  for (std::size_t row = 0; row < factors.size(); ++row) {
    Prefetch(strip + row * kSide + kPrefetchValues, kSide * sizeof(float));
    const auto factor = hn::Set(d, factors[row]);
#pragma GCC unroll 4
    for (std::size_t column = 0; column < kSide; column += kLanes) {
      const std::size_t at = row * kSide + column;
      hn::StoreU(hn::Mul(hn::LoadU(d, strip + at), factor), d, out + at);
    }
  }
}

void PairRowsKernel(float* strip, std::size_t rows) {
  // Each column is made this long, so no value overflows 16 bits, and no product of two columns 32.
  constexpr float kLength = 32'000;
  constexpr float kLeastSquares = 1e-34F;  // Smaller sums may have lost their terms to underflow.
  const Tag d;
  for (float* column = strip; column < strip + kSide; column += kLanes) {
    const auto load = [&](std::size_t row) HWY_ATTR { return hn::LoadU(d, column + row * kSide); };
    const auto two_squares = [&](std::size_t row) HWY_ATTR {
      return hn::MulAdd(load(row), load(row), hn::Mul(load(row + 1), load(row + 1)));
    };
    auto squares = hn::Zero(d);
    for (std::size_t row = 0; row < rows; row += 4) {
      squares = hn::Add(squares, hn::Add(two_squares(row), two_squares(row + 2)));
    }
    const auto step = hn::Div(hn::Sqrt(squares), hn::Set(d, kLength));
    const auto inverse = hn::IfThenElseZero(hn::Gt(squares, hn::Set(d, kLeastSquares)),
                                            hn::Div(hn::Set(d, 1), step));
    // Adding this rounds to an integer, and leaves it in the low bits.
    const auto anchor = hn::Set(d, 0x1.8p23F);
    const auto rounded = [&](std::size_t row) HWY_ATTR {
      return hn::BitCast(Words(), hn::MulAdd(load(row), inverse, anchor));
    };
    for (std::size_t row = 0; row < rows; row += 2) {
      const auto pair =
          hn::OrAnd(hn::ShiftLeft<16>(rounded(row + 1)), rounded(row), hn::Set(Words(), 0xFFFF));
      hn::StoreU(hn::BitCast(d, pair), d, column + row / 2 * kSide);
    }
    hn::StoreU(step, d, column + rows / 2 * kSide);
  }
}

// In blocks of 4 x 4.
void TransposeKernel(const float* tile, float* out) {
#if HWY_TARGET == HWY_SCALAR
  for (std::size_t at = 0; at < kSide * kSide; ++at)
    out[at % kSide * kSide + at / kSide] = tile[at];
#else
  const hn::FixedTag<float, 4> d;
  for (std::size_t row = 0; row < kSide; row += 4) {
    Prefetch(tile + (kSide + row) * kSide, 4 * kSide * sizeof(float));  // The next tile's.
    for (std::size_t column = 0; column < kSide; column += 4) {
      const auto in = [&](std::size_t offset)
                          HWY_ATTR { return hn::LoadU(d, tile + (row + offset) * kSide + column); };
      const auto low_even = hn::InterleaveLower(d, in(0), in(2));
      const auto low_odd = hn::InterleaveLower(d, in(1), in(3));
      const auto high_even = hn::InterleaveUpper(d, in(0), in(2));
      const auto high_odd = hn::InterleaveUpper(d, in(1), in(3));
      float* to = out + column * kSide + row;
      hn::StoreU(hn::InterleaveLower(d, low_even, low_odd), d, to);
      hn::StoreU(hn::InterleaveUpper(d, low_even, low_odd), d, to + kSide);
      hn::StoreU(hn::InterleaveLower(d, high_even, high_odd), d, to + 2 * kSide);
      hn::StoreU(hn::InterleaveUpper(d, high_even, high_odd), d, to + 3 * kSide);
    }
  }
#endif
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {

HWY_EXPORT(MultiplyKernel);
HWY_EXPORT(ScaleRowsKernel);
HWY_EXPORT(PairRowsKernel);
HWY_EXPORT(TransposeKernel);

Precision FastestPrecision() { return HWY_ARCH_X86 ? Precision::kFixed16 : Precision::kFloat32; }

void ScaleRows(const float* strip, std::span<const float> factors, float* out) {
  HWY_DYNAMIC_DISPATCH(ScaleRowsKernel)(strip, factors, out);
}

void PairRows(float* strip, std::size_t rows) { HWY_DYNAMIC_DISPATCH(PairRowsKernel)(strip, rows); }

void MultiplyStrips(const float* left, const StripInput& right, bool add, float* tile) {
  HWY_DYNAMIC_DISPATCH(MultiplyKernel)(left, right, add, tile);
}

void TransposeTile(const float* tile, float* out) {
  HWY_DYNAMIC_DISPATCH(TransposeKernel)(tile, out);
}

}  // namespace headwater
#endif
