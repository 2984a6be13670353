#include "client/site/difference.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>

#include "base/dtypes.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

constexpr std::size_t kValuesAtOnce = 1024;

// It has no branches, so that the compiler makes vectors of it.
void AddMoves(std::span<const float> live, std::span<const float> kept, Leeway leeway,
              Difference& found) {
  const int may_shrink = leeway.may_shrink ? 1 : 0;
  int most = 0;
  int count = 0;
  for (std::size_t at = 0; at < live.size(); ++at) {
    const float size = std::abs(kept[at]);
    const int is_same = static_cast<int>(live[at] == kept[at]);
    const int are_nan =
        static_cast<int>(std::isnan(live[at])) & static_cast<int>(std::isnan(kept[at]));
    const int shrank = static_cast<int>(std::abs(live[at]) <= size);
    const float margin = leeway.margin * (size > kUsualWeight ? size : kUsualWeight);
    const bool is_near = std::abs(live[at] - kept[at]) < margin;
    const int moved = 1 - (is_same | are_nan | (may_shrink & shrank));
    const int move =
        is_near ? static_cast<int>(Move::kGrew) - shrank : static_cast<int>(Move::kFar);
    most = std::max(most, moved * move);
    count += moved;
  }
  found.most = std::max(found.most, static_cast<Move>(most));
  found.moved += static_cast<std::uint64_t>(count);
}

}  // namespace

Difference Compare(DType dtype, std::span<const std::byte> live, std::span<const std::byte> kept,
                   Leeway leeway) {
  const std::size_t width = FactsOf(dtype).bytes;
  Difference found;
  std::array<float, kValuesAtOnce> now{};
  std::array<float, kValuesAtOnce> before{};
  for (std::size_t first = 0; first < live.size(); first += kValuesAtOnce * width) {
    const std::size_t count = std::min(kValuesAtOnce, (live.size() - first) / width);
    if (std::memcmp(&live[first], &kept[first], count * width) == 0) continue;
    Widen(dtype, &live[first], std::span(now).first(count));
    Widen(dtype, &kept[first], std::span(before).first(count));
    AddMoves(std::span(now).first(count), before, leeway, found);
  }
  return found;
}

}  // namespace headwater
