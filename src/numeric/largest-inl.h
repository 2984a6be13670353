// Shared by the files that Highway compiles once for each target, hence the toggling guard.
#if defined(HEADWATER_LARGEST_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef HEADWATER_LARGEST_INL_H_
#undef HEADWATER_LARGEST_INL_H_
#else
#define HEADWATER_LARGEST_INL_H_
#endif

#include <hwy/highway.h>

#include <bit>
#include <cstdint>
#include <span>

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {

// Of whole blocks. Compares bit patterns, so that infinity and NaN come out on top.
HWY_INLINE float LargestInBlocks(std::span<const float> values) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::CappedTag<float, 16> d;
  const hn::RebindToSigned<decltype(d)> di;
  auto largest = hn::Zero(di);
  HWY_UNROLL(8)
  for (std::size_t at = 0; at < values.size(); at += hn::Lanes(d)) {
    largest = hn::Max(largest, hn::BitCast(di, hn::Abs(hn::LoadU(d, &values[at]))));
  }
  return std::bit_cast<float>(hn::GetLane(hn::MaxOfLanes(di, largest)));
}

}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
