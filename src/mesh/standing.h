// How good a hub's right to its region's sessions is, should the region have two hubs at once.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace headwater {

// All stripes of a hub have that of its head. Earlier members count for more.
struct Standing {
  bool able = false;  // It needs no recovery, or reaches enough replicas for one.
  bool fit = false;   // Its disks and its WAN work.
  bool has_sites = false;
  bool votes = false;
  // The head's claim, so that the order is otherwise that of machines which hear each other.
  std::uint64_t incarnation = 0;
  MachineId head = 0;

  // The higher wins. Zero stands for none, and is below all.
  [[nodiscard]] std::uint64_t rank() const;
  static Standing OfRank(std::uint64_t rank);
};

}  // namespace headwater
