// One region's machines, and as much of the other regions as a hub's life cycle can tell.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "hub/life/life_cycle.h"
#include "sim/life/lan.h"

namespace headwater::sim::life {

constexpr Duration kTick = std::chrono::milliseconds(100);

// Twice as long as a machine waits for a spare that isn't at work.
constexpr Duration kLongestFetch = 2 * LifeCycle::kLongestHandover;

class HubProcess;

// A machine, with all that outlives its processes.
struct Host {
  std::shared_ptr<HubProcess> process;  // Null while it is down.
  std::optional<Claim> disk;
  StripeSet stores;      // The stripes whose newest version and pins are on that disk.
  bool gave_up = false;  // These two are in its runtime folder.

  Instant powered_at;  // Till then it refuses no connection.
  Instant paused_until;
  Instant offline_until;  // It has no WAN.
  Instant disk_bad_since;
  Instant disk_bad_until;
  bool disk_busy = false;  // It is always in a call of a second.
  double disk_bytes_per_s = 250e6;
  bool disk_hangs = false;  // Otherwise a bad disk fails at once.
};

// What the ledger has granted one head.
struct Grant {
  std::vector<MachineId> hub;  // By stripe.
  bool handed_in = false;      // Its head has stopped with all of its work judged.
};

struct Region {
  explicit Region(World& in)
      : world(in),
        stripes(1 + in.random().Below(5)),
        takeover(in.random().OneOf<Duration>({std::chrono::seconds(2), std::chrono::seconds(5)})),
        hosts(stripes + in.random().Below(4)),
        lan(in, size()) {}

  [[nodiscard]] MachineId size() const { return static_cast<MachineId>(hosts.size()); }
  [[nodiscard]] bool has_spares() const { return size() > stripes; }
  [[nodiscard]] bool Runs(MachineId id) const {
    return hosts[id].process && hosts[id].paused_until <= world.now();
  }
  [[nodiscard]] bool Online(MachineId id) const { return hosts[id].offline_until <= world.now(); }
  [[nodiscard]] bool DiskWorks(MachineId id) const {
    return hosts[id].disk_bad_until <= world.now();
  }

  World& world;
  std::uint32_t stripes;
  Duration takeover;
  std::vector<Host> hosts;
  Lan lan;
  Duration fetch_takes{};             // For a new holder, from its hub's grant on.
  std::vector<Grant> grants;          // Incarnation N is at N - 1.
  std::optional<MachineId> sites_at;  // The head that the sites are with.
};

}  // namespace headwater::sim::life
