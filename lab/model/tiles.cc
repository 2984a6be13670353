#include "model/tiles.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "model/tiles.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace headwater::lab::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kTileSide / 2>;
using WordTag = hn::RebindToUnsigned<FloatTag>;
constexpr std::size_t kLanes = hn::MaxLanes(FloatTag());
// The sums of this many rows, two vectors wide, stay in registers.
constexpr std::size_t kRows = kLanes == 16 ? 8 : 4;
constexpr std::size_t kToSecondLevel = 2;

// Element (row, inner) of the left matrix is left[row * kRowStride + inner * kInnerStride].
template <std::size_t kRowStride, std::size_t kInnerStride>
HWY_INLINE void AddBlock(const float* left, const float* right, float* out, const float* upcoming) {
  const FloatTag tag;
  hn::Vec<FloatTag> low[kRows];   // NOLINT(modernize-avoid-c-arrays)
  hn::Vec<FloatTag> high[kRows];  // NOLINT(modernize-avoid-c-arrays)
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kRows; ++row) {
    low[row] = hn::LoadU(tag, out + row * kTileSide);
    high[row] = hn::LoadU(tag, out + row * kTileSide + kLanes);
  }
  for (std::size_t inner = 0; inner < kTileSide; ++inner) {
    __builtin_prefetch(upcoming + inner * kRows, 0, kToSecondLevel);
    const auto right_low = hn::LoadU(tag, right + inner * kTileSide);
    const auto right_high = hn::LoadU(tag, right + inner * kTileSide + kLanes);
#pragma GCC unroll 8
    for (std::size_t row = 0; row < kRows; ++row) {
      const auto factor = hn::Set(tag, left[row * kRowStride + inner * kInnerStride]);
      low[row] = hn::MulAdd(factor, right_low, low[row]);
      high[row] = hn::MulAdd(factor, right_high, high[row]);
    }
  }
#pragma GCC unroll 8
  for (std::size_t row = 0; row < kRows; ++row) {
    hn::StoreU(low[row], tag, out + row * kTileSide);
    hn::StoreU(high[row], tag, out + row * kTileSide + kLanes);
  }
}

template <std::size_t kRowStride, std::size_t kInnerStride>
HWY_INLINE void AddBlocks(const float* left, const float* right, float* out,
                          const float* upcoming) {
  for (std::size_t row = 0; row < kTileSide; row += kRows) {
    for (std::size_t column = 0; column < kTileSide; column += 2 * kLanes) {
      AddBlock<kRowStride, kInnerStride>(left + row * kRowStride, right + column,
                                         out + row * kTileSide + column,
                                         upcoming + row * kTileSide);
    }
  }
}

void Product(const float* left, const float* right, float* out, const float* upcoming) {
  AddBlocks<kTileSide, 1>(left, right, out, upcoming);
}

void TransposedProduct(const float* left, const float* right, float* out, const float* upcoming) {
  AddBlocks<1, kTileSide>(left, right, out, upcoming);
}

void AdamWTile(const AdamWStep& step, std::uint32_t random_bits, const float* gradient,
               std::uint32_t* moments, float* weights) {
  const FloatTag tag;
  const WordTag words;
  const auto first_decay = hn::Set(tag, step.first_decay);
  const auto first_gain = hn::Set(tag, 1 - step.first_decay);
  const auto second_decay = hn::Set(tag, step.second_decay);
  const auto second_gain = hn::Set(tag, 1 - step.second_decay);
  const auto floor = hn::Set(tag, step.epsilon * step.epsilon);
  const auto rate = hn::Set(tag, step.rate);
  const auto keep = hn::Set(tag, step.keep);
  const auto upper_half = hn::Set(words, 0xFFFF0000U);
  const auto half_unit = hn::Set(words, 0x8000U);
  // One offset serves the whole tile: each weight still sees a fresh one at every step.
  const auto offset = hn::Set(words, random_bits & 0xFFFFU);

  for (std::size_t at = 0; at < kTileValues; at += kLanes) {
    __builtin_prefetch(moments + at + kTileValues, 1, kToSecondLevel);
    const auto packed = hn::LoadU(words, moments + at);
    const auto slope = hn::LoadU(tag, gradient + at);
    const auto first = hn::MulAdd(first_decay, hn::BitCast(tag, hn::And(packed, upper_half)),
                                  hn::Mul(first_gain, slope));
    const auto second = hn::MulAdd(second_decay, hn::BitCast(tag, hn::ShiftLeft<16>(packed)),
                                   hn::Mul(second_gain, hn::MulAdd(slope, slope, floor)));
    const auto direction = hn::Mul(first, hn::ApproximateReciprocalSqrt(second));
    const auto kept = hn::Mul(keep, hn::LoadU(tag, weights + at));
    hn::StoreU(hn::NegMulAdd(rate, direction, kept), tag, weights + at);

    const auto first_bits = hn::And(hn::Add(hn::BitCast(words, first), half_unit), upper_half);
    const auto second_bits = hn::ShiftRight<16>(hn::Add(hn::BitCast(words, second), offset));
    hn::StoreU(hn::Or(first_bits, second_bits), words, moments + at);
  }
}

}  // namespace headwater::lab::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater::lab {

HWY_EXPORT(Product);
HWY_EXPORT(TransposedProduct);
HWY_EXPORT(AdamWTile);

void AddProduct(const float* left, const float* right, float* out, const float* upcoming) {
  HWY_DYNAMIC_DISPATCH(Product)(left, right, out, upcoming);
}

void AddTransposedProduct(const float* left, const float* right, float* out,
                          const float* upcoming) {
  HWY_DYNAMIC_DISPATCH(TransposedProduct)(left, right, out, upcoming);
}

void ApplyAdamW(const AdamWStep& step, std::uint32_t random_bits, const float* gradient,
                std::uint32_t* moments, float* weights) {
  HWY_DYNAMIC_DISPATCH(AdamWTile)(step, random_bits, gradient, moments, weights);
}

}  // namespace headwater::lab
#endif
