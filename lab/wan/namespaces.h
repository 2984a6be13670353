// The network namespaces. Each host has one, which veth pairs join to a switch's: the WAN's, which
// this process moves into, and its region's LAN's, if there is one. Only this process's descriptors
// and the programs inside keep a namespace alive, so there is nothing to clean up.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/ids.h"
#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater::wan {

struct Host {
  std::string address;             // On the WAN. Empty for a site.
  std::string lan_address;         // Empty without a LAN.
  std::vector<std::string> enter;  // The argv prefix that runs a program inside.
};

struct Port {
  int interface = 0;          // Its index in the switch's namespace.
  std::uint32_t address = 0;  // Of the host behind it.
  RegionId link = 0;          // Which of its Network's links it uses. Ports may share one.
};

struct Wiring {
  int switch_namespace = -1;
  std::size_t mtu = 0;
  std::vector<Port> ports;
};

struct RegionHosts {
  Host own;
  std::vector<Host> machines;
  std::vector<Host> sites;
  Wiring lan;
};

// Which link of its region's LAN a hub's machine is behind.
enum class HubPlace {
  kApart,     // Each has its own.
  kAtSites,   // Machine i shares that of site i, in turn if there are more machines than sites.
  kTogether,  // All share one.
};

struct Shape {
  std::size_t regions = 0;
  std::size_t mtu = 1500;
  std::size_t lan_mtu = 65'000;
  // For each region, or both empty for no LANs.
  std::vector<std::size_t> machines;
  std::vector<std::size_t> sites;
  HubPlace hub_place = HubPlace::kApart;
};

struct Namespaces {
  Wiring wan;
  std::vector<RegionHosts> regions;
};

// No packet on a LAN is larger, with segmentation offload too.
inline constexpr std::size_t kLanPacketBytesMax = 65'000;

// The process must have one thread.
Result<Namespaces> MakeNamespaces(const Shape& shape);

// Moves the calling thread.
Status EnterNamespace(int descriptor);

// An Error for errno, after `what` failed.
Error SystemError(const std::string& what);

}  // namespace headwater::wan
