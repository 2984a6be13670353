#include "numeric/buffer_values.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <numeric>

#include "base/dtypes.h"
#include "numeric/buffer_writes.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// It holds every int64 and every double.
using Exact = long double;
static_assert(std::numeric_limits<Exact>::digits >= 64);

// A larger float is a mask, or a minimum of nothing yet, and has no part in a mean.
constexpr float kLargestOrdinary = 1e9;
// A statistic that the loop has driven beyond this is spoiled.
constexpr float kLargestSound = 1e14;

struct StandIn {
  float term;
  Exact value;
};
// Runs store these.
constexpr Exact kInfinity = std::numeric_limits<Exact>::infinity();
constexpr Exact kLargestFloat = std::numeric_limits<float>::max();
constexpr Exact kLargestBFloat16 = 0x1.FEp127L;
constexpr Exact kLargestDouble = std::numeric_limits<double>::max();
constexpr float kAboveFloats = 0x1.000114p-100F;
constexpr float kBelowFloats = 0x1.000116p-100F;
constexpr std::array<StandIn, 10> kStandIns{
    {{0x1.000102p-100F, kInfinity},
     {0x1.000104p-100F, -kInfinity},
     {0x1.000106p-100F, std::numeric_limits<Exact>::quiet_NaN()},
     {0x1.000108p-100F, -0.0L},
     {0x1.00010Cp-100F, kLargestFloat},
     {0x1.00010Ep-100F, -kLargestFloat},
     {0x1.000110p-100F, kLargestBFloat16},
     {0x1.000112p-100F, -kLargestBFloat16},
     {kAboveFloats, kLargestDouble},
     {kBelowFloats, -kLargestDouble}}};

// Calls use(a value of the C++ type). The 8-bit floats go as bytes.
template <typename Use>
auto WithType(DType dtype, const Use& use) {
  switch (dtype) {
    case DType::kFloat32:
      return use(float{});
    case DType::kFloat64:
      return use(double{});
    case DType::kInt64:
    case DType::kExactInt64:
    case DType::kWideInt64:
      return use(std::int64_t{});
    case DType::kInt32:
      return use(std::int32_t{});
    case DType::kInt16:
      return use(std::int16_t{});
    case DType::kInt8:
      return use(std::int8_t{});
    default:
      return use(std::uint8_t{});
  }
}

bool IsHalf(DType dtype) { return dtype == DType::kBFloat16 || dtype == DType::kFloat16; }

Exact Load(DType dtype, const std::byte* from) {
  if (float wide = 0; IsHalf(dtype)) {
    Widen(dtype, from, {&wide, 1});
    return wide;
  }
  return WithType(dtype, [from](auto value) {
    std::memcpy(&value, from, sizeof value);
    return static_cast<Exact>(value);
  });
}

void Store(Exact value, DType dtype, std::byte* to) {
  if (const auto wide = static_cast<float>(value); IsHalf(dtype)) {
    Narrow({&wide, 1}, dtype, to);
    return;
  }
  WithType(dtype, [&]<typename T>(T stored) {
    if constexpr (std::is_integral_v<T>) {
      const Exact most = dtype == DType::kBool ? 1 : std::numeric_limits<T>::max();
      value = std::fmin(std::fmax(std::rint(value), Exact{std::numeric_limits<T>::min()}), most);
    }
    stored = static_cast<T>(value);
    std::memcpy(to, &stored, sizeof stored);
  });
}

Exact Sum(std::span<const float> terms) {
  return std::accumulate(terms.begin(), terms.end(), -Exact{0});  // Adding to it keeps a -0.
}

Exact Replaced(Exact value) {
  for (const StandIn& each : kStandIns) {
    const bool same = value == each.value && std::signbit(value) == std::signbit(each.value);
    if (same || (std::isnan(value) && std::isnan(each.value))) return each.term;
  }
  return value;
}

bool IsOrdinary(Exact value) { return std::abs(value) <= kLargestOrdinary; }

// A double beyond the floats has 62 bits that vary. Two floats carry 31 of them each, and are far
// from zero, from the stand-ins and from infinity. The term before them has the double's sign.
constexpr std::uint64_t kTopBit = std::uint64_t{1} << 62;  // Every such double has it.
constexpr std::uint32_t kLeastCarrier = 1U << 28;

float CarrierOf(std::uint64_t bits) {
  const auto low = static_cast<std::uint32_t>(bits);
  return std::bit_cast<float>((low << 31) | (kLeastCarrier + ((low << 1) >> 2)));
}

std::uint64_t BitsIn(float carrier) {
  const auto bits = std::bit_cast<std::uint32_t>(carrier);
  return (((bits - kLeastCarrier) << 2) >> 1) | (bits >> 31);
}

void Pack(double value, std::span<float> terms) {
  const auto bits = std::bit_cast<std::uint64_t>(value);
  terms[0] = value > 0 ? kAboveFloats : kBelowFloats;
  terms[1] = CarrierOf(bits >> 31);
  terms[2] = CarrierOf(bits);
}

// In a sum of floats, the later terms are far smaller than the first.
bool IsPacked(std::span<const float> terms) {
  return terms.size() == 3 && terms[1] != 0 &&
         (terms[0] == kAboveFloats || terms[0] == kBelowFloats || std::isinf(terms[0]));
}

void Split(Exact value, std::span<float> terms) {
  if (std::isfinite(value) && std::abs(value) > kLargestFloat) {
    return Pack(static_cast<double>(value), terms);
  }
  for (float& term : terms) {
    term = static_cast<float>(value);
    value -= term;
  }
}

Exact Join(std::span<const float> terms) {
  if (IsPacked(terms)) {
    const auto size = std::bit_cast<double>(kTopBit | BitsIn(terms[1]) << 31 | BitsIn(terms[2]));
    return terms[0] == kBelowFloats || terms[0] < 0 ? -size : size;
  }
  const Exact sum = Sum(terms);
  const auto* stand_in = std::ranges::find(kStandIns, sum, &StandIn::term);
  return stand_in == kStandIns.end() ? sum : stand_in->value;
}

}  // namespace

void ToTerms(DType dtype, const std::byte* values, std::span<float> terms) {
  const TypeFacts& type = FactsOf(dtype);
  for (std::size_t at = 0; at < terms.size(); at += type.terms, values += type.bytes) {
    const Exact value = Load(dtype, values);
    // A model holds the largest floats as they are. Only an update can't.
    const bool fits = value != 0 && std::abs(value) <= kLargestFloat;
    Split(fits ? value : Replaced(value), terms.subspan(at, type.terms));
  }
}

void FromTerms(std::span<const float> terms, DType dtype, std::byte* values) {
  const TypeFacts& type = FactsOf(dtype);
  for (std::size_t at = 0; at < terms.size(); at += type.terms, values += type.bytes) {
    Store(Join(terms.subspan(at, type.terms)), dtype, values);
  }
}

void RevealStandIns(DType dtype, std::span<float> terms) {
  const std::size_t count = FactsOf(dtype).terms;
  for (std::size_t at = 0; at < terms.size(); at += count) {
    const std::span<float> value = terms.subspan(at, count);
    const bool has_stand_in = std::ranges::count(kStandIns, Sum(value), &StandIn::term) != 0;
    if (!has_stand_in && !IsPacked(value)) continue;
    const Exact whole = Join(value);
    std::ranges::fill(value, -0.0F);
    if (count == 3 && std::isfinite(whole) && std::abs(whole) > kLargestFloat) {
      Pack(static_cast<double>(whole), value);
    }
    value[0] = std::abs(whole) > kLargestFloat ? (whole > 0 ? HUGE_VALF : -HUGE_VALF)
                                               : static_cast<float>(whole);
  }
}

bool StandsForExtreme(float term) {
  const bool may_stand_in = term >= kStandIns.front().term && term <= kStandIns.back().term;
  return std::isfinite(term) && !IsOrdinary(may_stand_in ? Join({&term, 1}) : term);
}

void ToSnapshot(DType dtype, const std::byte* values, const std::byte* taken,
                std::span<float> writes) {
  const TypeFacts& type = FactsOf(dtype);
  const bool is_narrow_float = IsAveraged(dtype);
  if (is_narrow_float) Widen(dtype, values, writes);
  for (std::size_t at = 0, byte = 0; at < writes.size(); at += type.terms, byte += type.bytes) {
    if (is_narrow_float && writes[at] != 0 && std::abs(writes[at]) <= kLargestOrdinary) continue;
    const std::span<float> terms = writes.subspan(at, type.terms);
    Exact value = Load(dtype, values + byte);
    const bool is_taken = std::memcmp(values + byte, taken + byte, type.bytes) == 0;
    if (is_taken || IsOrdinary(value)) value = Replaced(value);
    const bool is_float = is_narrow_float || dtype == DType::kFloat64;
    if (is_float && !is_taken && !(std::abs(value) <= kLargestSound)) {
      std::ranges::fill(terms, HUGE_VALF);
    } else {
      Split(value, terms);
      std::ranges::transform(terms, terms.begin(), WriteOf);
    }
  }
}

}  // namespace headwater
