// One region's hub: the regional tier and a member of the global tier, on real sockets and disks.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>

#include "base/config.h"
#include "hub/hub_view.h"
#include "net/tls.h"

namespace headwater {

struct HubOptions {
  ClusterConfig config;
  RegionId self = 0;
  TlsContext tls;
  std::filesystem::path data_dir;
  std::filesystem::path runtime_dir;  // In memory, so that a reboot empties it.
  // Offered as version 0 in place of a site's weights, if the run has none yet.
  std::optional<FirstWeights> first_weights;
  // Called if the hub can't go on, as when another process has taken over its region.
  std::function<void(const Error&)> on_fatal;
};

// Runs on threads of its own until it is destroyed.
class Hub : public HubView {
 public:
  static Result<std::unique_ptr<Hub>> Start(HubOptions options);
};

}  // namespace headwater
