// The credentials in a run's folder.
#pragma once

#include "cli/cluster_folder.h"

namespace headwater {

// Makes the authority too, if the folder has no credential at all.
Status MakeMissingCredentials(const ClusterFolder& cluster);

void RefuseRemovedRegions(const ClusterConfig& config, const TlsContext& tls,
                          std::string_view except = "");

// Whether anyone but its owner may read the file.
bool IsExposed(const Path& file);

// For a run that goes on from a backup. It takes the authority, the revocations and all
// credentials.
Status CheckMayTakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);
Status TakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);

}  // namespace headwater
