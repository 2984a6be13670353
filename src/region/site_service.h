// The regional tier of a running hub: the ports that sites dial, their rounds and the regional
// model. The head runs a SiteService, and every other stripe a StripeService.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/config.h"
#include "net/channel.h"
#include "region/regional_tier.h"

namespace headwater {

struct SiteStatus {
  std::string name;
  std::string state;  // "joining", "training", "slow", "hung", "removed" or "refused".
  std::string reason;
  std::uint64_t tokens = 0;  // These two are the ledger's, over the whole run.
  std::uint64_t refused_tokens = 0;
  // Of its last update.
  std::optional<float> loss;
  float size = 0;
  std::vector<std::uint32_t> batches;
};

struct RegionStatus {
  std::uint64_t round = 0;
  std::vector<SiteStatus> sites;
  std::uint64_t updates = 0;  // Folded so far.
  std::uint64_t tokens = 0;   // In those.
  std::uint64_t refused_updates = 0;
};

// A site's consecutive updates that went into one delta, or were refused.
struct SiteReceipt {
  std::uint64_t first_update = 0;
  std::uint64_t last_update = 0;
  std::uint64_t tokens = 0;
  std::uint64_t sequence = 0;
  std::string refusal;  // Of the last one.
};

// Gets a client whose hello says that it only reads, on its channel's executor.
using ReaderHandler = std::function<void(std::shared_ptr<Channel>)>;

// Both services run on threads of their own until they are destroyed, and may then be started
// again, all of a hub's together. Their methods may be called from any thread. `send` and `wake`
// are called from any thread, under a lock, and possibly before Start returns: they must neither
// wait nor call the service. No callback comes after the destructor has returned.
class SiteService : public RegionalTier {
 public:
  struct Options {
    std::string listen_address;
    // Where sites dial each of the config.stripes stripes now. May be empty if there is one. An
    // empty first entry stands for listen_address, with the port that it got.
    std::vector<std::string> stripe_addresses;
    // Of all the region's machines, spares too.
    std::vector<std::string> site_addresses;
    // Queues a message for StripeService::OnHeadMessage of a stripe other than 0. Each must arrive
    // once and in order, from the first on. One may be as large as a site's hello.
    std::function<void(StripeId, std::string)> send;
    // OpenBase or held() has changed, or stripe 0 has got first weights. May be empty.
    std::function<void()> wake;
    ReaderHandler on_reader;
    // Fails if the hub can't begin a run with that model. May be empty.
    std::function<Status(const Layout&)> fits;
  };

  static Result<std::unique_ptr<SiteService>> Start(const ClusterConfig& config, RegionId self,
                                                    const TlsContext& tls, Options options);

  // Never waits for a pass. Fails if the message is malformed, and the link must then end.
  virtual Status OnStripeMessage(StripeId from, std::string_view message) = 0;

  // Stripe 0.
  [[nodiscard]] virtual RegionalStripe& stripe() = 0;
  [[nodiscard]] virtual RegionStatus status() const = 0;
  // The recent ones, oldest first.
  [[nodiscard]] virtual std::vector<SiteReceipt> Receipts(const std::string& site) const = 0;
  [[nodiscard]] virtual std::uint16_t port() const = 0;
};

class StripeService : public RegionalStripe {
 public:
  struct Options {
    StripeId stripe = 1;
    std::string listen_address;
    // Queues a message for SiteService::OnStripeMessage. None is sent before one has come.
    std::function<void(std::string)> send;
    // The stripe has got first weights. May be empty.
    std::function<void()> wake;
    ReaderHandler on_reader;
  };

  static Result<std::unique_ptr<StripeService>> Start(const ClusterConfig& config, RegionId self,
                                                      const TlsContext& tls, Options options);

  // Never waits for a pass. Fails if the message is malformed, and the link must then end.
  virtual Status OnHeadMessage(std::string_view message) = 0;

  [[nodiscard]] virtual std::uint16_t port() const = 0;
};

}  // namespace headwater
