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

Move MoveOf(float live, float kept, Leeway leeway) {
  const bool grew = !(std::abs(live) <= std::abs(kept));
  if (live == kept || (std::isnan(live) && std::isnan(kept)) || (leeway.may_shrink && !grew)) {
    return Move::kNone;
  }
  if (std::abs(live - kept) < leeway.margin * std::max(std::abs(kept), kUsualWeight)) {
    return grew ? Move::kGrew : Move::kShrank;
  }
  return Move::kFar;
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
    for (std::size_t at = 0; at < count; ++at) {
      const Move move = MoveOf(now[at], before[at], leeway);
      const double change = now[at] - before[at];
      found.most = std::max(found.most, move);
      found.moved += move == Move::kNone ? 0 : 1;
      found.squares += change * change;
    }
  }
  return found;
}

}  // namespace headwater
