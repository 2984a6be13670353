// Shared by the files that Highway compiles once for each target, hence the toggling guard.
#if defined(HEADWATER_VECTORS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef HEADWATER_VECTORS_INL_H_
#undef HEADWATER_VECTORS_INL_H_
#else
#define HEADWATER_VECTORS_INL_H_
#endif

#include <hwy/highway.h>

#include <cstddef>

HWY_BEFORE_NAMESPACE();
namespace headwater::HWY_NAMESPACE {

// Calls body(tag, index) on whole vectors, then on each value that is left.
template <typename Body>
HWY_INLINE void ForEachVector(std::size_t count, const Body& body) {
  namespace hn = hwy::HWY_NAMESPACE;
  const hn::ScalableTag<float> wide;
  std::size_t at = 0;
  for (; at + hn::Lanes(wide) <= count; at += hn::Lanes(wide)) body(wide, at);
  for (; at < count; ++at) body(hn::CappedTag<float, 1>(), at);
}

}  // namespace headwater::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
