// The body of any frame or stored step is refused, or decodes to finite values.
#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "base/layout.h"
#include "numeric/codec.h"

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  using headwater::kBlockValues;
  for (const std::size_t count : {kBlockValues, 3 * kBlockValues}) {
    if (!headwater::Inspect({data, size}, count).ok()) continue;
    std::vector<float> values(count);
    headwater::AddDecoded({data, size}, 1, values);
    HW_CHECK(std::ranges::all_of(values, [](float value) { return std::isfinite(value); }));
  }
  return 0;
}
