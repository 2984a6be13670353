// Which changes to the cluster file a running hub takes.
#pragma once

#include <string>

#include "config/config.h"

namespace headwater {

struct ConfigChange {
  ClusterConfig config;
  std::string taken;    // In words. Empty if `config` is as before.
  std::string refused;  // What was not taken, and what to do about it.
};

// Takes budgets, other regions' machines, and regions that don't vote being appended or removed.
// From a file that describes another run, or changes who votes, it takes nothing.
ConfigChange ChangeConfig(const ClusterConfig& running, const ClusterConfig& wanted, RegionId self);

}  // namespace headwater
