// The regional tier of a running hub: the port that sites dial, their rounds and the regional
// model.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/config.h"
#include "net/channel.h"
#include "region/regional_tier.h"

namespace headwater {

struct SiteStatus {
  std::string name;
  std::string state;  // "joining", "training", "slow", "removed" or "refused".
  std::string reason;
  std::uint64_t tokens = 0;
};

struct RegionStatus {
  std::uint64_t round = 0;
  std::vector<SiteStatus> sites;
};

// Runs on threads of its own until it is destroyed.
class SiteService : public RegionalTier {
 public:
  // Listens on the site_address of `self`. A client whose hello says that it only reads is handed
  // to `on_reader`, on its channel's executor.
  static Result<std::unique_ptr<SiteService>> Start(
      const ClusterConfig& config, RegionId self, TlsContext tls,
      std::function<void(std::shared_ptr<Channel>)> on_reader);

  // Both may be called from any thread.
  [[nodiscard]] virtual RegionStatus status() const = 0;
  [[nodiscard]] virtual std::uint16_t port() const = 0;
};

}  // namespace headwater
