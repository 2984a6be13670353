// What a job needs of a cluster, calculated. docs/benchmarks.md compares the answers with runs.
#pragma once

#include <cstdint>
#include <string_view>

#include "config/config.h"
#include "headwater/result.h"

namespace headwater {

// What a cluster file doesn't say.
struct Job {
  double values = 0;
  std::uint32_t sites = 12;  // In the largest region.
  std::uint32_t ranks = 1;   // Of each site. Each is taken to need every stripe.
  double step_s = 0.4;
  double round_trip_ms = 200;  // The longest between two regions.
  // Of each machine of a hub. Zero is no limit.
  double memory_gb = 256;
  double cores = 64;
  double lan_mbit_s = 0;
  // Each data center's link to the others of its region, which all its machines share.
  double data_center_mbit_s = 0;
  std::uint32_t data_centers = 0;  // That may hold a hub's machines. Zero is those of all sites.
};

struct Sizing {
  double bits = 0;
  double round_s = 0;
  // Of a round's updates, and of its model. Zero if the link is unknown.
  double upload_s = 0;
  double download_s = 0;
  double fold_s = 0;  // Zero if the cores are unknown.
  double period_s = 0;
  std::string_view period_set_by;
  double step_bytes = 0;
  double wan_bytes = 0;  // On the busiest link, each way, for a version.
  // Of each machine, with the cluster file's stripes.
  double memory_bytes = 0;
  double disk_bytes = 0;
  // Written for one stripe. On a slower disk checkpoints get rarer, but steps can't wait.
  double disk_bytes_per_s = 0;
  double step_bytes_per_s = 0;
  double lan_mbit_s = 0;  // From its sites.
  double cores = 0;
  // What the machines have too little of, if anything. A fold may use all cores.
  std::string_view short_of;
};

inline constexpr std::string_view kDataCenterLinks = "data centers' links";

struct StripesNeeded {
  std::uint32_t stripes = 0;  // Zero if no number that is allowed will do.
  std::string_view set_by;
};

// For a calm run at a constant learning rate.
Result<Sizing> SizeJob(const ClusterConfig& config, const Job& job);

// The fewest with which the job fits its machines, and they don't slow it. Requires that SizeJob
// passes.
StripesNeeded CountStripes(ClusterConfig config, const Job& job);

}  // namespace headwater
