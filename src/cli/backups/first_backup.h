// The backup that a run starts from. `headwater init` copies it into the run's folder, where each
// machine of a hub reads its stripe.
#pragma once

#include "cli/backups/backup.h"
#include "cli/cluster_folder.h"
#include "hub/hub_options.h"

namespace headwater {

inline constexpr std::string_view kFirstBackupFolder = "first-backup";

// Copies the backup at `place`, or the newest one there, and checks all of it. Returns the cluster
// file's `text` with the backup's keys. A failure leaves no copy.
Result<std::string> KeepFirstBackup(const ClusterFolder& cluster, const std::string& place,
                                    std::string text);

// Empty if the folder has no copy.
GivenWeights FindFirstBackup(const ClusterFolder& cluster);

}  // namespace headwater
