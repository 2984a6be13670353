// Where a process works: its machine, and the stripe that this holds.
#pragma once

#include <optional>
#include <string>

#include "base/ids.h"
#include "hub/hub_options.h"
#include "hub/machines/peers.h"
#include "monitor/monitor.h"

namespace headwater {

// The stripe that a machine holds for one stint. What it refers to outlives the hub's starts.
struct Assignment {
  const HubOptions& options;
  Peers& peers;
  Monitor& monitor;
  StripeId stripe = 0;
  std::uint64_t stint = 0;

  [[nodiscard]] const std::string& site_address() const {
    return options.machines()[options.machine].site_address;
  }
};

// What every process knows of itself.
inline HubStatus MachineStatusOf(const HubOptions& options, const Peers& peers) {
  return {.self = options.self,
          .machine = options.machine,
          .machines = peers.machines(),
          .refused_change = options.live->refused()};
}

}  // namespace headwater
