// A machine that has lost a stripe may have the last copy of a kept version. So the stripe's new
// holder asks the region's other machines for those that it lacks, as well as the other regions.
// A new worker also copies the newest version from a machine that returns with a better claim.
#pragma once

#include <functional>
#include <stop_token>
#include <vector>

#include "global/stripe/stripe.h"
#include "hub/hub_options.h"
#include "hub/machines/peers.h"

namespace headwater {

// Each of these runs on a thread of its own until it is stopped, since it waits for disks.

// Only reads the machine's disk.
void Lend(const std::stop_token& stop, const HubOptions& options, Peers& peers);

struct Borrower {
  StripeId stripe = 0;
  std::function<std::vector<Stripe::Gap>()> gaps;
  std::function<std::optional<Stripe::Link>(std::uint64_t end)> link_before;
  // Returns whether it wants more.
  std::function<bool(const PayloadId& id, std::uint32_t shard, Blob bytes)> take;
};
void Borrow(const std::stop_token& stop, const Borrower& borrower, Peers& peers);

}  // namespace headwater
