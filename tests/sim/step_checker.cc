#include "sim/step_checker.h"

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "ledger/parts.h"
#include "numeric/codec.h"

namespace headwater::sim {
namespace {

// Chance passes this less than once in a billion sums, however large each term's noise is.
constexpr double kDeviations = 6.5;
constexpr double kRounding = 1e-5;

const Disk::Payload* FindSound(World& world, StripeId stripe, const proto::PayloadRef& part) {
  for (HostId host = 0; host < world.hosts(); ++host) {
    const Disk::Payloads& payloads = world.machine(host).disk.stripes.at(stripe);
    const auto found = payloads.find(FromProto(part.name()));
    if (found == payloads.end()) continue;
    const Disk::Payload& payload = found->second;
    const auto is_sound = [](const Disk::Shard& shard) { return !shard.flipped && !shard.forged; };
    if (payload.sealed && payload.sealed->digest == FromProto(part.digest()) &&
        std::ranges::all_of(payload.shards, is_sound)) {
      return &payload;
    }
  }
  return nullptr;
}

}  // namespace

void StepChecker::Evidence::Add(std::span<const double> error, std::span<const float> work) {
  for (std::size_t first = 0; first < error.size(); first += kBlockValues) {
    double term = 0;
    for (std::size_t at = first; at < first + kBlockValues; ++at) {
      term += error[at] * work[at];
      slack += kRounding * work[at] * work[at];
    }
    sum += term;
    squares += term * term;
  }
}

bool StepChecker::Evidence::is_chance() const {
  return std::abs(sum) <= kDeviations * std::sqrt(squares) + slack;
}

std::vector<float> StepChecker::Read(const Layout& layout, const proto::PayloadRef& step) const {
  std::vector<float> values(layout.values());
  for (StripeId stripe = 0; stripe < world_.stripes(); ++stripe) {
    const Disk::Payload* payload = FindSound(world_, stripe, PartOf(step, stripe));
    if (payload == nullptr) return {};
    auto shard = static_cast<std::uint32_t>(layout.StripeShards(stripe, world_.stripes()).first);
    for (const Disk::Shard& stored : payload->shards) {
      AddDecoded(*stored.bytes, 1, layout.shard(shard++).Of(values));
    }
  }
  return values;
}

void StepChecker::Check(const Layout& layout, const proto::Manifest& manifest,
                        std::span<const double> exact, std::vector<Judged> deltas) {
  const bool has_step = manifest.has_payload() && !manifest.has_model() && !manifest.has_restore();
  const std::vector<float> step =
      has_step ? Read(layout, manifest.payload()) : std::vector<float>();
  std::vector<double> error(step.empty() ? 0 : layout.parameter_values());
  for (std::size_t at = 0; at < error.size(); ++at) error[at] = step[at] - exact[at];

  for (const auto& [region, work] : last_) {
    of_last_[region].Add(error, work);
    World::Require(of_last_[region].is_chance(), "versions hold a part of earlier deltas");
  }
  if (has_step) last_.clear();
  for (Judged& delta : deltas) {
    if (delta.share > 0) {
      Evidence alone;
      alone.Add(error, delta.work);
      of_own_[delta.region].Add(error, delta.work);
      World::Require(alone.is_chance() && of_own_[delta.region].is_chance(),
                     "a version doesn't hold its delta at its share");
    }
    last_[delta.region] = std::move(delta.work);
  }
}

}  // namespace headwater::sim
