#include "numeric/block_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>

#include "base/check.h"
#include "base/layout.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/block_codec.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

#include "numeric/largest-inl.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// A block is 8 rows of 16 columns. The codes of a column make one word, first row lowest, and
// plane p holds byte p of each column's word. So no vector width needs a shuffle. At 5 bits the
// word has each code's low four, and a last plane their top bits.
constexpr std::size_t kColumns = 16;
constexpr int kRows = kBlockValues / kColumns;
constexpr std::size_t kStepBytes = 2;
// Decoded values are never denormal, so they don't depend on a thread's flush-to-zero mode.
constexpr float kStepMin = 0x1p-120F;

constexpr hn::CappedTag<float, kColumns> kFloat;
constexpr hn::RebindToSigned<decltype(kFloat)> kInt;
constexpr hn::Rebind<std::uint8_t, decltype(kFloat)> kByte;
using Ints = hn::Vec<decltype(kInt)>;
using Reals = hn::Vec<decltype(kFloat)>;

HWY_INLINE float LoadStep(const std::uint8_t* block) {
  std::uint16_t stored = 0;
  std::memcpy(&stored, block, kStepBytes);
  return std::bit_cast<float>(std::uint32_t{stored} << 16);
}

HWY_INLINE void StoreStep(float step, std::uint8_t* block) {
  const auto stored = static_cast<std::uint16_t>(std::bit_cast<std::uint32_t>(step) >> 16);
  std::memcpy(block, &stored, kStepBytes);
}

template <int kBits, bool kHasZero = kBits == 8>
struct Blocks {
  static constexpr int kTopCode = (1 << kBits) - 1;
  static constexpr int kWordBits = std::min(kBits, 4);
  static constexpr int kWordMask = (1 << kWordBits) - 1;
  static constexpr std::size_t kBytes = kStepBytes + kColumns * kBits;
  // A code stands for (code - kCenter) * step.
  static constexpr float kCenter = (kHasZero ? kTopCode + 1 : kTopCode) / 2.0F;
  // Two bits can't spare a level to be symmetric about zero. So the step has a sign, which turns
  // the long side, of two steps, toward the block's largest value.
  static constexpr bool kSignedStep = kHasZero && kBits == 2;
  static constexpr float kTopLevel = kSignedStep ? kCenter : kTopCode - kCenter;
  static constexpr float kStepMax = 0x1p127F / (1 << (kBits - 1));  // No level overflows.

  // Rounds up to bf16, so that the largest value is not clipped.
  static HWY_INLINE float StepFor(float largest) {
    const float step = std::min(largest / kTopLevel, kStepMax);
    if (step < kStepMin) return 0;
    return std::bit_cast<float>((std::bit_cast<std::uint32_t>(step) + 0xFFFFU) & 0xFFFF0000U);
  }

  static HWY_INLINE bool PeaksAt(const float* block, float value) {
    auto most = hn::LoadU(kFloat, block);
    for (std::size_t at = hn::Lanes(kFloat); at < kBlockValues; at += hn::Lanes(kFloat)) {
      most = hn::Max(most, hn::LoadU(kFloat, block + at));
    }
    return !hn::AllFalse(kFloat, hn::Eq(most, hn::Set(kFloat, value)));
  }

  // Returns the codes, and leaves the error in `values`.
  static HWY_INLINE Ints Quantize(float* values, float step, float inverse) {
    const auto center = hn::Set(kFloat, kCenter);
    const auto value = hn::LoadU(kFloat, values);
    auto code = hn::Add(hn::Mul(value, hn::Set(kFloat, inverse)), center);
    code = hn::Min(hn::Max(code, hn::Zero(kFloat)), hn::Set(kFloat, kTopCode));
    // Adding 2^23 rounds to nearest even, and leaves the integer in the low bits.
    const auto anchor = hn::Set(kFloat, 0x1p23F);
    const auto rounded = hn::Add(code, anchor);
    const auto level = hn::Sub(hn::Sub(rounded, anchor), center);
    hn::StoreU(hn::Sub(value, hn::Mul(level, hn::Set(kFloat, step))), kFloat, values);
    return hn::And(hn::BitCast(kInt, rounded), hn::Set(kInt, kTopCode));
  }

  static HWY_INLINE void StorePlane(Ints word, std::uint8_t* at) {
    const hn::RebindToUnsigned<decltype(kInt)> as_unsigned;
    hn::StoreU(hn::TruncateTo(kByte, hn::BitCast(as_unsigned, word)), kByte, at);
  }

  static HWY_INLINE void EncodeBlock(float* values, float step, std::uint8_t* planes) {
    const float inverse = step == 0 ? 0 : 1 / step;
    for (std::size_t column = 0; column < kColumns; column += hn::Lanes(kFloat)) {
      auto word = hn::Zero(kInt);
      auto tops = hn::Zero(kInt);
      HWY_UNROLL(8)
      for (int row = 0; row < kRows; ++row) {
        const Ints codes = Quantize(values + row * kColumns + column, step, inverse);
        if constexpr (kBits == 8) {
          StorePlane(codes, planes + row * kColumns + column);
        } else if constexpr (kBits == 5) {
          word = hn::Or(
              word, hn::ShiftLeftSame(hn::And(codes, hn::Set(kInt, kWordMask)), row * kWordBits));
          tops = hn::Or(tops, hn::ShiftLeftSame(hn::ShiftRight<kWordBits>(codes), row));
        } else {
          word = hn::Or(word, hn::ShiftLeftSame(codes, row * kBits));
        }
      }
      if constexpr (kBits == 5) StorePlane(tops, planes + kWordBits * kColumns + column);
      if constexpr (kBits != 8) {
        HWY_UNROLL(4)
        for (int plane = 0; plane < kWordBits; ++plane) {
          StorePlane(hn::ShiftRightSame(word, 8 * plane), planes + plane * kColumns + column);
        }
      }
    }
  }

  // Calls visit(row, levels) for the vector of each row that begins at `column`.
  template <typename Visit>
  static HWY_INLINE void ForEachLevelIn(const std::uint8_t* planes, std::size_t column,
                                        const Visit& visit) {
    const auto load = [&](int plane) HWY_ATTR {
      return hn::PromoteTo(kInt, hn::LoadU(kByte, planes + plane * kColumns + column));
    };
    auto word = hn::Zero(kInt);
    if constexpr (kBits != 8) {
      HWY_UNROLL(4)
      for (int plane = 0; plane < kWordBits; ++plane) {
        word = hn::Or(word, hn::ShiftLeftSame(load(plane), 8 * plane));
      }
    }
    const Ints tops = kBits == 5 ? hn::ShiftLeft<kRows>(load(kWordBits)) : hn::Zero(kInt);
    HWY_UNROLL(8)
    for (int row = 0; row < kRows; ++row) {
      Ints codes =
          kBits == 8 ? load(row)
                     : hn::And(hn::ShiftRightSame(word, row * kWordBits), hn::Set(kInt, kWordMask));
      if constexpr (kBits == 5) {
        const Ints top = hn::ShiftRightSame(tops, kRows + row - kWordBits);
        codes = hn::OrAnd(codes, top, hn::Set(kInt, 1 << kWordBits));
      }
      visit(row, hn::Sub(hn::ConvertTo(kFloat, codes), hn::Set(kFloat, kCenter)));
    }
  }

  // Calls visit(index, levels) for each vector of a block.
  template <typename Visit>
  static HWY_INLINE void ForEachLevel(const std::uint8_t* planes, const Visit& visit) {
    for (std::size_t column = 0; column < kColumns; column += hn::Lanes(kFloat)) {
      ForEachLevelIn(planes, column,
                     [&](int row, Reals level) HWY_ATTR { visit(row * kColumns + column, level); });
    }
  }

  static void Encode(std::span<float> values, std::uint8_t* block) {
    for (std::size_t at = 0; at < values.size(); at += kBlockValues, block += kBytes) {
      const float largest = LargestInBlocks(values.subspan(at, kBlockValues));
      if (HWY_LIKELY(largest <= std::numeric_limits<float>::max())) {
        float step = StepFor(largest);
        if (kSignedStep && step != 0 && PeaksAt(&values[at], largest)) step = -step;
        StoreStep(step, block);
        EncodeBlock(&values[at], step, block + kStepBytes);
      } else {
        StoreStep(std::numeric_limits<float>::quiet_NaN(), block);
        std::memset(block + kStepBytes, 0, kBytes - kStepBytes);
        std::fill_n(&values[at], kBlockValues, 0.0F);
      }
    }
  }

  static std::optional<double> Inspect(const std::uint8_t* block, std::size_t count) {
    double total = 0;
    for (std::size_t at = 0; at < count; at += kBlockValues, block += kBytes) {
      const float step = kSignedStep ? std::abs(LoadStep(block)) : LoadStep(block);
      const bool valid =
          std::bit_cast<std::uint32_t>(step) == 0 || (step >= kStepMin && step <= kStepMax);
      if (!valid) return std::nullopt;
      // These sums are small multiples of 1/4, so they are exact in any order.
      auto squares = hn::Zero(kFloat);
      ForEachLevel(block + kStepBytes, [&](std::size_t /*index*/, Reals level) HWY_ATTR {
        squares = hn::Add(squares, hn::Mul(level, level));
      });
      total += double{step} * step * hn::GetLane(hn::SumOfLanes(kFloat, squares));
    }
    return total;
  }

  static void AddToSums(std::span<const WeightedBlocks> updates, std::span<float> values,
                        std::span<float> squares) {
    // The processor follows only a few streams by itself, and there may be dozens.
    constexpr std::size_t kPrefetchBytes = 8 * kBytes;
    for (std::size_t at = 0, offset = 0; at < values.size(); at += kBlockValues, offset += kBytes) {
      for (std::size_t column = 0; column < kColumns; column += hn::Lanes(kFloat)) {
        std::array<Reals, kRows> sums;
        std::array<Reals, kRows> square_sums;
        HWY_UNROLL(8)
        for (int row = 0; row < kRows; ++row) {
          sums[row] = hn::LoadU(kFloat, &values[at + row * kColumns + column]);
          square_sums[row] = hn::LoadU(kFloat, &squares[at + row * kColumns + column]);
        }
        for (const WeightedBlocks& update : updates) {
          const auto* block = reinterpret_cast<const std::uint8_t*>(update.body) + offset;
          __builtin_prefetch(block + kPrefetchBytes);
          const float step = update.scale * LoadStep(block);
          const auto on_level = hn::Set(kFloat, update.weight * step);
          const auto on_square = hn::Set(kFloat, update.weight * step * step);
          ForEachLevelIn(block + kStepBytes, column, [&](int row, Reals level) HWY_ATTR {
            sums[row] = hn::MulAdd(on_level, level, sums[row]);
            square_sums[row] = hn::MulAdd(on_square, hn::Mul(level, level), square_sums[row]);
          });
        }
        HWY_UNROLL(8)
        for (int row = 0; row < kRows; ++row) {
          hn::StoreU(sums[row], kFloat, &values[at + row * kColumns + column]);
          hn::StoreU(square_sums[row], kFloat, &squares[at + row * kColumns + column]);
        }
      }
    }
  }

  static void Add(const std::uint8_t* block, float weight, std::span<float> sum) {
    for (std::size_t at = 0; at < sum.size(); at += kBlockValues, block += kBytes) {
      const float step = LoadStep(block);
      float* to = &sum[at];
      ForEachLevel(block + kStepBytes, [=](std::size_t index, Reals level) HWY_ATTR {
        const auto term = hn::Mul(hn::Mul(level, hn::Set(kFloat, step)), hn::Set(kFloat, weight));
        hn::StoreU(hn::Add(hn::LoadU(kFloat, to + index), term), kFloat, to + index);
      });
    }
  }
};

template <typename Use>
HWY_INLINE auto WithWidth(int format, const Use& use) {
  if (format == 2) return use(Blocks<2>());
  if (format == kTwoBitsWithZero) return use(Blocks<2, true>());
  if (format == kFiveBitsWithZero) return use(Blocks<5, true>());
  if (format == 3) return use(Blocks<3>());
  if (format == 4) return use(Blocks<4>());
  if (format == kFourBitsWithZero) return use(Blocks<4, true>());
  HW_CHECK(format == 8);
  return use(Blocks<8>());
}

std::size_t BlockBytesKernel(int format) {
  return WithWidth(format, [](auto blocks) { return decltype(blocks)::kBytes; });
}

void EncodeKernel(int format, std::span<float> values, std::uint8_t* body) {
  WithWidth(format, [=](auto blocks) { decltype(blocks)::Encode(values, body); });
}

std::optional<double> InspectKernel(int format, const std::uint8_t* body, std::size_t count) {
  return WithWidth(format, [=](auto blocks) { return decltype(blocks)::Inspect(body, count); });
}

void AddKernel(int format, const std::uint8_t* body, float weight, std::span<float> sum) {
  WithWidth(format, [=](auto blocks) { decltype(blocks)::Add(body, weight, sum); });
}

void AddToSumsKernel(int format, std::span<const WeightedBlocks> updates, std::span<float> values,
                     std::span<float> squares) {
  WithWidth(format, [=](auto blocks) { decltype(blocks)::AddToSums(updates, values, squares); });
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {

HWY_EXPORT(BlockBytesKernel);
HWY_EXPORT(EncodeKernel);
HWY_EXPORT(InspectKernel);
HWY_EXPORT(AddKernel);
HWY_EXPORT(AddToSumsKernel);

std::size_t BlockBodyBytes(int format, std::size_t count) {
  return count / kBlockValues * HWY_DYNAMIC_DISPATCH(BlockBytesKernel)(format);
}

void EncodeBlocks(int format, std::span<float> values, std::byte* body) {
  HWY_DYNAMIC_DISPATCH(EncodeKernel)(format, values, reinterpret_cast<std::uint8_t*>(body));
}

std::optional<double> InspectBlocks(int format, ByteView body, std::size_t count) {
  if (body.size() != BlockBodyBytes(format, count)) return std::nullopt;
  const auto* first = reinterpret_cast<const std::uint8_t*>(body.data());
  return HWY_DYNAMIC_DISPATCH(InspectKernel)(format, first, count);
}

void AddBlocks(int format, const std::byte* body, float weight, std::span<float> sum) {
  HWY_DYNAMIC_DISPATCH(AddKernel)(format, reinterpret_cast<const std::uint8_t*>(body), weight, sum);
}

void AddBlocksToSums(int format, std::span<const WeightedBlocks> updates, std::span<float> values,
                     std::span<float> squares) {
  HWY_DYNAMIC_DISPATCH(AddToSumsKernel)(format, updates, values, squares);
}

}  // namespace headwater
#endif
