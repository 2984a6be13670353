// One process of a region's hub, on real sockets and disks: its head, a worker or a spare.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "config/config.h"
#include "global/stripe/first_weights.h"
#include "hub/live_config.h"
#include "hub/stop_limit.h"
#include "monitor/hub_status.h"
#include "net/tls.h"
#include "region/regional_tier.h"

namespace headwater {

// Weights that are offered as version 0 in place of a site's, if the run has none yet.
struct GivenWeights {
  std::string name;  // The same on machines that were given the same. Empty if there are none.
  std::function<Result<GivenStart>(StripeId)> read;
};

struct HubOptions {
  ClusterConfig config;  // As the process started.
  std::shared_ptr<const LiveConfig> live;
  RegionId self = 0;
  MachineId machine = 0;
  TlsContext tls;
  std::filesystem::path data_dir;
  std::filesystem::path runtime_dir;  // In memory, so that a reboot empties it.
  std::uint64_t restarts = 0;         // As in DiskOrigin.
  GivenWeights first_weights;
  // Fails if this machine can't begin a run with that model.
  std::function<Status(const Layout&)> fits;
  // Called if the process can't go on, as when its disk or a port can't be opened.
  std::function<void(const Error&)> on_fatal;

  [[nodiscard]] const std::vector<MachineConfig>& machines() const {
    return config.regions[self].machines;
  }
  [[nodiscard]] std::string site_listen() const {
    return machines()[machine].site_listen.value_or(machines()[machine].site_address);
  }
  [[nodiscard]] bool has_spares() const { return machines().size() > config.stripes; }
};

// Runs on threads of its own until it is destroyed.
class Hub {
 public:
  static Result<std::unique_ptr<Hub>> Start(HubOptions options);

  virtual ~Hub() = default;

  // For any thread. It waits for neither the disk nor the network.
  virtual HubStatus status() = 0;
  // Has the whole hub get its last delta judged, and give up its shards and the lead. Call it again
  // and again: it returns whether that is over. The process then does nothing more.
  virtual bool Leave() = 0;
  // All zero while it serves no stripe.
  virtual Motion motion() = 0;
};

}  // namespace headwater
