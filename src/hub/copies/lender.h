// Answers the loans that the region's other machines ask of this one. It only reads the disk.
#pragma once

#include <functional>
#include <stop_token>

#include "global/stripe/borrowing.h"
#include "hub/hub_options.h"
#include "hub/machines/peers.h"

namespace headwater {

// What a stripe that is at work tells the keeper of its copy.
struct CopyNews {
  CopyList list;
  std::vector<std::string> manifests;  // At the head, from the entry that was asked for.
};
// Empty unless this machine is at work on that stripe, and has all of it. For any thread.
using NewsSource = std::function<std::optional<CopyNews>(StripeId, LedgerIndex first_entry)>;

// Runs until it is stopped, with a thread for each loan.
void Lend(const std::stop_token& stop, const HubOptions& options, Peers& peers,
          const NewsSource& news);

}  // namespace headwater
