#include "global/stripe/soundness.h"

#include <algorithm>
#include <cmath>

#include "base/limits.h"

namespace headwater {
namespace {

// The gain may rise while a delta is on its way, and a codec overshoots a little.
constexpr double kLimit = kLargestWeight / 2;
// At this pace no run lasts long enough to go from kLimit to the real one.
constexpr double kHarmless = 1;
// What a weight that is past kLimit may still grow by. No run lasts long enough to overflow by it.
constexpr double kGrowthPastLimit = kLargestWeight / 1000;

}  // namespace

bool IsSound(const SealedDelta& delta, const GlobalModel& model, const proto::OuterRule& rule,
             const ClusterConfig& config) {
  if (!std::isfinite(delta.squares)) return false;
  const double momentum = config.outer_momentum.value_or(rule.momentum());
  const double gain = std::max(1.0, config.outer_rate.value_or(rule.rate()) / (1 - momentum));
  const double reach = gain * static_cast<double>(config.max_staleness + 2);
  const Layout& layout = *model.layout();
  if (reach * std::sqrt(delta.squares / static_cast<double>(layout.values())) <= kHarmless)
    return true;

  Floats values;
  for (std::uint32_t shard = 0; shard < layout.shards() && !layout.holds_buffers(shard); ++shard) {
    const Range range = layout.shard(shard);
    values.assign(range.count, 0);
    if (!AddIfValid(*delta.pieces[shard], 1, values)) return false;
    for (std::uint64_t at = 0; at < range.count; ++at) {
      // Where momentum alone would leave the weight.
      const double rest = model.weights()[range.first + at] +
                          gain * momentum * momentum * model.momentum()[range.first + at];
      // A weight may have begun beyond the limit, as a mask does.
      if (std::abs(rest + reach * values[at]) > std::max(kLimit, std::abs(rest) + kGrowthPastLimit))
        return false;
    }
  }
  return true;
}

}  // namespace headwater
