// A spare that refuses its disk as another run's holds nothing of this run. A first start waits for
// every machine's word on that.
#pragma once

#include "cli/serving/signals.h"
#include "hub/hub_options.h"

namespace headwater {

// Gives that word until the run has begun, but only for a while. It touches no disk, and takes no
// stripe.
void AnswerRollCall(const HubOptions& options, const Signals& stop);

}  // namespace headwater
