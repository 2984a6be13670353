#include "numeric/held_digest.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <vector>

#include "base/digest.h"
#include "base/runs.h"
#include "numeric/codec.h"

namespace headwater {

Digest DigestOfHeld(const Share& held, std::span<const Range> runs, ByteView body) {
  Digester digester;
  if (runs.empty()) return digester.Finish();
  thread_local std::vector<float> values;
  values.clear();
  for (const Range& run : runs) {
    const std::size_t bytes = MaxEncodedBytes(kLossless, run.count);
    values.resize(values.size() + run.count);
    AddDecoded(body.first(bytes), 1, std::span(values).last(run.count));
    body = body.subspan(bytes);
  }
  for (float& value : values)
    value = std::abs(value) < std::numeric_limits<float>::min() ? 0 : value;
  std::uint64_t blocks_end = 0;
  std::uint64_t left_out = 0;  // The values before blocks_end that aren't in the chunk.
  const auto add = [&](const Range& range) {
    const Range blocks = BlocksOf(range);
    left_out += std::max(blocks.first, blocks_end) - blocks_end;
    blocks_end = blocks.end();
    const std::uint64_t first = std::min<std::uint64_t>(range.first - left_out, values.size());
    const std::uint64_t end = std::min<std::uint64_t>(range.end() - left_out, values.size());
    digester.Add(std::as_bytes(std::span(values).subspan(first, end - first)));
  };
  const std::uint64_t limit = (runs.back().first / kRunValues + 1) * kRunValues;
  held.ForEach(add, {runs.front().first, limit - runs.front().first});
  return digester.Finish();
}

}  // namespace headwater
