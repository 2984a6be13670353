// The leader's part of the update rule: what each delta weighs, and the outer constants.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/config.h"
#include "proto/global.pb.h"

namespace headwater {

// What each delta is multiplied by in the step of `version`: its token rate, less if it is late.
std::vector<float> Shares(std::span<const proto::DeltaHeader> deltas, std::uint64_t version);

// The optimizer steps of a typical site that a version made of these deltas holds.
float StepsIn(std::span<const proto::DeltaHeader> deltas, std::span<const float> shares);

// For a version that mixes deltas by `shares` and holds `steps` optimizer steps of a typical site,
// after `earlier_steps` of them. journal/update-rule.md has the measurements behind it.
proto::OuterRule OuterRuleFor(const ClusterConfig& config, std::span<const float> shares,
                              double steps, double earlier_steps);

}  // namespace headwater
