#include "global/stripe/delta_maker.h"

#include <algorithm>
#include <functional>

#include "global/stripe/soundness.h"

namespace headwater {

DeltaMaker::DeltaMaker(const ClusterConfig& config, const GlobalModel& model,
                       RegionalStripe& region)
    : config_(config), model_(model), region_(region), predictor_(config, model) {}

std::optional<SealedDelta> DeltaMaker::Seal(const proto::Task::Seal& seal) {
  SealedDelta delta = region_.Seal({seal.delta().sequence(), CodecOf(seal, seal.dither())});
  if (!IsSound(delta, model_, rule_, config_)) return std::nullopt;
  predictor_.AddDelta(seal.delta().sequence(), seal.base(), delta.changes);
  delta.alignment = predictor_.alignment();
  return delta;
}

void DeltaMaker::Adopt(const proto::Task::Adopt& adopt,
                       const std::shared_ptr<const Layout>& whole_layout, const Digest& step,
                       const proto::OuterRule& rule, const std::optional<Sketched>& sketch) {
  rule_ = rule;
  passing_ = adopt.passing();
  if (adopt.anew()) region_.Reset(whole_layout);
  if (adopt.anew() || adopt.discard()) predictor_.Forget();
  // The default rule has no momentum only in single versions, whose gain says nothing of the next.
  if (rule.rate() > 0 && (rule.momentum() > 0 || !config_.whitens()))
    region_.SetGain(rule.rate() / (1 - rule.momentum()));
  predictor_.Follow(step, rule, adopt.settled_sequence(), sketch);
  if (adopt.discard()) {
    // The delta will be refused, so no part of it may reach a later one.
    region_.Edit(TilesOf(*model_.layout()),
                 [](const Tile& /*tile*/, std::span<float> progress,
                    std::span<float> /*regional*/) { std::ranges::fill(progress, 0.0F); });
  }
  Revise();
}

void DeltaMaker::Preview(const std::vector<ComingStep>& coming, std::uint64_t chosen_version,
                         const std::vector<ArrivedSlice>& slices) {
  predictor_.Expect(coming, chosen_version);
  for (const ArrivedSlice& slice : slices) predictor_.AddSlice(slice);
  Revise();
}

void DeltaMaker::Revise() {
  if (!passing_) predictor_.Revise(std::bind_front(&RegionalStripe::Edit, &region_));
}

}  // namespace headwater
