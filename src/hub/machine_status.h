// Adds to a hub's status what only its machine knows.
#pragma once

#include <string>

#include "monitor/hub_status.h"

namespace headwater {

// Says in `status` why the hub can't vote, if a disk or a link of one of its machines is the cause.
// `disk_failure` is this machine's own, or empty.
void NoteMachineTroubles(const std::string& disk_failure, HubStatus& status);

}  // namespace headwater
