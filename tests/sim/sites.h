// The sites of all regions, and the real regional tiers that they dial.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/ids.h"
#include "sim/sim_region.h"
#include "sim/site.h"
#include "sim/site_checker.h"

namespace headwater::sim {

class Sites {
 public:
  Sites(World& world, const ClusterConfig& config, const Ledger& chosen)
      : world_(world), config_(config), checker_(config, chosen) {}

  // Gives the region one to three sites, which start from these weights.
  void Populate(RegionId region, const FirstWeights& first);
  // All sites then share a set that ends, and some mix in an endless one, or their region's own.
  void HandOutData();
  // During the faults, sites are renewed or robbed, and their older credentials revoked.
  void PlanRevocations();
  const std::string& RevocationsAt(HostId host) { return checker_.credentials().ListAt(host); }
  // Requires that some region is populated.
  std::unique_ptr<SimRegion> MakeRegion(SimRegion::Context context);

  void Mark();
  // Whether the sites of every running hub know the fate of each update from before Mark, and have
  // gone on. With data, they must also know that the shared set is done.
  bool Informed();

 private:
  std::shared_ptr<Wire> Dial(RegionId region);

  World& world_;
  const ClusterConfig& config_;
  SiteChecker checker_;
  std::uint64_t shared_set_ = 0;  // Its size.
  std::map<RegionId, FirstWeights> firsts_;
  std::map<RegionId, std::deque<SimSite>> sites_;
};

}  // namespace headwater::sim
