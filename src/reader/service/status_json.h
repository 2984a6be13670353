// A hub's status as JSON. docs/commands.md lists the fields.
#pragma once

#include <string>

#include "base/config.h"
#include "hub/hub_view.h"

namespace headwater {

std::string StatusJson(const HubStatus& status, const ClusterConfig& config);

}  // namespace headwater
