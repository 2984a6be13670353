// Which changes of voters an operator may ask for.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace headwater {

// Why the region may not gain its vote, or lose it, among `config.voters()`.
Status CheckVoterChange(const ClusterConfig& config, RegionId region, bool votes);

// With commas. A region that the file lacks goes by its number.
std::string RegionNames(const ClusterConfig& config, const std::vector<RegionId>& regions);

}  // namespace headwater
