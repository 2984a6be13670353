#include "global/leader/slice_plan.h"

#include <algorithm>
#include <iterator>
#include <limits>

#include "base/check.h"
#include "base/layout.h"

namespace headwater {
namespace {

using Owners = std::span<const RegionId>;

// In shards. Without a bound, a hub that comes back would get only the last shards.
constexpr double kMostArrears = 2;

// A hub sends the shards that it doesn't own once, and those that it owns to every other hub. With
// two hubs ownership makes no difference to the links, so it is dealt as if there were three.
double Load(double share, std::uint32_t hubs) { return 1 + share * (std::max(hubs, 3U) - 2); }

std::vector<std::uint32_t> CountShards(Owners plan, std::size_t regions) {
  std::vector<std::uint32_t> counts(regions);
  for (const RegionId owner : plan) ++counts[owner];
  return counts;
}

// Gives each shard in turn to the hub that would then finish first.
SlicePlan Turns(std::uint32_t shards, std::span<const double> rates, std::uint32_t hubs) {
  SlicePlan turns;
  std::vector<std::uint32_t> quotas(rates.size());
  for (std::uint32_t dealt = 0; dealt < shards; ++dealt) {
    std::size_t best = rates.size();
    double best_time = std::numeric_limits<double>::infinity();
    for (std::size_t region = 0; region < rates.size(); ++region) {
      if (rates[region] <= 0) continue;
      const double time = Load((quotas[region] + 1.0) / shards, hubs) / rates[region];
      if (time < best_time) {
        best = region;
        best_time = time;
      }
    }
    HW_CHECK(best < rates.size());
    ++quotas[best];
    turns.emplace_back(best);
  }
  return turns;
}

// Shards travel in order, so each owner's are spread evenly over the vector: all links then stay
// busy from the first shard to the last. A shard stays with its owner unless that one is ahead,
// or another is far behind.
SlicePlan Spread(Owners previous, std::uint32_t shards, const std::vector<std::uint32_t>& quotas) {
  SlicePlan plan(shards);
  std::vector<std::uint32_t> dealt(quotas.size());
  for (std::uint32_t shard = 0; shard < shards; ++shard) {
    const auto arrears = [&](RegionId region) {
      if (dealt[region] == quotas[region]) return -std::numeric_limits<double>::infinity();
      return quotas[region] * (shard + 1.0) / shards - dealt[region];
    };
    RegionId owner = 0;
    for (RegionId region = 1; region < quotas.size(); ++region) {
      if (arrears(region) > arrears(owner)) owner = region;
    }
    // An earlier leader may have known more regions.
    const bool known = shard < previous.size() && previous[shard] < quotas.size();
    if (known && arrears(previous[shard]) > -1 && arrears(owner) < kMostArrears)
      owner = previous[shard];
    plan[shard] = owner;
    ++dealt[owner];
  }
  return plan;
}

}  // namespace

double SecondsPerByte(const SlicePlan& plan, std::span<const double> rates, std::uint32_t hubs) {
  const std::vector<std::uint32_t> counts = CountShards(plan, rates.size());
  double worst = 0;
  for (std::size_t region = 0; region < rates.size(); ++region) {
    if (counts[region] == 0) continue;
    if (rates[region] <= 0) return std::numeric_limits<double>::infinity();
    const double bytes = Load(counts[region] / static_cast<double>(plan.size()), hubs);
    worst = std::max(worst, bytes / rates[region]);
  }
  return worst;
}

SlicePlan DealShards(const SlicePlan& previous, std::uint32_t shards, std::span<const double> rates,
                     std::uint32_t hubs, std::uint32_t stripes) {
  const SlicePlan turns = Turns(shards, rates, hubs);
  SlicePlan plan;
  for (StripeId stripe = 0; stripe < stripes; ++stripe) {
    const Range range = ShardsOfStripe(shards, stripe, stripes);
    const Owners before = previous.size() == shards ? range.Of(previous) : Owners();
    std::ranges::copy(Spread(before, static_cast<std::uint32_t>(range.count),
                             CountShards(range.Of(turns), rates.size())),
                      std::back_inserter(plan));
  }
  return plan;
}

std::vector<double> LoadsOfStripes(std::span<const RegionId> plan, RegionId region,
                                   std::uint32_t hubs, std::uint32_t stripes) {
  std::vector<double> loads(stripes, 1);
  for (StripeId stripe = 0; stripe < stripes && plan.size() >= stripes; ++stripe) {
    const Owners owners =
        ShardsOfStripe(static_cast<std::uint32_t>(plan.size()), stripe, stripes).Of(plan);
    loads[stripe] = static_cast<double>(std::ssize(owners) + std::ranges::count(owners, region) *
                                                                 (std::max(hubs, 2U) - 2));
  }
  return loads;
}

}  // namespace headwater
