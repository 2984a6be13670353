// The checkpoints on a stopped hub's disks.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "ledger/ledger.h"
#include "store/store.h"

namespace headwater {

struct CheckpointPart {
  const StoppedDisk* disk = nullptr;
  PayloadId id;
};
using CheckpointParts = std::map<StripeId, CheckpointPart>;

// By version.
struct Checkpoints {
  std::map<std::uint64_t, CheckpointParts> whole;
  std::set<std::uint64_t> damaged;  // Some copy of a part is, or isn't the one in the ledger.
};

Digest CheckpointName(const Ledger& ledger, VersionNumber version);
// Whether it is a kept version's checkpoint, and the ledger gives that stripe's part another
// digest.
bool DiffersFromLedger(const Ledger& ledger, const DiskOwner& owner, VersionNumber version,
                       const SealedPayload& sealed);

// Of several disks of one stripe, it takes the first that has a sound part.
Checkpoints ListCheckpoints(const std::vector<const StoppedDisk*>& disks, const Ledger& ledger);

}  // namespace headwater
