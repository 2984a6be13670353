// The credentials in a run's folder.
#pragma once

#include "folder/cluster_folder.h"
#include "folder/credential_checks.h"

namespace headwater {

// Makes the authority too, if the folder has no credential at all.
Status MakeMissingCredentials(const ClusterFolder& cluster);

// For a run that goes on from a backup. It takes the authority, the revocations and all
// credentials.
Status CheckMayTakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);
// What the folder knows to be revoked, and those lines of `more` that its authority has signed.
Result<std::string> RevocationsOf(const ClusterFolder& cluster, std::string_view more);
Status TakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);

}  // namespace headwater
