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

}  // namespace headwater
