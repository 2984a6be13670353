#include "numeric/kernels.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#include "base/check.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/kernels.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

#include "numeric/vectors-inl.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using In = std::span<const float>;
using Out = std::span<float>;

void AddScaledKernel(In from, float weight, Out to) {
  ForEachVector(to.size(), [=](auto d, std::size_t at) HWY_ATTR {
    const auto term = hn::Mul(hn::Set(d, weight), hn::LoadU(d, &from[at]));
    hn::StoreU(hn::Add(hn::LoadU(d, &to[at]), term), d, &to[at]);
  });
}

void SubtractKernel(In left, In right, Out out) {
  ForEachVector(out.size(), [=](auto d, std::size_t at) HWY_ATTR {
    hn::StoreU(hn::Sub(hn::LoadU(d, &left[at]), hn::LoadU(d, &right[at])), d, &out[at]);
  });
}

void ScaleKernel(float factor, Out values) {
  ForEachVector(values.size(), [=](auto d, std::size_t at) HWY_ATTR {
    hn::StoreU(hn::Mul(hn::Set(d, factor), hn::LoadU(d, &values[at])), d, &values[at]);
  });
}

// Value i goes to running sum i mod kColumns, so the order of additions ignores the vector width.
double SumOfSquaresKernel(In values) {
  constexpr std::size_t kColumns = 32;
  constexpr std::size_t kTile = 8 * kColumns;
  const hn::CappedTag<double, kColumns> d;
  const hn::Rebind<float, decltype(d)> narrow;
  std::array<double, kColumns> sums{};
  std::size_t at = 0;
  for (; at + kTile <= values.size(); at += kTile) {
    for (std::size_t column = 0; column < kColumns; column += hn::Lanes(d)) {
      auto sum = hn::LoadU(d, &sums[column]);
      HWY_UNROLL(8)
      for (std::size_t row = 0; row < kTile; row += kColumns) {
        const auto value = hn::PromoteTo(d, hn::LoadU(narrow, &values[at + row + column]));
        sum = hn::Add(sum, hn::Mul(value, value));
      }
      hn::StoreU(sum, d, &sums[column]);
    }
  }
  for (; at < values.size(); ++at) sums[at % kColumns] += double{values[at]} * values[at];
  return std::accumulate(sums.begin(), sums.end(), 0.0);
}

template <typename D>
HWY_INLINE hn::Vec<D> AddDithered(D d, hn::Vec<D> weight, hn::Vec<D> move, float dither) {
  const hn::RebindToSigned<D> di;
  const auto sum = hn::Add(weight, move);
  const auto missed = hn::Sub(move, hn::Sub(sum, weight));
  // The next float toward `missed`: one more in magnitude if the signs agree, else one less.
  const auto signs = hn::BroadcastSignBit(hn::BitCast(di, hn::Xor(sum, missed)));
  const auto next = hn::BitCast(d, hn::Add(hn::BitCast(di, sum), hn::Or(signs, hn::Set(di, 1))));
  const auto threshold = hn::Mul(hn::Set(d, dither), hn::Abs(hn::Sub(next, sum)));
  return hn::IfThenElse(hn::Gt(hn::Abs(missed), threshold), next, sum);
}

void OuterStepKernel(In step, float rate, float momentum, Out velocity, Out weights, float dither) {
  ForEachVector(step.size(), [=](auto d, std::size_t at) HWY_ATTR {
    const auto mu = hn::Set(d, momentum);
    const auto u = hn::LoadU(d, &step[at]);
    auto m = hn::Add(hn::Mul(mu, hn::LoadU(d, &velocity[at])), u);
    // A frozen value's momentum would otherwise decay to a denormal, which is slow, and stay there.
    m = hn::IfThenZeroElse(hn::Lt(hn::Abs(m), hn::Set(d, std::numeric_limits<float>::min())), m);
    hn::StoreU(m, d, &velocity[at]);
    const auto move = hn::Mul(hn::Set(d, rate), hn::Add(u, hn::Mul(mu, m)));
    const auto weight = hn::LoadU(d, &weights[at]);
    hn::StoreU(dither == 0 ? hn::Add(weight, move) : AddDithered(d, weight, move, dither), d,
               &weights[at]);
  });
}

// The 16-bit conversions use integer arithmetic, as Highway's own round differently by target.

// bits / 2^kShift, to nearest even.
template <int kShift, typename D>
HWY_INLINE hn::Vec<D> ShiftRounding(D d, hn::Vec<D> bits) {
  const auto odd = hn::And(hn::ShiftRight<kShift>(bits), hn::Set(d, 1));
  return hn::ShiftRight<kShift>(hn::Add(hn::Add(bits, odd), hn::Set(d, (1 << (kShift - 1)) - 1)));
}

constexpr int kMagnitudeMask = 0x7FFFFFFF;
constexpr int kInfinityBits = 0x7F800000;
constexpr int kHalfRebias = (127 - 15) << 23;
constexpr int kHalfNormalMin = 0x0400;
constexpr int kHalfInfinity = 0x7C00;
// The last place of this float is worth one step of an fp16 denormal.
constexpr float kHalfDenormalAnchor = 0.5F;

template <DType kType>
void WidenKernel(const std::uint16_t* from, Out to) {
  ForEachVector(to.size(), [=](auto d, std::size_t at) HWY_ATTR {
    const hn::RebindToSigned<decltype(d)> di;
    const hn::Rebind<std::uint16_t, decltype(d)> half;
    const auto stored = hn::PromoteTo(di, hn::LoadU(half, from + at));
    auto value = hn::BitCast(d, hn::ShiftLeft<16>(stored));
    if constexpr (kType == DType::kFloat16) {
      const auto size = hn::And(stored, hn::Set(di, 0x7FFF));
      auto bits = hn::Add(hn::ShiftLeft<13>(size), hn::Set(di, kHalfRebias));
      bits = hn::IfThenElse(hn::Lt(size, hn::Set(di, kHalfInfinity)), bits,
                            hn::Or(bits, hn::Set(di, kInfinityBits)));
      const auto denormal = hn::Mul(hn::ConvertTo(d, size), hn::Set(d, 0x1p-24F));
      bits = hn::IfThenElse(hn::Lt(size, hn::Set(di, kHalfNormalMin)), hn::BitCast(di, denormal),
                            bits);
      value = hn::CopySignToAbs(hn::BitCast(d, bits), value);
    }
    hn::StoreU(value, d, &to[at]);
  });
}

template <DType kType>
void NarrowKernel(In from, std::uint16_t* to) {
  ForEachVector(from.size(), [=](auto d, std::size_t at) HWY_ATTR {
    const hn::RebindToSigned<decltype(d)> di;
    const hn::Rebind<std::uint16_t, decltype(d)> half;
    const auto bits = hn::BitCast(di, hn::LoadU(d, &from[at]));
    const auto raw_size = hn::And(bits, hn::Set(di, kMagnitudeMask));
    const auto size = hn::Min(raw_size, hn::Set(di, kInfinityBits));
    auto stored = ShiftRounding<16>(di, size);
    if constexpr (kType == DType::kFloat16) {
      const auto normal = ShiftRounding<13>(di, hn::Sub(size, hn::Set(di, kHalfRebias)));
      const auto anchor = hn::Set(d, kHalfDenormalAnchor);
      const auto denormal =
          hn::Sub(hn::BitCast(di, hn::Add(hn::BitCast(d, size), anchor)), hn::BitCast(di, anchor));
      stored = hn::IfThenElse(hn::Lt(normal, hn::Set(di, kHalfNormalMin)), denormal,
                              hn::Min(normal, hn::Set(di, kHalfInfinity)));
    }
    const auto nan = hn::Set(di, kType == DType::kFloat16 ? 0x7E00 : 0x7FC0);
    stored = hn::IfThenElse(hn::Gt(raw_size, size), nan, stored);
    const auto sign = hn::And(hn::ShiftRight<16>(bits), hn::Set(di, 0x8000));
    hn::StoreU(hn::DemoteTo(half, hn::Or(stored, sign)), half, to + at);
  });
}

void Widen16Kernel(DType dtype, const std::uint16_t* from, Out to) {
  if (dtype == DType::kFloat16) return WidenKernel<DType::kFloat16>(from, to);
  WidenKernel<DType::kBFloat16>(from, to);
}

void Narrow16Kernel(In from, DType dtype, std::uint16_t* to) {
  if (dtype == DType::kFloat16) return NarrowKernel<DType::kFloat16>(from, to);
  NarrowKernel<DType::kBFloat16>(from, to);
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {
namespace {

// Saturates, and turns NaN into 0.
std::int64_t NearestInteger(float value) {
  if (std::isnan(value)) return 0;
  if (value >= 0x1p63F) return std::numeric_limits<std::int64_t>::max();
  return std::llrint(std::max(value, -0x1p63F));
}

}  // namespace

HWY_EXPORT(AddScaledKernel);
HWY_EXPORT(SubtractKernel);
HWY_EXPORT(ScaleKernel);
HWY_EXPORT(SumOfSquaresKernel);
HWY_EXPORT(OuterStepKernel);
HWY_EXPORT(Widen16Kernel);
HWY_EXPORT(Narrow16Kernel);

void AddScaled(std::span<const float> from, float weight, std::span<float> to) {
  HW_CHECK(from.size() == to.size());
  HWY_DYNAMIC_DISPATCH(AddScaledKernel)(from, weight, to);
}

void Copy(std::span<const float> from, std::span<float> to) {
  HW_CHECK(from.size() == to.size());
  std::copy_n(from.data(), from.size(), to.data());
}

void Subtract(std::span<const float> left, std::span<const float> right, std::span<float> out) {
  HW_CHECK(left.size() == out.size() && right.size() == out.size());
  HWY_DYNAMIC_DISPATCH(SubtractKernel)(left, right, out);
}

void Scale(float factor, std::span<float> values) {
  HWY_DYNAMIC_DISPATCH(ScaleKernel)(factor, values);
}

double SumOfSquares(std::span<const float> values) {
  return HWY_DYNAMIC_DISPATCH(SumOfSquaresKernel)(values);
}

void OuterStep(std::span<const float> step, float rate, float momentum, std::span<float> velocity,
               std::span<float> weights, float dither) {
  HW_CHECK(step.size() == velocity.size() && step.size() == weights.size());
  HWY_DYNAMIC_DISPATCH(OuterStepKernel)(step, rate, momentum, velocity, weights, dither);
}

void Widen(DType dtype, const void* from, std::span<float> to) {
  if (dtype == DType::kFloat32) {
    std::copy_n(static_cast<const float*>(from), to.size(), to.begin());
  } else if (dtype == DType::kInt64) {
    std::ranges::transform(std::span(static_cast<const std::int64_t*>(from), to.size()), to.begin(),
                           [](std::int64_t value) { return static_cast<float>(value); });
  } else {
    HWY_DYNAMIC_DISPATCH(Widen16Kernel)(dtype, static_cast<const std::uint16_t*>(from), to);
  }
}

void Narrow(std::span<const float> from, DType dtype, void* to) {
  if (dtype == DType::kFloat32) {
    Copy(from, {static_cast<float*>(to), from.size()});
  } else if (dtype == DType::kInt64) {
    std::ranges::transform(from, static_cast<std::int64_t*>(to), NearestInteger);
  } else {
    HWY_DYNAMIC_DISPATCH(Narrow16Kernel)(from, dtype, static_cast<std::uint16_t*>(to));
  }
}

}  // namespace headwater
#endif
