// One process's metrics and readiness. docs/reference.md lists them.
#pragma once

#include <string>

#include "config/config.h"
#include "monitor/hub_status.h"
#include "monitor/trends.h"

namespace headwater {

// In Prometheus's text format. No series names a site, so their number doesn't grow with sites.
std::string MetricsText(const HubStatus& status, const Rates& rates, const ClusterConfig& config);

// Why the run couldn't count on this process now. Empty if it could.
std::string WhyNotReady(const HubStatus& status, const ClusterConfig& config);

}  // namespace headwater
