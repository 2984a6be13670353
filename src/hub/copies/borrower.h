// Gets a stripe that is at work what it lacks from the region's machines: one may keep a copy, and
// one that has lost the stripe may have the last copy anywhere.
#pragma once

#include <functional>
#include <stop_token>

#include "global/stripe/stripe.h"
#include "hub/machines/peers.h"

namespace headwater {

// Runs a call on the stripe's own thread. Returns false if that has stalled, and the call may then
// still run later.
using OnStripe = std::function<bool(std::function<void(Stripe&)>)>;

// Runs until it is stopped.
void Borrow(const std::stop_token& stop, StripeId stripe, const OnStripe& on_stripe, Peers& peers);

}  // namespace headwater
