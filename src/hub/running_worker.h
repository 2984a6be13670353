// A stripe other than 0 at work, on its head's orders.
#pragma once

#include <memory>

#include "hub/stripe_host.h"

namespace headwater {

// It ends the link when it is destroyed, or if it can't start.
Result<std::unique_ptr<StripeHost>> StartWorker(const Assignment& assignment, Belongings belongings,
                                                Peers::Offer head);

}  // namespace headwater
