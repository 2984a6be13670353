#include "stripe/delta_maker.h"

#include <algorithm>
#include <cmath>

#include "global/update_rule.h"
#include "numeric/kernels.h"

namespace headwater {

DeltaMaker::DeltaMaker(const ClusterConfig& config, const GlobalModel& model, RegionalTier& region)
    : config_(config), model_(model), region_(region) {}

std::optional<DeltaMaker::Sealed> DeltaMaker::Seal(std::uint64_t version) {
  const std::optional<std::uint64_t> base = region_.OpenBase();
  if (!base || TooStale(*base, version - 1, config_.max_staleness)) return std::nullopt;
  const Layout& layout = *model_.layout();
  Sealed sealed;
  double squares = 0;
  sealed.work = region_.Close([&](std::span<float> progress) {
    for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
      const std::span<float> values = layout.shard(shard).Of(progress);
      if (!layout.holds_buffers(shard)) squares += SumOfSquares(values);
      sealed.pieces.push_back(MakeBlob(Encode(WanCodec(layout, shard, config_.wan_bits), values)));
    }
  });
  const double drift = std::sqrt(squares) / model_.norm();
  // Weights that start at zero have no size to compare with.
  sealed.drift = drift < 1 ? drift : 0;
  in_flight_.push_back({sealed.work, sealed.pieces});
  return sealed;
}

DeltaMaker::Adopted DeltaMaker::Adopt(const Adoption& adoption) {
  if (model_.version() != adoption.version) return {};
  const std::uint64_t version = adoption.version.number;
  Adopted adopted{.done = true};
  const std::optional<std::uint64_t> base = region_.OpenBase();
  if (base && *base < version && TooStale(*base, adoption.next_parent, config_.max_staleness)) {
    if (!adoption.granted) return {};
    // The delta will be refused, so no part of it may reach a later one.
    adopted.withdrawn =
        region_.Close([](std::span<float> progress) { std::ranges::fill(progress, 0.0F); });
  }

  std::erase_if(in_flight_, [&](const InFlight& delta) {
    return delta.work.sequence <= adoption.settled_sequence ||
           TooStale(delta.work.base, version, config_.max_staleness);
  });
  std::vector<Shards> in_flight;
  for (const InFlight& delta : in_flight_) in_flight.push_back(delta.pieces);
  region_.Adopt(model_.layout(), adoption.version, adoption.progress,
                [&](std::span<const float> progress, std::span<float> regional) {
                  model_.Predict(adoption.rule, config_.own_share, progress, in_flight, regional);
                });
  return adopted;
}

}  // namespace headwater
