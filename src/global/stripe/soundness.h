// Keeps every version finite, and within the limit on weights.
//
// A step is a mean of deltas. So it is enough that each region checks its own, as if the whole run
// followed that delta for as long as the region can't see the outcome. journal/finite-versions.md
// has the reasons, and the other designs.
#pragma once

#include "config/config.h"
#include "global/stripe/global_model.h"
#include "region/regional_tier.h"

namespace headwater {

// `rule` made the model's version. A delta of any usual size passes without a look at its values.
bool IsSound(const SealedDelta& delta, const GlobalModel& model, const proto::OuterRule& rule,
             const ClusterConfig& config);

}  // namespace headwater
