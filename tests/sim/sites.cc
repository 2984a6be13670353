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

void Sites::HandOutData() {
  constexpr std::uint64_t kBatch = 4;
  Random& random = world_.random();
  double samples_s = 0;
  for (const auto& [region, sites] : sites_) {
    for (const SimSite& site : sites) samples_s += kBatch / ToSeconds(site.step());
  }
  // It ends during the faults, or some time after them.
  const std::uint64_t passes = random.OneOf<std::uint64_t>({1, 1, 3});
  shared_set_ =
      20 + static_cast<std::uint64_t>(samples_s * ToSeconds(random.Seconds(5, 30))) / passes;
  const DataSet shared{.name = "shared",
                       .size = shared_set_,
                       .seed = random.Next(),
                       .block = random.OneOf<std::uint64_t>({1, 1, 7}),
                       .passes = passes};
  for (auto& [region, sites] : sites_) {
    for (SimSite& site : sites) {
      DataOptions options{.sets = {shared}, .batch = kBatch + random.Below(3)};
      if (random.Chance(0.3)) {
        options.sets.push_back({.name = "endless", .size = 19, .passes = 0, .weights = {{0, 0.2}}});
      }
      if (random.Chance(0.3)) {
        options.sets.push_back({.name = "own-" + std::to_string(region),
                                .content = "own",
                                .size = shared_set_ + 1 + region,
                                .weights = {{5, 0}, {40, 0.3}}});
      }
      site.TakeData(std::move(options), random.Chance(0.3));
    }
  }
}

void Sites::PlanRevocations() {
  Random& random = world_.random();
  for (auto& [region, sites] : sites_) {
    const std::string& name = config_.regions[region].name;
    for (SimSite& site : sites) {
      if (random.Chance(0.5)) continue;
      const Duration at = random.Seconds(2, ToSeconds(kFaultTime) - 10);
      const bool renewed = random.Chance(0.4);
      world_.After(at, [this, name, &site, renewed] {
        checker_.credentials().Revoke(world_, name, site.name(), renewed);
      });
      if (!renewed) world_.After(at + random.Seconds(1, 10), [&site] { site.Restart(); });
    }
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
  if (shared_set_ != 0 && !checker_.data().IsDone(shared_set_)) return false;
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
  return hub == nullptr || !hub->whole() ? nullptr
                                         : static_cast<RealRegion&>(hub->region()).Accept();
}

}  // namespace headwater::sim
