#include "study/update_rule.h"

#include <algorithm>

#include "model/parallel.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"

namespace headwater::lab {
namespace {

constexpr std::uint64_t kMostRunValues = 32'768;

// Moves from `values` to `decoded` what the codec can carry.
void Quantize(double bits, std::span<float> values, std::span<float> decoded) {
  AddDecoded(Encode(Codec{bits}, values), 1, decoded);
}

}  // namespace

UpdateRule::UpdateRule(const RuleSettings& settings, const Floats& weights,
                       const std::vector<float>& shares, std::size_t threads)
    : settings_(settings),
      threads_(threads),
      global_(weights),
      velocity_(weights.size()),
      uncombined_(weights.size()) {
  for (std::uint64_t first = 0; first < weights.size(); first += kMostRunValues) {
    runs_.push_back({first, std::min(kMostRunValues, weights.size() - first)});
  }
  for (const float share : shares) {
    regions_.push_back({share, weights, Floats(weights.size()), Floats(weights.size())});
  }
}

void UpdateRule::Fold(std::size_t region, Range run, std::span<float> step) {
  Region& hub = regions_[region];
  const std::span<float> velocity = run.Of(hub.velocity);
  Scale(settings_.round_momentum, velocity);
  AddScaled(step, 1 - settings_.round_momentum, velocity);
  Scale(settings_.round_rate, step);
  AddScaled(velocity, settings_.round_boost, step);
  AddScaled(step, 1, run.Of(hub.weights));
  AddScaled(step, 1, run.Of(hub.unsealed));
}

void UpdateRule::AdvanceTo(double now) {
  const double gap = settings_.version_steps / static_cast<double>(settings_.fragments);
  while (static_cast<double>(seals_ + 1) * gap <= now) {
    const Floats zeros(global_.size());
    Pending& pending = pending_.emplace_back(
        Pending{static_cast<double>(seals_ + 1) * gap + settings_.delay_steps,
                seals_ % settings_.fragments, zeros, std::vector(regions_.size(), zeros)});
    ForEachRunOf(pending.fragment, [&](Range run) { Seal(pending, run); });
    ++seals_;
  }
  while (!pending_.empty() && pending_.front().due <= now) {
    const Pending pending = std::move(pending_.front());
    pending_.pop_front();
    ForEachRunOf(pending.fragment, [&](Range run) { Adopt(pending, run); });
    acknowledged_at_ = pending.due;
  }
}

void UpdateRule::ForEachRun(const std::function<void(Range)>& work) const {
  ParallelFor(threads_, runs_.size(), [&](std::size_t index) { work(runs_[index]); });
}

void UpdateRule::ForEachRunOf(std::size_t fragment, const std::function<void(Range)>& work) const {
  ParallelFor(threads_, runs_.size(), [&](std::size_t index) {
    if (index % settings_.fragments == fragment) work(runs_[index]);
  });
}

void UpdateRule::Seal(Pending& pending, Range run) {
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    const std::span<float> delta = run.Of(pending.deltas[region]);
    Quantize(settings_.bits, run.Of(regions_[region].unsealed), delta);
    AddScaled(delta, regions_[region].share, run.Of(uncombined_));
  }
  Quantize(settings_.bits, run.Of(uncombined_), run.Of(pending.step));
}

void UpdateRule::Adopt(const Pending& pending, Range run) {
  const float rate = settings_.outer_rate;
  const float momentum = settings_.outer_momentum;
  OuterStep(run.Of(pending.step), rate, momentum, run.Of(velocity_), run.Of(global_));
  for (std::size_t region = 0; region < regions_.size(); ++region) {
    std::vector<float> weights(run.Of(global_).begin(), run.Of(global_).end());
    AddScaled(run.Of(velocity_), settings_.look_ahead * rate * momentum * momentum, weights);
    AddScaled(run.Of(regions_[region].unsealed), settings_.own_share, weights);
    for (const Pending& later : pending_) {
      AddScaled(run.Of(later.deltas[region]), settings_.own_share, weights);
    }
    Scale(1 - settings_.pull, run.Of(regions_[region].weights));
    AddScaled(weights, settings_.pull, run.Of(regions_[region].weights));
  }
}

}  // namespace headwater::lab
