// Which changes to the cluster file a running hub takes.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "config/config.h"

namespace headwater {

struct ConfigChange {
  ClusterConfig config;
  std::string taken;    // In words. Empty if `config` is as before.
  std::string refused;  // What was not taken, and what to do about it.
};

// A key that a hub reads only when it starts.
struct StartKey {
  const char* name = "";
  std::uint32_t digest = 0;  // Of its value.
};

// Always in the same order.
std::vector<StartKey> StartKeys(const ClusterConfig& config);

// Zero if it has none.
std::uint32_t DigestOfCaps(const RegionConfig& region);

// Takes budgets, caps, other regions' machines, and regions that don't vote being appended or
// removed. From a file that describes another run, or changes who votes, it takes nothing. But
// if it adds regions, only a voter's removal waits.
ConfigChange ChangeConfig(const ClusterConfig& running, const ClusterConfig& wanted, RegionId self);

}  // namespace headwater
