#include "sim/sites.h"

#include <algorithm>

#include "sim/cluster.h"
#include "sim/real_region.h"
#include "sim/whole_hub.h"

namespace headwater::sim {

void Sites::Populate(RegionId region, const FirstWeights& first) {
  firsts_[region] = first;
  for (std::uint32_t left = 1 + world_.random().Below(3); left > 0; --left) {
    sites_[region].emplace_back(world_, checker_, first.layout, fmt::format("{}-{}", region, left),
                                std::bind_front(&Sites::Dial, this, region),
                                world_.now() + kFaultTime);
  }
}

std::unique_ptr<SimRegion> Sites::MakeRegion(SimRegion::Context context) {
  const auto own = firsts_.find(world_.RegionOf(context.host));
  const FirstWeights& first = (own == firsts_.end() ? firsts_.begin() : own)->second;
  return std::make_unique<RealRegion>(std::move(context), config_, checker_, first);
}

void Sites::Mark() {
  for (auto& [region, sites] : sites_) std::ranges::for_each(sites, &SimSite::Mark);
}

bool Sites::Informed() {
  checker_.Audit();
  return std::ranges::all_of(sites_, [this](const auto& entry) {
    return !world_.holder(entry.first).process ||
           std::ranges::all_of(entry.second, &SimSite::informed);
  });
}

std::shared_ptr<Wire> Sites::Dial(RegionId region) {
  // With spares, a site may reach any of the heads that run.
  const std::vector<HostId> hosts = world_.HostsOf(region);
  const HostId host = world_.spares() ? hosts[world_.random().Below(hosts.size())] : hosts.front();
  auto* hub = static_cast<WholeHub*>(world_.machine(host).process.get());
  return hub == nullptr ? nullptr : static_cast<RealRegion&>(hub->region()).Accept();
}

}  // namespace headwater::sim
