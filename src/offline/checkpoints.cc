#include "offline/checkpoints.h"

#include "base/convert.h"
#include "global/leader/history.h"
#include "ledger/parts.h"

namespace headwater {

Digest CheckpointName(const Ledger& ledger, VersionNumber version) {
  return ledger.DigestAt(ledger.IndexOf(version));
}

bool DiffersFromLedger(const Ledger& ledger, const DiskOwner& owner, VersionNumber version,
                       const SealedPayload& sealed) {
  const auto kept = ledger.tip().kept->find(version);
  return kept != ledger.tip().kept->end() && IsStored(kept->second, owner.stripes) &&
         FromProto(PartOf(kept->second.payload(), owner.stripe).digest()) != sealed.digest;
}

Checkpoints ListCheckpoints(const std::vector<const StoppedDisk*>& disks, const Ledger& ledger) {
  Checkpoints found;
  for (const StoppedDisk* disk : disks) {
    for (const StoredPayload& stored : disk->payloads->List()) {
      const PayloadId& id = stored.id;
      if (id.kind != PayloadKind::kCheckpoint || ledger.version() < id.version ||
          id.name != CheckpointName(ledger, id.version)) {
        continue;
      }
      if (stored.sealed && !DiffersFromLedger(ledger, disk->owner, id.version, *stored.sealed)) {
        found.whole[id.version].try_emplace(disk->owner.stripe, CheckpointPart{disk, id});
      } else if (stored.sealed || stored.damaged) {
        found.damaged.insert(id.version);
      }
    }
  }
  std::erase_if(found.whole, [&](const auto& each) {
    return each.second.size() < disks.front()->owner.stripes;
  });
  return found;
}

}  // namespace headwater
