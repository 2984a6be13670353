// The backup that a run starts from. `headwater init` copies it into the run's folder, where each
// machine of a hub reads its stripe.
#pragma once

#include "backup/backup.h"
#include "folder/cluster_folder.h"
#include "hub/hub_options.h"

namespace headwater {

inline constexpr std::string_view kFirstBackupFolder = "first-backup";

// Copies the backup, and checks all of it. A failure leaves no copy.
Status KeepFirstBackup(const ClusterFolder& cluster, const ShelvedBackup& backup,
                       const std::optional<ClusterFolder>& earlier = {});

// Empty if the folder has no copy.
GivenWeights FindFirstBackup(const ClusterFolder& cluster);

}  // namespace headwater
