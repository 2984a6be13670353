// The head of a running hub's regional tier: sites' control connections, and their rounds.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "proto/region_link.pb.h"
#include "region/regional_tier.h"

namespace headwater {

namespace regional {
class StripeService;
}  // namespace regional

struct SiteStatus {
  std::string name;
  std::string state;  // One of kSiteStates, in monitor/summary.h.
  std::string reason;
  std::uint64_t tokens = 0;  // These two are the ledger's, over the whole run.
  std::uint64_t refused_tokens = 0;
  // Of its last update.
  std::optional<float> loss;
  float size = 0;
  std::vector<std::uint32_t> batches;
  std::optional<double> doubted_tokens_s;  // What it claims, if that needs an operator's eye.
  std::optional<float> agreement;          // As in Evidence.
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

// It runs on threads of its own until it is destroyed, and may then be started again, with all its
// stripes. Its methods may be called from any thread. `send` and `wake` are called from any thread,
// under a lock, and possibly before Start returns: they must neither wait nor call the service.
class SiteService : public RegionalTier {
 public:
  struct Options {
    std::vector<std::string> stripe_addresses;  // Where sites dial each stripe now.
    // Of all the region's machines, spares too.
    std::vector<std::string> site_addresses;
    // To the stripes of other processes. Each must arrive once and in order, from the first on.
    std::function<void(StripeId, const proto::RegionOrder&)> send;
    // The view's `open_base` or `held` has changed. May be empty.
    std::function<void()> wake;
    bool had_sites = false;  // The hub's last shift.
    // Fails if the hub can't begin a run with that model. May be empty.
    std::function<Status(const Layout&)> fits;
  };

  // `own` is stripe 0, which listens, and must outlive it. Its destructor stops that one too.
  static std::unique_ptr<SiteService> Start(const ClusterConfig& config, RegionId self,
                                            regional::StripeService& own, Options options);

  // Takes sites from now on.
  virtual void Serve() = 0;
  // While the run counts another head, this one calls for no updates, so sites keep their steps.
  virtual void SetAside(bool aside) = 0;
  // These two are as in Meter.
  virtual void SetCaps(const SiteCaps& caps) = 0;
  virtual void SetOtherRegions(std::vector<Throughput> regions) = 0;
  // Never waits for a pass. Fails once a report of that stripe has been found not to be due, and
  // the link must then end.
  virtual Status OnReport(StripeId from, const proto::RegionReport& report) = 0;

  [[nodiscard]] virtual RegionStatus status() const = 0;
  // The recent ones, oldest first.
  [[nodiscard]] virtual std::vector<SiteReceipt> Receipts(const std::string& site) const = 0;
};

}  // namespace headwater
