#include "mesh/hello.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/digest.h"

namespace headwater {
namespace {

std::string RegionsConflict(const ClusterConfig& config, const wire::Hello& ours,
                            const wire::Hello& theirs) {
  if (theirs.names().empty()) return "its [[region]] tables have other names, or another order";
  for (int place = 0; place < std::min(ours.names_size(), theirs.names_size()); ++place) {
    if (ours.names(place) == theirs.names(place)) continue;
    return fmt::format("the name of its [[region]] number {} is not '{}'", place + 1,
                       config.regions[place].name);
  }
  return {};
}

std::string ReplicasConflict(const ClusterConfig& config, const wire::Hello& theirs) {
  if (theirs.replicas().empty()) return "it has replica = true on other regions";
  for (RegionId region = 0; region < config.regions.size(); ++region) {
    const bool votes = std::ranges::count(theirs.replicas(), region) > 0;
    if (votes == config.regions[region].replica) continue;
    return fmt::format("its replica for '{}' is {}, and ours is {}", config.regions[region].name,
                       votes, !votes);
  }
  if (std::ranges::max(theirs.replicas()) < config.regions.size()) return {};
  return "it has replica = true on a region that we don't list";
}

}  // namespace

wire::Hello HelloFor(const ClusterConfig& config) {
  wire::Hello hello;
  std::string names;
  std::string replicas;
  for (const RegionConfig& region : config.regions) {
    names += region.name + '\0';
    replicas += region.replica ? '1' : '0';
    hello.add_names(static_cast<std::uint32_t>(DigestOf(AsBytes(region.name)).low));
  }
  for (const RegionId replica : config.replicas()) hello.add_replicas(replica);
  hello.set_regions_digest(DigestOf(AsBytes(names)).low);
  hello.set_replicas_digest(DigestOf(AsBytes(replicas)).low);
  hello.set_voter_changes(config.later_voters.changes);
  hello.set_voters(config.later_voters.regions);
  hello.set_max_staleness(config.max_staleness);
  hello.set_own_rule(!config.whitens());
  hello.set_last_stripe(config.stripes - 1);
  if (const std::string start = config.first_weights + config.backup; !start.empty()) {
    hello.set_first_weights(static_cast<std::uint32_t>(DigestOf(AsBytes(start)).low));
  }
  if (!config.id.empty())
    hello.set_run_id(static_cast<std::uint32_t>(DigestOf(AsBytes(config.id)).low));
  return hello;
}

std::string Conflict(const ClusterConfig& config, const wire::Hello& theirs) {
  const wire::Hello ours = HelloFor(config);
  std::string conflict;
  if (theirs.regions_digest() != ours.regions_digest()) {
    conflict = RegionsConflict(config, ours, theirs);
  }
  if (conflict.empty() && theirs.replicas_digest() != ours.replicas_digest()) {
    conflict = ReplicasConflict(config, theirs);
  }
  if (!conflict.empty()) return conflict;
  if (theirs.first_weights() != ours.first_weights()) {
    return fmt::format("its {} is not ours", config.backup.empty() ? "first_weights" : "backup");
  }
  if (theirs.run_id() != ours.run_id()) return "its id is not ours, so it is of another run";
  if (theirs.max_staleness() != ours.max_staleness()) {
    return fmt::format("its max_staleness is {}, and ours is {}", theirs.max_staleness(),
                       ours.max_staleness());
  }
  if (theirs.own_rule() != ours.own_rule()) {
    return fmt::format("only one of us sets outer_rate or outer_momentum: {}",
                       theirs.own_rule() ? "it does" : "we do");
  }
  if (theirs.last_stripe() != ours.last_stripe()) {
    return fmt::format("its stripes is {}, and ours is {}", theirs.last_stripe() + 1ULL,
                       config.stripes);
  }
  return {};
}

}  // namespace headwater
