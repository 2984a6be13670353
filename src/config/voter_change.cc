#include "config/voter_change.h"

#include <fmt/format.h>

namespace headwater {
namespace {

std::string AgainstPromotion(const RegionConfig& region, const Voters& voters) {
  if (region.removed) return fmt::format("region {:?} was removed from the run", region.name);
  // An old copy of that voter's disk would elect itself, and ask nobody.
  if (voters.size() == 1) {
    return "a run that began with one voter can't gain more; save the model, and start a run with "
           "at least two voters from it";
  }
  if (voters.size() < kMaxVoters) return "";
  return fmt::format("{} regions vote, which is the limit; demote one first", kMaxVoters);
}

std::string AgainstDemotion(const Voters& voters) {
  if (voters.size() > kFewestVoters) return "";
  return fmt::format("only {} regions vote, and at least {} must remain; promote another first",
                     voters.size(), kFewestVoters);
}

}  // namespace

Status CheckVoterChange(const ClusterConfig& config, RegionId region, bool votes) {
  const Voters voters = config.voters();
  std::string cause;
  if (region >= config.regions.size()) {
    cause = "a hub's cluster file doesn't list that region; copy the newest file to every hub";
  } else if (voters.has(region) == votes) {
    cause =
        fmt::format("region {:?} {}; the voters are {}", config.regions[region].name,
                    votes ? "votes already" : "doesn't vote", RegionNames(config, voters.list()));
  } else {
    cause = votes ? AgainstPromotion(config.regions[region], voters) : AgainstDemotion(voters);
  }
  return cause.empty() ? Status() : Error{ErrorCode::kRefused, cause};
}

std::string RegionNames(const ClusterConfig& config, const std::vector<RegionId>& regions) {
  std::vector<std::string> names;
  names.reserve(regions.size());
  for (const RegionId id : regions) {
    names.push_back(id < config.regions.size() ? config.regions[id].name
                                               : fmt::format("region {}", id));
  }
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace headwater
