#include "stripe/delta_maker.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "base/parallel.h"
#include "global/update_rule.h"
#include "numeric/kernels.h"

namespace headwater {

DeltaMaker::DeltaMaker(const ClusterConfig& config, const GlobalModel& model, RegionalTier& region)
    : config_(config), model_(model), region_(region), predictor_(config, model) {}

std::optional<DeltaMaker::Sealed> DeltaMaker::Seal(std::uint64_t version, double bits) {
  const std::optional<std::uint64_t> base = region_.OpenBase();
  if (!base || TooStale(*base, version - 1, config_.max_staleness)) return std::nullopt;
  const Layout& layout = *model_.layout();
  Sealed sealed;
  sealed.pieces.resize(layout.shards());
  std::vector<double> squares(layout.shards());
  sealed.work = region_.Close([&](std::span<float> progress) {
    ParallelFor(ThreadsForPass(layout.values()), layout.shards(), [&](std::uint32_t shard) {
      const std::span<float> values = layout.shard(shard).Of(progress);
      if (!layout.holds_buffers(shard)) squares[shard] = SumOfSquares(values);
      sealed.pieces[shard] = MakeBlob(Encode(WanCodec(layout, shard, bits), values));
    });
  });
  const auto values = static_cast<double>(std::max<std::uint64_t>(layout.parameter_values(), 1));
  const double drift = std::sqrt(std::reduce(squares.begin(), squares.end()) / values);
  sealed.drift = std::isfinite(drift) ? drift : 0;
  predictor_.AddDelta(sealed.work.sequence, sealed.work.base, sealed.pieces);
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
    predictor_.Forget();
  }
  predictor_.Follow(adoption.step, adoption.rule, adoption.settled_sequence);
  region_.Adopt(model_.layout(), adoption.version, adoption.progress,
                std::bind_front(&Predictor::Revise, &predictor_));
  return adopted;
}

void DeltaMaker::Preview(const std::vector<ComingStep>& coming, std::uint64_t chosen_version,
                         const std::vector<ArrivedSlice>& slices) {
  predictor_.Expect(coming, chosen_version);
  for (const ArrivedSlice& slice : slices) predictor_.AddSlice(slice);
  region_.Revise(std::bind_front(&Predictor::Revise, &predictor_));
}

}  // namespace headwater
