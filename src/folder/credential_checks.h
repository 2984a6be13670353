// What a hub and a command both check of credentials.
#pragma once

#include "folder/cluster_folder.h"

namespace headwater {

// Removed regions are refused too, but for `except`.
void AdmitOnlyRegionsOf(const ClusterConfig& config, const TlsContext& tls,
                        std::string_view except = "");

// Whether anyone but its owner may read the file.
bool IsExposed(const Path& file);

}  // namespace headwater
