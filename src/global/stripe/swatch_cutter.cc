#include "global/stripe/swatch_cutter.h"

#include <utility>

namespace headwater {

proto::Patches SwatchCutter::OfDelta(const Shards& changes) const {
  proto::Patches patches;
  const std::vector<TiledRun> shards = Tiled(*model_.layout(), changes);
  for (const Tile& tile : TilesOf(*model_.layout())) {
    const std::uint64_t first = first_ + tile.values.first;
    if (plan_.PlaceOf(plan_.FirstFrom(first)) >= first + tile.values.count) continue;
    const TileScratch values(tile.values.count);
    shards[tile.shard].AddDecoded(tile.index, 1, *values);
    plan_.Take(first, *values, patches);
  }
  return patches;
}

// Undoing the outer step on the patches is far cheaper than decoding the step again.
proto::Patches SwatchCutter::OfStep(const proto::OuterRule& rule) {
  if (!model_.version()) return {};
  const std::uint64_t version = model_.version().value().number;
  const bool follows = std::exchange(seen_version_, version) == version - 1 && rule.rate() > 0;
  proto::Patches step;
  const std::uint64_t end = first_ + model_.layout()->values();
  for (std::uint32_t patch = plan_.FirstFrom(first_); plan_.PlaceOf(patch) < end; ++patch) {
    const std::uint64_t first = plan_.PlaceOf(patch) - first_;
    std::array<float, kPatchValues> values{};
    auto& seen = seen_[patch];
    for (std::size_t at = 0; at < kPatchValues; ++at) {
      const Value now{model_.weights()[first + at], model_.momentum()[first + at]};
      const Value before = std::exchange(seen.at(at), now);
      // A rule without momentum leaves none of the step in M.
      values.at(at) =
          rule.momentum() > 0
              ? now.momentum - rule.momentum() * before.momentum
              : (now.weight - before.weight - rule.carry() * before.momentum) / rule.rate();
    }
    if (follows) AddPatch(patch, values, step);
  }
  return step;
}

}  // namespace headwater
