#include "numeric/dead_zone.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "numeric/dead_zone.cc"
#include <hwy/foreach_target.h>  // Must come before highway.h.
#include <hwy/highway.h>

#include "numeric/largest-inl.h"

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

float LargestKernel(std::span<const float> values) { return LargestInBlocks(values); }

HWY_INLINE std::size_t CountAbove(const entropy::QuantizedBlock& block, std::uint32_t magnitude) {
  const hn::CappedTag<std::uint8_t, 64> d;
  const hn::RebindToSigned<decltype(d)> di;
  const auto floor = hn::Set(di, static_cast<std::int8_t>(magnitude));
  std::size_t count = 0;
  HWY_UNROLL(4)
  for (std::size_t at = 0; at < kBlockValues; at += hn::Lanes(d)) {
    count += hn::CountTrue(di, hn::Gt(hn::BitCast(di, hn::Load(d, &block.small[at])), floor));
  }
  return count;
}

void QuantizeKernel(const float* values, entropy::DeadZone quantizer,
                    entropy::QuantizedBlock& block) {
  const hn::CappedTag<float, 16> d;
  const hn::RebindToSigned<decltype(d)> di;
  const hn::Rebind<std::uint8_t, decltype(d)> bytes;
  const auto inverse = hn::Set(d, 1 / quantizer.step);
  const auto rounding = hn::Set(d, quantizer.rounding);
  HWY_UNROLL(8)
  for (std::size_t at = 0; at < kBlockValues; at += hn::Lanes(d)) {
    const auto scaled = hn::Mul(hn::Abs(hn::LoadU(d, values + at)), inverse);
    const auto magnitude = hn::ConvertTo(di, hn::Add(scaled, rounding));
    hn::Store(magnitude, di, &block.magnitudes[at]);
    hn::StoreU(hn::DemoteTo(bytes, hn::Min(magnitude, hn::Set(di, 127))), bytes, &block.small[at]);
  }
  std::uint32_t largest = 0;
  while (largest <= entropy::kDigitMax) {
    const std::size_t count = CountAbove(block, largest);
    if (count == 0) break;
    block.reaching[++largest] = static_cast<std::uint8_t>(count);
  }
  block.largest = largest;
}

void PackKernel(const entropy::QuantizedBlock& block, const entropy::Model& model,
                std::uint8_t* symbols) {
  const hn::CappedTag<std::uint8_t, 32> d;
  const auto escape = hn::Set(d, static_cast<std::uint8_t>(model.escape));
  for (std::size_t at = 0; at < model.symbols; at += hn::Lanes(d)) {
    auto packed = hn::Zero(d);
    int shift = 0;
    for (std::size_t from = at; from < kBlockValues; from += model.symbols) {
      const auto digits = hn::Min(hn::Load(d, &block.small[from]), escape);
      packed = hn::Or(packed, hn::ShiftLeftSame(digits, shift));
      shift += model.field_bits;
    }
    hn::StoreU(packed, d, symbols + at);
  }
}

}  // namespace
}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace headwater {

HWY_EXPORT(LargestKernel);
HWY_EXPORT(QuantizeKernel);
HWY_EXPORT(PackKernel);

float entropy::LargestMagnitude(std::span<const float> values) {
  return HWY_DYNAMIC_DISPATCH(LargestKernel)(values);
}

void entropy::Quantize(const float* values, DeadZone quantizer, QuantizedBlock& block) {
  HWY_DYNAMIC_DISPATCH(QuantizeKernel)(values, quantizer, block);
}

void entropy::PackSymbols(const QuantizedBlock& block, const Model& model, std::uint8_t* symbols) {
  HWY_DYNAMIC_DISPATCH(PackKernel)(block, model, symbols);
}

}  // namespace headwater
#endif
