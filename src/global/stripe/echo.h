// How boldly a region follows a step that has just arrived. journal/echo.md has the trials.
//
// The rule's pull is small, so that sites with momentum don't swing. While the regions' work is
// mostly noise, nothing swings, and a region does two things that make up for the delay. It moves
// further toward its prediction. And since an optimizer with momentum does much of one period's
// work again in the next, it expects the step to come again in part: that is the echo.
//
// Both change only the prediction, and no version.
#pragma once

#include <span>

#include "config/config.h"
#include "proto/manifest.pb.h"

namespace headwater {

// A region's part in some values of a step.
struct OwnPart {
  std::span<const float> work;
  float share = 0;
  double alignment = 0;  // The cosine between its last delta and M.
};

struct Following {
  float hold = 0;  // As in proto::OuterRule.
  float echo = 0;  // How much of the step is added to the prediction.
};

// `hold` is the rule's. A rule with none is a user's own, or ends a run or an outage, and has no
// echo.
Following FollowingOf(std::span<const float> step, const OwnPart& own, float hold);

// The share of its gap to a new prediction that a region keeps, unless it is bold. `bits` are the
// fewest of the step and of the region's own delta.
float HoldOf(const ClusterConfig& config, const proto::OuterRule& rule, double bits);

}  // namespace headwater
