// Slow damage, on any number of disks at once.
#pragma once

#include "sim/world.h"

namespace headwater::sim {

// Flips bits in the ledger and the payloads of every replica, but in no record's last good copy.
void RotEveryReplica(World& world);
// Changes a weight, and makes the checksums fit. Returns false if the ledger couldn't tell yet.
bool ForgeNewestCheckpoint(World& world, HostId host);
bool AnyRot(World& world);

}  // namespace headwater::sim
