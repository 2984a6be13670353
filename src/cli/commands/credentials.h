// The credentials in a run's folder.
#pragma once

#include "cli/cluster_folder.h"

namespace headwater {

// Makes the authority too, if the folder has no credential at all.
Status MakeMissingCredentials(const ClusterFolder& cluster);

// Removed regions are refused too, but for `except`.
void AdmitOnlyRegionsOf(const ClusterConfig& config, const TlsContext& tls,
                        std::string_view except = "");

// Whether anyone but its owner may read the file.
bool IsExposed(const Path& file);

// For a run that goes on from a backup. It takes the authority, the revocations and all
// credentials.
Status CheckMayTakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);
// What the folder knows to be revoked, and those lines of `more` that its authority has signed.
Result<std::string> RevocationsOf(const ClusterFolder& cluster, std::string_view more);
Status TakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);

}  // namespace headwater
