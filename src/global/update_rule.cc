#include "global/update_rule.h"

#include <algorithm>
#include <cmath>

namespace headwater {
namespace {

// A delta sealed on the beat began before the two versions ahead of it were chosen.
constexpr double kUsualStaleness = 2;

constexpr double kMemorySteps = 40;
constexpr double kLongestVersion = 27;
constexpr double kGain = 2;
constexpr double kLead = 1.45;

double VersionsLate(const proto::DeltaHeader& delta, std::uint64_t version) {
  const auto now = static_cast<double>(version);
  const double staleness = now - 1 - static_cast<double>(delta.base());
  return std::max(
      {0.0, now - static_cast<double>(delta.aimed_version()), staleness - kUsualStaleness});
}

}  // namespace

std::vector<float> Shares(std::span<const proto::DeltaHeader> deltas, std::uint64_t version) {
  std::vector<double> weights;
  double weight_sum = 0;
  double rate_mean = 0;
  for (const proto::DeltaHeader& delta : deltas) {
    const double rate = static_cast<double>(std::max<std::uint64_t>(delta.tokens(), 1)) /
                        std::max(1e-6, static_cast<double>(delta.seconds()));
    weights.push_back(rate / (1 + VersionsLate(delta, version)));
    weight_sum += weights.back();
    rate_mean += rate / static_cast<double>(deltas.size());
  }
  std::vector<float> shares;
  shares.reserve(weights.size());
  for (const double weight : weights) {
    shares.push_back(static_cast<float>(weight / std::max(weight_sum, rate_mean)));
  }
  return shares;
}

float StepsIn(std::span<const proto::DeltaHeader> deltas, std::span<const float> shares) {
  float steps = 0;
  for (std::size_t index = 0; index < deltas.size(); ++index)
    steps += shares[index] * deltas[index].steps();
  return steps;
}

proto::OuterRule OuterRuleFor(const ClusterConfig& config, double steps) {
  // Momentum fades with the steps that pass, however they are divided into versions.
  const double momentum = std::exp(-std::clamp(steps, 1.0, kLongestVersion) / kMemorySteps);
  const double rate = kGain * (1 - momentum);
  proto::OuterRule rule;
  rule.set_rate(config.outer_rate.value_or(static_cast<float>(rate)));
  rule.set_momentum(config.outer_momentum.value_or(static_cast<float>(momentum)));
  // For constants that the user chose, regions look ahead only by what the next step is known to
  // hold.
  const bool chosen = config.outer_rate || config.outer_momentum;
  rule.set_look_ahead(chosen ? rule.rate() * rule.momentum() * rule.momentum()
                             : static_cast<float>(std::max(0.0, kLead - rate * (1 + momentum))));
  return rule;
}

}  // namespace headwater
