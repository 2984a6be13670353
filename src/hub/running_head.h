// A hub's head at work: agreement, the region's decisions and stripe 0.
#pragma once

#include <memory>

#include "hub/machines/assignment.h"
#include "hub/machines/worker_links.h"
#include "hub/stripe_host.h"

namespace headwater {

// Requires gathered links. If the ledger grants the region to another head, its work is over, and
// so is the assignment's stint.
Result<std::unique_ptr<StripeHost>> StartHead(const Assignment& assignment, Belongings belongings,
                                              JournalContents journal,
                                              std::unique_ptr<WorkerLinks> links);

}  // namespace headwater
