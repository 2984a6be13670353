#include "global/stripe/predictor.h"

#include <algorithm>
#include <cmath>

#include "global/leader/update_rule.h"
#include "global/stripe/echo.h"
#include "numeric/buffer_writes.h"
#include "numeric/cosine.h"
#include "numeric/kernels.h"
#include "work/lateness.h"

namespace headwater {

Predictor::Predictor(const ClusterConfig& config, const GlobalModel& model)
    : config_(config), model_(model) {}

void Predictor::AddDelta(std::uint64_t sequence, std::uint64_t base, const Shards& changes,
                         double bits) {
  delta_bits_ = bits;
  in_flight_.push_back({sequence, base, Tiled(*model_.layout(), changes)});
  alignment_ = MeasureAlignment();
}

void Predictor::Expect(const std::vector<ComingStep>& coming, std::uint64_t chosen_version) {
  const auto abandoned = std::erase_if(previews_, [&](const auto& entry) {
    const Digest& name = entry.second.step.name;
    return entry.first > chosen_version && std::ranges::count(coming, name, &ComingStep::name) == 0;
  });
  // No trace of such a step may stay in R, since it may have been abandoned for its values.
  if (abandoned > 0) Forget();
  // A hub that is far behind has no use for the newest steps.
  constexpr std::uint64_t kMostAhead = 3;
  for (const ComingStep& step : coming) {
    step_bits_ = step.bits;
    if (step.version <= version_ || step.version > version_ + kMostAhead) continue;
    Preview& preview = previews_[step.version];
    if (preview.step.name != step.name) preview = {step};
    preview.slices.resize(model_.layout()->shards());
  }
}

void Predictor::AddSlice(const ArrivedSlice& slice) {
  if (previews_.empty() || model_.layout()->holds_buffers(slice.shard)) return;
  for (auto& [version, preview] : previews_) {
    if (preview.step.name != slice.step) continue;
    preview.slices.at(slice.shard).emplace(slice.bytes, model_.layout()->shard(slice.shard).count);
  }
}

void Predictor::Follow(const Digest& step, const proto::OuterRule& rule,
                       std::uint64_t settled_sequence, const std::optional<Sketched>& sketch) {
  const std::uint64_t version = sketch ? sketch->version : model_.version().value().number;
  sketch_ = sketch ? sketch->values : nullptr;
  const auto preview = previews_.find(version);
  if (version <= version_ || (preview != previews_.end() && preview->second.step.name != step)) {
    Forget();
  }
  version_ = version;
  const Basis before = std::exchange(basis_, {step, version, settled_sequence});
  rule_ = rule;
  previews_.erase(previews_.begin(), previews_.upper_bound(version));
  std::erase_if(in_flight_,
                [&](const InFlight& delta) { return delta.sequence <= settled_sequence; });
  for (const InFlight& delta : in_flight_) {
    const bool stale = !outlook_.outage() && IsStale(delta.base, version, config_.max_staleness);
    if (!stale && delta.sequence > before.stale_sequence) break;
    basis_.stale_sequence = delta.sequence;
  }
}

std::vector<const Predictor::Preview*> Predictor::PreviewsOf(std::uint32_t shard) const {
  std::vector<const Preview*> previews;
  for (const auto& [version, preview] : previews_) {
    if (sketch_ || version != version_ + previews.size() + 1 || !preview.slices[shard]) break;
    // What is then left of the region's own work comes with the adoption.
    if (preview.step.rule.outage() > 0) break;
    previews.push_back(&preview);
  }
  return previews;
}

void Predictor::Revise(
    const std::function<void(std::span<const Tile>, const RegionalStripe::Change&)>& edit) {
  // The model has moved on, and Follow is yet to say how.
  if (!sketch_ && (!model_.version() || model_.version()->number != version_)) return;
  const Layout& layout = *model_.layout();
  const bool all = shown_.empty();
  shown_.resize(layout.shards());
  std::vector<Tile> changed;
  std::vector<float> holds(layout.shards());
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    Basis basis = basis_;
    const proto::OuterRule* rule = &rule_;
    for (const Preview* preview : PreviewsOf(shard)) {
      const ComingStep& step = preview->step;
      basis = {step.name, step.version, std::max(basis.settled_sequence, step.own_sequence),
               basis.stale_sequence};
      rule = &step.rule;
    }
    const Basis before = std::exchange(shown_[shard], basis);
    if (before == basis && !all) continue;
    if (!all) {
      const double versions =
          static_cast<double>(basis.version) - static_cast<double>(before.version);
      const float hold = HoldOf(config_, *rule, std::min(delta_bits_, step_bits_));
      holds[shard] = static_cast<float>(std::pow(hold, std::max(1.0, versions)));
    }
    std::ranges::copy(TilesOf(layout, shard), std::back_inserter(changed));
  }
  edit(changed, [&](const Tile& tile, std::span<float> progress, std::span<float> regional) {
    Predict(tile, holds[tile.shard], progress, regional);
  });
}

double Predictor::MeasureAlignment() const {
  constexpr std::uint32_t kSamples = 16;
  const Layout& layout = *model_.layout();
  Cosine cosine;
  for (std::uint32_t shard = 0; shard < layout.shards(); shard += 1 + layout.shards() / kSamples) {
    if (in_flight_.empty() || !model_.version() || layout.holds_buffers(shard)) break;
    const Tile tile = TilesOf(layout, shard).front();
    const TileScratch weights(tile.values.count);
    const TileScratch momentum(tile.values.count, TileScratch::kUnset);
    const TileScratch delta(tile.values.count);
    Foresee(tile, *weights, *momentum);
    in_flight_.back().pieces[shard].AddDecoded(tile.index, 1, *delta);
    cosine.Add(*delta, *momentum);
  }
  return cosine.value();
}

const proto::OuterRule& Predictor::Foresee(const Tile& tile, std::span<float> weights,
                                           std::span<float> momentum) const {
  if (sketch_) {
    Copy(tile.values.Of(*sketch_), weights);
    std::ranges::fill(momentum, 0.0F);
    return rule_;
  }
  const std::vector<const Preview*> previews = PreviewsOf(tile.shard);
  Copy(tile.values.Of(model_.weights()), weights);
  Copy(tile.values.Of(model_.momentum()), momentum);
  for (const Preview* preview : previews) {
    ApplySlice(preview->slices[tile.shard].value(), tile.index, preview->step.rule,
               /*buffers=*/false, momentum, weights);
  }
  return previews.empty() ? rule_ : previews.back()->step.rule;
}

void Predictor::AddOwnWork(const Tile& tile, std::span<const float> progress, float share,
                           std::span<float> sum) const {
  AddScaled(progress, share, sum);
  const Basis& basis = shown_[tile.shard];
  for (const InFlight& delta : in_flight_) {
    if (delta.sequence <= std::max(basis.settled_sequence, basis.stale_sequence)) continue;
    delta.pieces[tile.shard].AddDecoded(tile.index, share, sum);
  }
}

void Predictor::WriteOwnSnapshots(const Tile& tile, std::span<const float> progress,
                                  std::span<float> buffers) const {
  for (const InFlight& delta : in_flight_) {
    const TileScratch writes(tile.values.count);
    delta.pieces[tile.shard].AddDecoded(tile.index, 1, *writes);
    ApplyWrites(*writes, buffers);
  }
  ApplyWrites(progress, buffers);
}

float Predictor::AddEcho(const Tile& tile, std::span<float> sum) const {
  const std::vector<const Preview*> previews = PreviewsOf(tile.shard);
  if (previews.empty() || alignment_ <= 0) return 1;
  const Preview& newest = *previews.back();
  if (newest.step.rule.hold() == 0) return 1;
  const auto delta = std::ranges::find(in_flight_, newest.step.own_sequence, &InFlight::sequence);
  if (delta == in_flight_.end()) return 1;
  const TileScratch step(tile.values.count);
  const TileScratch own(tile.values.count);
  newest.slices[tile.shard].value().AddDecoded(tile.index, 1, *step);
  delta->pieces[tile.shard].AddDecoded(tile.index, 1, *own);
  const Following following =
      FollowingOf(*step, {*own, newest.step.own_share, alignment_}, newest.step.rule.hold());
  AddScaled(*step, following.echo, sum);
  return following.hold;
}

// The guess is G + look-ahead * M + the echo + beta * (A + the deltas in flight).
void Predictor::Predict(const Tile& tile, float hold, std::span<const float> progress,
                        std::span<float> regional) const {
  const TileScratch gap(regional);
  const TileScratch momentum(tile.values.count, TileScratch::kUnset);
  const proto::OuterRule& rule = Foresee(tile, regional, *momentum);
  if (model_.layout()->holds_buffers(tile.shard))
    return WriteOwnSnapshots(tile, progress, regional);
  AddScaled(*momentum, rule.look_ahead(), regional);
  hold = std::min(hold, AddEcho(tile, regional));
  const float discount = outlook_.has_discount() ? outlook_.discount() : 1;
  AddOwnWork(tile, progress, outlook_.outage() ? 1 : discount * config_.own_share, regional);
  if (hold == 0) return;
  Subtract(*gap, regional, *gap);
  AddScaled(*gap, hold, regional);
}

}  // namespace headwater
