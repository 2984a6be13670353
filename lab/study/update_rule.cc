#include "study/update_rule.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/parallel.h"
#include "global/update_rule.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"

namespace headwater::lab {
namespace {

constexpr std::uint64_t kShards = 256;
// Small models get fewer shards than in the product, so that they show the codec of large ones.
constexpr std::uint64_t kLeastShardValues = 64 * kBlockValues;

// Takes from `values` what the codec can carry.
std::vector<float> Quantize(double bits, std::vector<float>& values) {
  std::vector<float> decoded(values.size());
  AddDecoded(Encode(Codec{bits}, values), 1, decoded);
  return decoded;
}

}  // namespace

UpdateRule::UpdateRule(const RuleSettings& settings, const Floats& weights,
                       const std::vector<float>& shares, std::size_t threads)
    : settings_(settings),
      shares_(shares),
      threads_(threads),
      regional_(shares.size(), weights),
      acknowledged_(weights) {
  const std::uint64_t most =
      std::max(kLeastShardValues, weights.size() / kShards / kBlockValues * kBlockValues);
  for (std::uint64_t first = 0; first < weights.size(); first += most) {
    const Range run{first, std::min(most, weights.size() - first)};
    const double position = static_cast<double>(first) / static_cast<double>(weights.size());
    const auto fragments = static_cast<double>(settings.fragments);
    const double turn = (std::floor(position * fragments) + 1) / fragments;
    const double preview = settings.preview_steps + position * settings.version_steps;
    const Values zeros(run.count);
    shards_.push_back({.run = run,
                       .next_seal = settings.seal_lag_steps + turn * settings.version_steps,
                       .seen_after = std::min(preview, settings.delay_steps),
                       .weights = Values(run.Of(weights).begin(), run.Of(weights).end()),
                       .velocity = zeros,
                       .uncombined = zeros,
                       .unsealed = std::vector(shares.size(), zeros)});
  }
}

void UpdateRule::CloseRound(double now, const std::vector<Floats>& steps) {
  ParallelFor(threads_, shards_.size(), [&](std::size_t index) {
    Shard& shard = shards_[index];
    AdvanceTo(shard, std::nextafter(now, 0.0));
    for (std::size_t region = 0; region < shares_.size(); ++region) {
      AddScaled(shard.run.Of(steps[region]), 1, shard.run.Of(regional_[region]));
      AddScaled(shard.run.Of(steps[region]), 1, shard.unsealed[region]);
    }
    AdvanceTo(shard, now);
  });
}

double UpdateRule::acknowledged_at() const {
  return std::ranges::max_element(shards_, {}, &Shard::acknowledged_at)->acknowledged_at;
}

void UpdateRule::AdvanceTo(Shard& shard, double now) {
  while (shard.next_seal <= now) Seal(shard);
  while (!shard.unseen.empty() && shard.unseen.front().sealed_at + shard.seen_after <= now) {
    See(shard);
  }
  for (auto& waiting = shard.unacknowledged;
       !waiting.empty() && waiting.front().sealed_at + settings_.delay_steps <= now;
       waiting.pop_front()) {
    std::ranges::copy(waiting.front().values, shard.run.Of(acknowledged_).begin());
    shard.acknowledged_at = waiting.front().sealed_at + settings_.delay_steps;
  }
}

void UpdateRule::Seal(Shard& shard) const {
  Flight flight{.sealed_at = shard.next_seal};
  for (std::size_t region = 0; region < shares_.size(); ++region) {
    flight.deltas.push_back(Quantize(settings_.bits, shard.unsealed[region]));
    AddScaled(flight.deltas.back(), shares_[region], shard.uncombined);
  }
  flight.values = Quantize(settings_.bits, shard.uncombined);
  shard.unseen.push_back(std::move(flight));
  shard.next_seal += settings_.version_steps;
}

void UpdateRule::See(Shard& shard) {
  const Flight seen = std::move(shard.unseen.front());
  shard.unseen.pop_front();
  // The ledger is as far behind a cut as a version is behind its seal.
  const double earlier_steps = std::max(0.0, seen.sealed_at - settings_.delay_steps);
  const proto::OuterRule rule =
      OuterRuleFor(settings_.hub, shares_, settings_.version_steps, earlier_steps);
  shard.gain = rule.rate() / (1 - rule.momentum());
  OuterStep(seen.values, rule.rate(), rule.momentum(), shard.velocity, shard.weights);
  shard.unacknowledged.push_back({seen.sealed_at, {}, shard.weights});

  for (std::size_t region = 0; region < shares_.size(); ++region) {
    const std::span<float> regional = shard.run.Of(regional_[region]);
    std::ranges::copy(shard.weights, regional.begin());
    AddScaled(shard.velocity, settings_.look_ahead.value_or(rule.look_ahead()), regional);
    AddScaled(shard.unsealed[region], settings_.hub.own_share, regional);
    for (const Flight& flight : shard.unseen) {
      AddScaled(flight.deltas[region], settings_.hub.own_share, regional);
    }
  }
}

}  // namespace headwater::lab
