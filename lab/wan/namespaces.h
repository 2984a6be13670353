// The network namespaces: one for each region, and the switch, which this process moves into.
// A veth pair joins each region to the switch. Only this process's descriptors and the programs
// inside keep a namespace alive, so there is nothing to clean up.
#pragma once

#include <cstddef>
#include <string>
#include <vector>

#include "headwater/result.h"

namespace headwater::wan {

struct RegionNamespace {
  std::string address;
  std::vector<std::string> enter;  // The argv prefix that runs a program inside.
  int port = 0;                    // The index of its interface in the switch.
};

// The process must have one thread.
Result<std::vector<RegionNamespace>> MakeNamespaces(std::size_t regions, std::size_t mtu);

// An Error for errno, after `what` failed.
Error SystemError(const std::string& what);

}  // namespace headwater::wan
