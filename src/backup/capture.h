// Takes a backup from a running hub.
#pragma once

#include "admin/statement.h"
#include "backup/backup.h"
#include "client/reader/hub_channel.h"
#include "folder/cluster_folder.h"

namespace headwater {

// The digest of the ledger's first entry, which tells runs apart.
Result<Digest> AskHistory(HubChannel& hub);

// All of a backup's record that is known before its values are read. `books` has read the same
// run's ledger or nothing, and is brought up to the version.
Result<proto::Backup> DraftRecord(HubChannel& hub, const ClusterFolder& cluster,
                                  const HeldVersion& version, Statement& books);

// Writes the parts side by side, and then the record, of which it takes a draft.
Result<Backup> WriteBackup(const HeldVersion& version, proto::Backup record, Shelf& shelf,
                           const Path& folder);

}  // namespace headwater
