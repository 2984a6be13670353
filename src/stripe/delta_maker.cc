#include "stripe/delta_maker.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/parallel.h"
#include "numeric/kernels.h"

namespace headwater {

DeltaMaker::DeltaMaker(const ClusterConfig& config, const GlobalModel& model,
                       RegionalStripe& region)
    : model_(model), region_(region), predictor_(config, model) {}

DeltaMaker::Sealed DeltaMaker::Seal(const proto::Task::Seal& seal) {
  const Layout& layout = *model_.layout();
  Shards pieces(layout.shards());
  std::vector<double> squares(layout.shards());
  region_.Edit([&](std::span<float> progress, std::span<float> /*regional*/) {
    ParallelFor(ThreadsForPass(layout.values()), layout.shards(), [&](std::uint32_t shard) {
      const std::span<float> values = layout.shard(shard).Of(progress);
      if (!layout.holds_buffers(shard)) squares[shard] = SumOfSquares(values);
      pieces[shard] = MakeBlob(EncodeTensors(WanCodec(layout, shard, seal.bits()), values,
                                             layout.seams(), layout.shard(shard).first));
    });
  });
  predictor_.AddDelta(seal.delta().sequence(), seal.base(), pieces);
  return {std::move(pieces), std::reduce(squares.begin(), squares.end())};
}

void DeltaMaker::Adopt(const proto::Task::Adopt& adopt,
                       const std::shared_ptr<const Layout>& whole_layout, const Digest& step,
                       const proto::OuterRule& rule) {
  if (adopt.anew()) region_.Reset(whole_layout);
  if (adopt.anew() || adopt.discard()) predictor_.Forget();
  if (rule.rate() > 0) region_.SetGain(rule.rate() / (1 - rule.momentum()));
  predictor_.Follow(step, rule, adopt.settled_sequence());
  region_.Edit([&](std::span<float> progress, std::span<float> regional) {
    // The delta will be refused, so no part of it may reach a later one.
    if (adopt.discard()) std::ranges::fill(progress, 0.0F);
    predictor_.Revise(progress, regional);
  });
}

void DeltaMaker::Preview(const std::vector<ComingStep>& coming, std::uint64_t chosen_version,
                         const std::vector<ArrivedSlice>& slices) {
  predictor_.Expect(coming, chosen_version);
  for (const ArrivedSlice& slice : slices) predictor_.AddSlice(slice);
  region_.Edit(std::bind_front(&Predictor::Revise, &predictor_));
}

}  // namespace headwater
