// What a process does with one stripe, from one start of its hub to the next.
#pragma once

#include <optional>
#include <string>

#include "hub/hub.h"
#include "hub/peers.h"
#include "monitor/monitor.h"

namespace headwater {

// The stripe that a machine holds for one tenure. What it refers to outlives every Duty.
struct Station {
  const HubOptions& options;
  Peers& peers;
  Monitor& monitor;
  StripeId stripe = 0;
  std::uint64_t tenure = 0;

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

class Duty {
 public:
  virtual ~Duty() = default;

  // Call about every 20 ms, from the thread that made it. Gives the cause once it is over.
  virtual std::optional<std::string> Poll() = 0;
  // For any thread. It waits for neither the disk nor the network.
  virtual HubStatus status() = 0;
  // As in MeshReport.
  virtual bool isolated() = 0;
  // Sends a message of the monitor to the same stripe of another hub. For any thread.
  virtual void Tell(RegionId to, std::string message) = 0;
  // For any thread. Makes the hub finish its work, so that Poll then gives a cause.
  virtual void Leave() = 0;
};

}  // namespace headwater
