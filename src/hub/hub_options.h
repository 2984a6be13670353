// What one process of a hub is started with.
#pragma once

#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "config/config.h"
#include "global/stripe/first_weights.h"
#include "hub/live_config.h"
#include "net/tls.h"

namespace headwater {

// Weights that are offered as version 0 in place of a site's, if the run has none yet.
struct GivenWeights {
  std::string name;  // The same on machines that were given the same. Empty if there are none.
  std::function<Result<GivenStart>(StripeId)> read;
};

struct HubOptions {
  ClusterConfig config;  // As the process started.
  std::shared_ptr<LiveConfig> live;
  RegionId self = 0;
  MachineId machine = 0;
  TlsContext tls;
  std::filesystem::path data_dir;
  std::filesystem::path runtime_dir;  // In memory, so that a reboot empties it.
  std::uint64_t restarts = 0;         // As in DiskOrigin. A disk with fewer is refused.
  GivenWeights first_weights;
  // Fails if this machine can't begin a run with that model.
  std::function<Status(const Layout&)> fits;
  // As PackModelFiles, of the machine's folder.
  std::function<Result<std::string>()> model_files = [] { return std::string(); };
  // Called if the process can't go on, as when its disk or a port can't be opened.
  std::function<void(const Error&)> on_fatal;

  [[nodiscard]] const std::vector<MachineConfig>& machines() const {
    return config.regions[self].machines;
  }
  [[nodiscard]] std::string site_listen() const {
    return machines()[machine].site_listen.value_or(machines()[machine].site_address);
  }
  // Whether a head that has yet to recover could, if these other regions vote.
  [[nodiscard]] bool CouldRecoverWith(const std::vector<RegionId>& voters) const {
    const Voters replicas = live->get()->voters();
    const auto is_replica = [&](RegionId id) { return replicas.has(id); };
    return !is_replica(self) ||
           std::cmp_greater(std::ranges::count_if(voters, is_replica), replicas.size() / 2);
  }
  [[nodiscard]] bool has_spares() const { return machines().size() > config.stripes; }
};

}  // namespace headwater
