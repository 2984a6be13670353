// A region's tables in the cluster file.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "headwater/result.h"

namespace headwater {

inline constexpr int kDefaultBasePort = 7400;

struct RegionShape {
  std::uint32_t stripes = 1;
  std::uint32_t spares = 0;
  double budget_mbit_s = 0;
  int base_port = 0;   // For a host that has no ports in use.
  bool added = false;  // To a run that has begun, so without a vote.
};

// `region` is NAME or NAME=HOST,... `ports` has the first free one of each host, before and after.
// Regions of one machine share the entry "".
Result<std::string> RegionText(const RegionShape& shape, const std::string& region,
                               std::map<std::string, int>& ports);

}  // namespace headwater
