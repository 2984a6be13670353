// What two hubs' cluster files must agree on.
#pragma once

#include <string>

#include "config/config.h"
#include "mesh/item.h"

namespace headwater {

// The part of a hello that comes from the cluster file.
wire::Hello HelloFor(const ClusterConfig& config);

// Names the key in which the peer's file conflicts with ours, or is empty. Hubs read a changed file
// one after another, so either list may have more regions at its end, if they don't vote.
//
// The other keys need not agree. Each is either a hub's own affair, or is read by the leader alone
// and reaches the others in its agendas and manifests.
std::string Conflict(const ClusterConfig& config, const wire::Hello& theirs);

}  // namespace headwater
