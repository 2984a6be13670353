#include "numeric/strip_products.h"

#include <cstdint>

#include "base/check.h"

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

void MultiplyKernel(const float* left, const float* right, std::size_t depth, bool add,
                    float* tile) {
  for (std::size_t row = 0; row < kSide; row += kRows) {
    for (std::size_t column = 0; column < kSide; column += 2 * kLanes) {
      MultiplyBlock(left + row, right + column, depth, add, tile + row * kSide + column);
    }
  }
}

void PairRowsKernel(const float* strip, std::size_t rows, float* out) {
  const Tag d;
  const hn::RebindToUnsigned<Tag> words;
  const auto rounded = [&](const float* from) HWY_ATTR {
    return hn::Add(hn::BitCast(words, hn::LoadU(d, from)), hn::Set(words, 0x8000U));
  };
  for (std::size_t row = 0; row < rows; row += 2) {
    for (std::size_t column = 0; column < kSide; column += kLanes) {
      const float* even = strip + row * kSide + column;
      const auto pair = hn::Or(hn::ShiftRight<16>(rounded(even)),
                               hn::And(rounded(even + kSide), hn::Set(words, 0xFFFF0000U)));
      hn::StoreU(hn::BitCast(d, pair), d, out + row / 2 * kSide + column);
    }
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
#if HWY_ARCH_X86_64
#include <immintrin.h>
#endif

namespace headwater {
namespace {

HWY_EXPORT(MultiplyKernel);
HWY_EXPORT(PairRowsKernel);
HWY_EXPORT(TransposeKernel);

#if HWY_ARCH_X86_64
// Highway 1.0 has no target for these instructions.
__attribute__((target("avx512f,avx512bf16"))) void MultiplyPairs(const float* left,
                                                                 const float* right,
                                                                 std::size_t depth, bool add,
                                                                 float* tile) {
  constexpr std::size_t kSide = Strips::kSide;
  constexpr std::size_t kRows = 8;
  for (float* out = tile; out < tile + kSide * kSide; out += kRows * kSide, left += kRows) {
    __m512 sums[2 * kRows];  // NOLINT(modernize-avoid-c-arrays)
#pragma GCC unroll 16
    for (std::size_t half = 0; half < 2 * kRows; ++half) {
      sums[half] = add ? _mm512_loadu_ps(out + 16 * half) : _mm512_setzero_ps();
    }
    for (std::size_t at = 0; at < depth * kSide; at += kSide) {
      const auto low = reinterpret_cast<__m512bh>(_mm512_loadu_ps(right + at));
      const auto high = reinterpret_cast<__m512bh>(_mm512_loadu_ps(right + at + 16));
#pragma GCC unroll 8
      for (std::size_t row = 0; row < kRows; ++row) {
        const auto factor = reinterpret_cast<__m512bh>(_mm512_set1_ps(left[at + row]));
        sums[2 * row] = _mm512_dpbf16_ps(sums[2 * row], factor, low);
        sums[2 * row + 1] = _mm512_dpbf16_ps(sums[2 * row + 1], factor, high);
      }
    }
#pragma GCC unroll 16
    for (std::size_t half = 0; half < 2 * kRows; ++half) {
      _mm512_storeu_ps(out + 16 * half, sums[half]);
    }
  }
}
#endif

}  // namespace

Precision FastestPrecision() {
#if HWY_ARCH_X86_64
  // Intel's processors have the instruction too, but run it no faster than fp32.
  if (__builtin_cpu_supports("avx512bf16") && __builtin_cpu_is("amd")) return Precision::kBFloat16;
#endif
  return Precision::kFloat32;
}

void PairRows(const float* strip, std::size_t rows, float* out) {
  HWY_DYNAMIC_DISPATCH(PairRowsKernel)(strip, rows, out);
}

void MultiplyStrips(const float* left, const StripInput& right, bool add, float* tile) {
#if HWY_ARCH_X86_64
  if (right.precision == Precision::kBFloat16) {
    MultiplyPairs(left, right.values, right.rows / 2, add, tile);
    return;
  }
#endif
  HW_CHECK(right.precision == Precision::kFloat32);
  HWY_DYNAMIC_DISPATCH(MultiplyKernel)(left, right.values, right.rows, add, tile);
}

void TransposeTile(const float* tile, float* out) {
  HWY_DYNAMIC_DISPATCH(TransposeKernel)(tile, out);
}

}  // namespace headwater
#endif
