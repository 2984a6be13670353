// The credentials in a run's folder.
#pragma once

#include "folder/cluster_folder.h"
#include "folder/credential_checks.h"

namespace headwater {

// The hubs' and the operator's. It makes the authority too, if the folder has no credential at all.
Status MakeMissingCredentials(const ClusterFolder& cluster);
// For those of `holders` that have none in the folder.
Status IssueMissing(const ClusterFolder& cluster, std::vector<Identity> holders);
// Draws a new start's id, and issues every holder that isn't revoked a credential with it.
Status StartOver(const ClusterFolder& cluster);

// For a run that goes on from a backup. It takes the authority, with the id of a new start, the
// revocations, and the credentials of sites and readers.
Status CheckMayTakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);
// What the folder knows to be revoked, and those lines of `more` that its authority has signed.
Result<std::string> RevocationsOf(const ClusterFolder& cluster, std::string_view more);
Status TakeCredentials(const ClusterFolder& cluster, const ClusterFolder& earlier);

}  // namespace headwater
