// Hubs' states for the monitor's tests.
#pragma once

#include <string>

#include "config/config.h"
#include "monitor/hub_status.h"

namespace headwater {

inline ClusterConfig SampleConfig(RegionId regions) {
  ClusterConfig config{.run = "run"};
  for (RegionId id = 0; id < regions; ++id) {
    config.regions.push_back({.name = "r" + std::to_string(id), .budget_mbit_s = 7.7});
  }
  return config;
}

// A healthy hub that follows region 0.
inline HubStatus SampleStatus(RegionId self, std::uint64_t version = 40, int sites = 2) {
  HubStatus status{.self = self,
                   .recovered = true,
                   .voting = true,
                   .leader = 0,
                   .ledger_size = version + 2,
                   .chosen_version = version,
                   .leaders_version = version,
                   .applied = Version{version, {1, 2}},
                   .version_age_s = 1,
                   .link_mbit_s = 7,
                   .rebuilt_version = version,
                   .progress = {.tokens = version * 1000},
                   .mesh = {.budget_bytes_per_s = 7.7e6 / 8}};
  status.credentials = {.own = {.expires_at = WallNow() + kCredentialLifetime}};
  for (int site = 0; site < sites; ++site) {
    status.region.sites.push_back({"site-" + std::to_string(site), "training", "", 1U << 30U});
  }
  return status;
}

}  // namespace headwater
