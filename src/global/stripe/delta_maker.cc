#include "global/stripe/delta_maker.h"

#include <algorithm>
#include <functional>

#include "global/leader/update_rule.h"
#include "global/stripe/soundness.h"

namespace headwater {

DeltaMaker::DeltaMaker(const ClusterConfig& config, const GlobalModel& model,
                       RegionalStripe& region)
    : config_(config), model_(model), region_(region), predictor_(config, model) {}

std::optional<SealedDelta> DeltaMaker::Seal(const proto::Task::Seal& seal) {
  if (seal.has_gain()) region_.CloseDecay(seal.gain());
  SealedDelta delta = region_.Seal({seal.delta().sequence(), CodecOf(seal, seal.dither())});
  if (!IsSound(delta, model_, rule_, config_)) return std::nullopt;
  predictor_.AddDelta(seal.delta().sequence(), seal.base(), delta.changes, seal.bits());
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
  gain_ = ComingGain(config_, rule).value_or(gain_);
  TellGain();
  region_.Settle(adopt.settled_sequence(), adopt.kept());
  predictor_.Follow(step, rule, adopt.settled_sequence(), sketch);
  if (adopt.discard()) {
    // The delta will be refused, so no part of it may reach a later one.
    region_.CloseDecay(std::nullopt);
    region_.Edit(TilesOf(*model_.layout()),
                 [](const Tile& /*tile*/, std::span<float> progress,
                    std::span<float> /*regional*/) { std::ranges::fill(progress, 0.0F); });
  }
  Revise();
}

void DeltaMaker::SetOutlook(const proto::Outlook& outlook) {
  predictor_.SetOutlook(outlook);
  in_outage_ = outlook.outage();
  TellGain();
}

void DeltaMaker::TellGain() { region_.SetGain(in_outage_ ? 1 : static_cast<float>(gain_)); }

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
