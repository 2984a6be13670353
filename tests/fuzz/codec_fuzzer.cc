// The body of any frame or stored step is refused, or decodes to finite values. And the dithered
// codec takes any values, within its room and the noise that it states.
#include <algorithm>
#include <cmath>
#include <cstring>

#include "base/check.h"
#include "base/layout.h"
#include "numeric/codec.h"

namespace headwater {
namespace {

bool IsFinite(float value) { return std::isfinite(value); }

void Decode(ByteView run, std::size_t count) {
  std::vector<float> values(count);
  [[maybe_unused]] const auto noise = NoiseOf(run, count, values);
  if (!Inspect(run, count).ok()) return;
  std::ranges::fill(values, 0.0F);
  AddDecoded(run, 1, values);
  HW_CHECK(std::ranges::all_of(values, IsFinite));
}

// The data are the values, and their first bytes also give the settings. The run is then damaged
// and decoded, since a fuzzer seldom finds a valid frame by itself.
void Dither(ByteView data, std::size_t count) {
  if (data.size() < 4) return;
  const auto byte = [&](std::size_t at) { return std::to_integer<std::uint64_t>(data[at]); };
  const Codec codec{.bits = static_cast<double>(byte(0) + 1) / 32, .dither = byte(1)};
  std::vector<float> values(count);
  std::memcpy(values.data(), data.data(), std::min(data.size(), count * sizeof(float)));
  const std::vector seams{byte(2), byte(2) + byte(3) + 1};
  std::vector<float> errors = values;
  Bytes run = EncodeTensors(codec, errors, {seams, 0});
  HW_CHECK(run.size() <= MaxEncodedBytes(codec, count));
  HW_CHECK(Inspect(run, count).ok() == std::ranges::all_of(values, IsFinite));
  std::vector<float> bounds(count);
  if (!NoiseOf(run, count, bounds).ok()) return;
  for (std::size_t at = 0; at < count; ++at) {
    HW_CHECK(std::abs(errors[at]) <= 1.00001 * bounds[at] + 1e-6 * std::abs(values[at]));
  }
  run[(256 * byte(2) + byte(3)) % run.size()] ^= data[1];
  Decode(run, count);
}

}  // namespace
}  // namespace headwater

extern "C" int LLVMFuzzerTestOneInput(const std::byte* data, std::size_t size) {
  using headwater::kBlockValues;
  for (const std::size_t count : {kBlockValues, 3 * kBlockValues}) {
    headwater::Decode({data, size}, count);
    headwater::Dither({data, size}, count);
  }
  return 0;
}
