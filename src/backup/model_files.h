// The configuration and tokenizer of `headwater init --from`, on their way through a backup.
#pragma once

#include "client/reader/hub_channel.h"
#include "folder/cluster_folder.h"
#include "proto/backup.pb.h"

namespace headwater {

// Those of a run's folder, as a proto::Backup with nothing else. Fails with kNotFound if the folder
// lacks `model-files`.
Result<std::string> PackModelFiles(const Path& dir);

// Adds those of the command's folder, or else of the hub's. If both lack them, the record says so.
Status AddModelFiles(const ClusterFolder& cluster, HubChannel& hub, proto::Backup& record);

// Gives a new run's folder the backup's, or else those of an earlier run with the same first
// weights.
Status KeepModelFiles(const ClusterFolder& cluster, const proto::Backup& record,
                      const std::optional<ClusterFolder>& earlier);

}  // namespace headwater
