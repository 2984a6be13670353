#include "numeric/block_codec.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <limits>
#include <vector>

#include "base/check.h"
#include "base/layout.h"
#include "numeric/prefetch.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/block_codec.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

#include "numeric/columns-inl.h"
#include "numeric/largest-inl.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

// The codes of a column make one word, first row lowest, and
// plane p holds byte p of each column's word. So no vector width needs a shuffle. At 5 bits the
// word has each code's low four, and a last plane their top bits.
constexpr std::size_t kStepBytes = 2;
// Decoded values are never denormal, so they don't depend on a thread's flush-to-zero mode.
constexpr float kStepMin = 0x1p-120F;

// Rounding at random works in these parts of a step.
constexpr int kFineBits = 16;
constexpr std::int32_t kFineMask = (1 << kFineBits) - 1;
// Its multiples fill the range of kFineMask evenly, as those of the golden ratio do.
constexpr std::int32_t kFineStride = 25033;
// A value goes to a level whose distance is this many bits smaller than the value, or than a step.
// So a step's rounding to bf16 adds no noise to equal values, nor that of floats to idle ones.
constexpr int kExactBits = 7;

// A block's levels, rounded down where none is zero.
struct Levels {
  alignas(64) std::array<std::int8_t, kBlockValues> of;
};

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
  static constexpr std::size_t kRowsInPlane = kBits == 3 || kBits == 8 ? 1 : 8 / kWordBits;
  static constexpr std::size_t kBytes = kStepBytes + kColumns * kBits;
  // A code stands for (code - kCenter) * step.
  static constexpr float kCenter = (kHasZero ? kTopCode + 1 : kTopCode) / 2.0F;
  // Two bits can't spare a level to be symmetric about zero. So the step has a sign, which turns
  // the long side, of two steps, toward the block's largest value.
  static constexpr bool kSignedStep = kHasZero && kBits == 2;
  static constexpr bool kMayRoundAtRandom = kHasZero && !kSignedStep;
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

  // The same, but each value rounds up with a chance that is its distance from the level below.
  // `places` count on from a random number for the block.
  static HWY_INLINE Ints QuantizeAtRandom(float* values, float step, float inverse, Ints places) {
    const auto value = hn::LoadU(kFloat, values);
    const auto exact = hn::Clamp(hn::Mul(value, hn::Set(kFloat, inverse)),
                                 hn::Set(kFloat, -kCenter), hn::Set(kFloat, kTopLevel));
    const Ints fine = hn::ConvertTo(kInt, hn::Mul(exact, hn::Set(kFloat, 1 << kFineBits)));
    const Ints mask = hn::Set(kInt, kFineMask);
    const Ints size = hn::Max(hn::Abs(fine), mask);
    const Ints near = hn::Min(hn::ShiftRight<kExactBits>(size), hn::ShiftRight<1>(mask));
    const Ints lift = hn::And(hn::Mul(places, hn::Set(kInt, kFineStride)), mask);
    const Ints level =
        hn::ShiftRight<kFineBits>(hn::Add(fine, hn::Clamp(lift, near, hn::Sub(mask, near))));
    const auto decoded = hn::Mul(hn::ConvertTo(kFloat, level), hn::Set(kFloat, step));
    hn::StoreU(hn::Sub(value, decoded), kFloat, values);
    return hn::Add(level, hn::Set(kInt, 1 << (kBits - 1)));
  }

  static HWY_INLINE void StorePlane(Ints word, std::uint8_t* at) {
    const hn::RebindToUnsigned<decltype(kInt)> as_unsigned;
    hn::StoreU(hn::TruncateTo(kByte, hn::BitCast(as_unsigned, word)), kByte, at);
  }

  // The bits of the block's `largest` value are its random number, so any device gives these codes.
  template <bool kAtRandom>
  static HWY_INLINE void EncodeBlock(float* values, float step, float largest,
                                     std::uint8_t* planes) {
    const float inverse = step == 0 ? 0 : 1 / step;
    const auto bits = std::bit_cast<std::int32_t>(largest);
    const Ints places = hn::Iota(kInt, (bits ^ (bits >> kFineBits)) & kFineMask);
    for (std::size_t column = 0; column < kColumns; column += hn::Lanes(kFloat)) {
      auto word = hn::Zero(kInt);
      auto tops = hn::Zero(kInt);
      HWY_UNROLL(8)
      for (int row = 0; row < kRows; ++row) {
        const auto at = static_cast<std::int32_t>(row * kColumns + column);
        const Ints codes = kAtRandom ? QuantizeAtRandom(values + at, step, inverse,
                                                        hn::Add(places, hn::Set(kInt, at)))
                                     : Quantize(values + at, step, inverse);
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

  // Where a row's levels are in Levels. Rows that share a plane lie apart, so that one shift of
  // all planes gives neighbours.
  static constexpr std::size_t PlaceOf(std::size_t row) {
    return (row % kRowsInPlane * (kRows / kRowsInPlane) + row / kRowsInPlane) * kColumns;
  }

  static constexpr std::array<std::uint8_t, kBlockValues> TopBits() {
    std::array<std::uint8_t, kBlockValues> bits{};
    for (int row = 0; row < kRows; ++row) std::fill_n(&bits[PlaceOf(row)], kColumns, 1 << row);
    return bits;
  }

  // Works on bytes, of which a vector holds four times as many as of values.
  static HWY_INLINE void Unpack(const std::uint8_t* planes, Levels& levels) {
    constexpr std::size_t kSweep = kBits == 3 ? kColumns : kBlockValues / kRowsInPlane;
    const hn::CappedTag<std::uint8_t, std::min<std::size_t>(kSweep, 64)> d;
    const hn::RebindToSigned<decltype(d)> di;
    alignas(64) static constexpr std::array<std::uint8_t, kBlockValues> kTopBits = TopBits();
#pragma GCC unroll 8
    for (std::size_t at = 0; at < kBlockValues; at += hn::Lanes(d)) {
      const int bit = kBits == 8 ? 0 : static_cast<int>(at / kSweep) * kWordBits;
      const std::uint8_t* from = planes + bit / 8 * kColumns + at % kSweep;
      auto codes = hn::LoadU(d, from);
      if (bit % 8 != 0) codes = hn::ShiftRightSame(codes, bit % 8);
      if (bit % 8 + kWordBits > 8) {
        codes = hn::Or(codes, hn::ShiftLeftSame(hn::LoadU(d, from + kColumns), 8 - bit % 8));
      }
      if constexpr (kBits != 8) codes = hn::And(codes, hn::Set(d, kWordMask));
      if constexpr (kBits == 5) {
        const auto tops = hn::LoadDup128(d, planes + kWordBits * kColumns + at % kColumns);
        const auto set = hn::TestBit(tops, hn::Load(d, &kTopBits[at]));
        codes = hn::Or(codes, hn::IfThenElseZero(set, hn::Set(d, 1 << kWordBits)));
      }
      hn::Store(hn::BitCast(di, hn::Sub(codes, hn::Set(d, 1 << (kBits - 1)))), di, &levels.of[at]);
    }
  }

  // Of the values from `index` on.
  static HWY_INLINE Reals LevelsAt(const Levels& levels, std::size_t index) {
    const hn::Rebind<std::int8_t, decltype(kFloat)> small;
    const auto whole = hn::LoadU(small, &levels.of[PlaceOf(index / kColumns) + index % kColumns]);
    const Reals level = hn::ConvertTo(kFloat, hn::PromoteTo(kInt, whole));
    return kHasZero ? level : hn::Add(level, hn::Set(kFloat, 0.5F));
  }

  static HWY_INLINE double SumOfSquares(const Levels& levels) {
    const hn::CappedTag<std::int16_t, 32> d;
    const hn::Rebind<std::int8_t, decltype(d)> small;
    auto sum = hn::Zero(kInt);
    auto rest = hn::Zero(kInt);
#pragma GCC unroll 8
    for (std::size_t at = 0; at < kBlockValues; at += hn::Lanes(d)) {
      auto level = hn::PromoteTo(d, hn::LoadU(small, &levels.of[at]));
      if constexpr (!kHasZero) level = hn::Add(hn::Add(level, level), hn::Set(d, 1));
      sum = hn::ReorderWidenMulAccumulate(kInt, level, level, sum, rest);
    }
    const int squares = hn::GetLane(hn::SumOfLanes(kInt, hn::RearrangeToOddPlusEven(sum, rest)));
    return kHasZero ? squares : squares / 4.0;
  }

  // Not a number if some value isn't finite.
  static HWY_INLINE float StepOfBlock(std::span<const float> block, float largest) {
    if (!(largest <= std::numeric_limits<float>::max()))
      return std::numeric_limits<float>::quiet_NaN();
    const float step = StepFor(largest);
    return kSignedStep && step != 0 && PeaksAt(block.data(), largest) ? -step : step;
  }

  // A step takes long to find, so those of several blocks are found side by side.
  template <bool kAtRandom>
  static void Encode(std::span<float> values, std::uint8_t* block) {
    Upcoming upcoming = Upcoming::Take();
    std::array<float, 16> steps{};
    std::array<float, 16> largest{};
    while (!values.empty()) {
      const std::size_t blocks = std::min(steps.size(), values.size() / kBlockValues);
      for (std::size_t index = 0; index < blocks; ++index) {
        const std::span<const float> own = values.subspan(index * kBlockValues, kBlockValues);
        largest[index] = LargestInBlocks(own);
        steps[index] = StepOfBlock(own, largest[index]);
      }
      for (std::size_t index = 0; index < blocks; ++index) {
        const float step = steps[index];
        StoreStep(step, block);
        upcoming.Fetch<kBlockValues>();
        if (HWY_LIKELY(!std::isnan(step))) {
          EncodeBlock<kAtRandom>(values.data(), step, largest[index], block + kStepBytes);
        } else {
          std::memset(block + kStepBytes, 0, kBytes - kStepBytes);
          std::fill_n(values.data(), kBlockValues, 0.0F);
        }
        values = values.subspan(kBlockValues);
        block += kBytes;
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
      Levels levels;
      Unpack(block + kStepBytes, levels);
      total += double{step} * step * SumOfSquares(levels);
    }
    return total;
  }

  struct Term {
    Levels levels;
    float on_level;
    float on_square;
    float on_magnitude;
  };

  // For one block.
  static HWY_INLINE void AddTerms(std::span<const Term> terms, float* values, float* squares,
                                  float* magnitudes) {
    constexpr std::size_t kVectors = 4;  // Their sums stay in registers while the terms pass.
#pragma GCC unroll 4
    for (std::size_t at = 0; at < kBlockValues; at += kVectors * kLanes) {
      std::array<Reals, kVectors> sums;
      std::array<Reals, kVectors> square_sums;
      std::array<Reals, kVectors> magnitude_sums;
#pragma GCC unroll 4
      for (std::size_t each = 0; each < kVectors; ++each) {
        sums[each] = hn::LoadU(kFloat, values + at + each * kLanes);
        square_sums[each] = hn::LoadU(kFloat, squares + at + each * kLanes);
        magnitude_sums[each] = hn::LoadU(kFloat, magnitudes + at + each * kLanes);
      }
      for (const Term& term : terms) {
#pragma GCC unroll 4
        for (std::size_t each = 0; each < kVectors; ++each) {
          const Reals level = LevelsAt(term.levels, at + each * kLanes);
          sums[each] = hn::MulAdd(hn::Set(kFloat, term.on_level), level, sums[each]);
          square_sums[each] =
              hn::MulAdd(hn::Set(kFloat, term.on_square), hn::Mul(level, level), square_sums[each]);
          magnitude_sums[each] =
              hn::MulAdd(hn::Set(kFloat, term.on_magnitude), hn::Abs(level), magnitude_sums[each]);
        }
      }
#pragma GCC unroll 4
      for (std::size_t each = 0; each < kVectors; ++each) {
        hn::StoreU(sums[each], kFloat, values + at + each * kLanes);
        hn::StoreU(square_sums[each], kFloat, squares + at + each * kLanes);
        hn::StoreU(magnitude_sums[each], kFloat, magnitudes + at + each * kLanes);
      }
    }
  }

  static void AddToSums(std::span<const WeightedBlocks> updates, std::span<float> values,
                        std::span<float> squares, std::span<float> magnitudes) {
    // The processor follows only a few streams by itself, and there may be dozens.
    constexpr std::size_t kPrefetchBytes = 8 * kBytes;
    thread_local std::vector<Term> room;
    room.resize(std::max(room.size(), updates.size()));
    const std::span<Term> terms = std::span(room).first(updates.size());
    for (std::size_t at = 0, offset = 0; at < values.size(); at += kBlockValues, offset += kBytes) {
      for (std::size_t index = 0; index < updates.size(); ++index) {
        const auto* block = reinterpret_cast<const std::uint8_t*>(updates[index].body) + offset;
        Prefetch(block + kPrefetchBytes, kBytes);
        Unpack(block + kStepBytes, terms[index].levels);
        const float step = LoadStep(block);
        terms[index].on_level = updates[index].weight * step;
        terms[index].on_square = terms[index].on_level * step;
        terms[index].on_magnitude = std::abs(terms[index].on_level);
      }
      AddTerms(terms, &values[at], &squares[at], &magnitudes[at]);
    }
  }

  static void Add(const std::uint8_t* block, float weight, std::span<float> sum) {
    Upcoming upcoming = Upcoming::Take();
    for (std::size_t at = 0; at < sum.size(); at += kBlockValues, block += kBytes) {
      const float step = LoadStep(block);
      float* to = &sum[at];
      Prefetch(to + kPrefetchValues, kBlockValues * sizeof(float));
      upcoming.Fetch<kBlockValues>();
      Levels levels;
      Unpack(block + kStepBytes, levels);
#pragma GCC unroll 16
      for (std::size_t index = 0; index < kBlockValues; index += kLanes) {
        const auto value = hn::Mul(LevelsAt(levels, index), hn::Set(kFloat, step));
        const auto term = hn::Mul(value, hn::Set(kFloat, weight));
        hn::StoreU(hn::Add(hn::LoadU(kFloat, to + index), term), kFloat, to + index);
      }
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

void EncodeKernel(int format, bool at_random, std::span<float> values, std::uint8_t* body) {
  WithWidth(format, [=]<typename Width>(Width /*blocks*/) {
    if constexpr (Width::kMayRoundAtRandom) {
      if (at_random) return Width::template Encode<true>(values, body);
    }
    HW_CHECK(!at_random);
    Width::template Encode<false>(values, body);
  });
}

std::optional<double> InspectKernel(int format, const std::uint8_t* body, std::size_t count) {
  return WithWidth(format, [=](auto blocks) { return decltype(blocks)::Inspect(body, count); });
}

void AddKernel(int format, const std::uint8_t* body, float weight, std::span<float> sum) {
  WithWidth(format, [=](auto blocks) { decltype(blocks)::Add(body, weight, sum); });
}

void AddToSumsKernel(int format, std::span<const WeightedBlocks> updates, std::span<float> values,
                     std::span<float> squares, std::span<float> magnitudes) {
  WithWidth(format, [=](auto blocks) {
    decltype(blocks)::AddToSums(updates, values, squares, magnitudes);
  });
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

void EncodeBlocks(int format, bool at_random, std::span<float> values, std::byte* body) {
  HWY_DYNAMIC_DISPATCH(EncodeKernel)
  (format, at_random, values, reinterpret_cast<std::uint8_t*>(body));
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
                     std::span<float> squares, std::span<float> magnitudes) {
  HWY_DYNAMIC_DISPATCH(AddToSumsKernel)(format, updates, values, squares, magnitudes);
}

}  // namespace headwater
#endif
