#include "backup/inheritance.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/try.h"
#include "config/config_change.h"
#include "config/config_edit.h"
#include "folder/region_text.h"

namespace headwater {
namespace {

Result<ClusterConfig> Parse(const std::string& text) {
  return ParseClusterConfig(text, "the new cluster file");
}

// Null if there is none.
const RegionConfig* RegionNamed(const ClusterConfig& config, const std::string& name) {
  const auto found = std::ranges::find(config.regions, name, &RegionConfig::name);
  return found == config.regions.end() ? nullptr : &*found;
}

// What the momentum is worth depends on these.
std::string WithRuleOf(const ClusterConfig& old, std::string text) {
  constexpr std::string_view kTable = "\n[hub]\n";
  std::string keys;
  if (old.outer_rate) keys += fmt::format("outer_rate = {}\n", *old.outer_rate);
  if (old.outer_momentum) keys += fmt::format("outer_momentum = {}\n", *old.outer_momentum);
  if (old.own_share != ClusterConfig().own_share)
    keys += fmt::format("own_share = {}\n", old.own_share);
  return text.insert(text.find(kTable) + kTable.size(), keys);
}

}  // namespace

std::string WithKeysOf(const ClusterConfig& earlier, std::string text) {
  text = WithRuleOf(earlier, std::move(text));
  if (!earlier.first_weights.empty())
    text = WithTopKey(std::move(text), "first_weights", fmt::format("{:?}", earlier.first_weights));
  return text;
}

Result<std::string> WithBudgetsOf(const ClusterConfig& earlier, std::string text) {
  const Result<ClusterConfig> config = Parse(text);
  HW_TRY(config);
  for (RegionId id = 0; id < config->regions.size(); ++id) {
    const RegionConfig* same = RegionNamed(earlier, config->regions[id].name);
    if (same == nullptr) continue;
    text = WithRegionKey(std::move(text), id, "budget_mbit_s", fmt::to_string(same->budget_mbit_s));
  }
  const Result<ClusterConfig> checked = Parse(text);
  if (checked.ok()) return text;
  return Error{checked.error().code,
               checked.error().message +
                   ". That budget is the earlier run's; give another with --budget-mbit-s"};
}

// Their names stay taken, since their credentials would otherwise be good again.
Result<std::string> WithRemovedRegionsOf(const ClusterConfig& earlier, std::string text) {
  const Result<ClusterConfig> config = Parse(text);
  HW_TRY(config);
  auto id = static_cast<RegionId>(config->regions.size());
  for (const RegionConfig& region : earlier.regions) {
    const RegionConfig* same = RegionNamed(*config, region.name);
    if (!region.removed || (same != nullptr && same->removed)) continue;
    if (same != nullptr) {
      return Error{ErrorCode::kInvalid,
                   fmt::format("region {:?} was removed from the earlier run, and its credentials "
                               "must stay void; give this one another name",
                               region.name)};
    }
    std::map<std::string, int> ports;
    const auto table =
        RegionText({config->stripes, 0, region.budget_mbit_s, kDefaultBasePort, /*added=*/true},
                   region.name, ports);
    HW_TRY(table);
    const Result<std::string> added = WithRegionAdded(text, *table);
    HW_TRY(added);
    text = WithRegionKey(*added, id++, "removed", "true");
  }
  return text;
}

// A signed line has only names, digits and spaces.
Result<std::string> WithRevocations(const std::string& revocations, std::string text) {
  if (revocations.empty()) return text;
  text = WithTopKey(std::move(text), "revoked", fmt::format("\"\"\"\n{}\"\"\"", revocations));
  if (text.size() <= kMaxClusterFileBytes) return text;
  return Error{ErrorCode::kRefused,
               "the earlier run has more revocations than a cluster file has room for; leave out "
               "--credentials-from, and issue new credentials"};
}

std::string TextWithVoters(const ClusterConfig& config, const Voters& voters) {
  std::string text = config.text;
  for (RegionId id = 0; voters.changes > 0 && id < config.regions.size(); ++id) {
    if (config.regions[id].replica != voters.has(id))
      text = WithRegionKey(std::move(text), id, "replica", voters.has(id) ? "true" : "false");
  }
  return text;
}

ClusterConfig WithVotesOf(const ClusterConfig& backups, ClusterConfig config) {
  for (RegionConfig& region : config.regions) {
    if (const RegionConfig* same = RegionNamed(backups, region.name))
      region.replica = same->replica;
  }
  return config;
}

std::vector<std::string> OtherSettings(const ClusterConfig& earlier, const ClusterConfig& config) {
  const std::vector<StartKey> before = StartKeys(earlier);
  const std::vector<StartKey> now = StartKeys(config);
  std::vector<std::string> names;
  for (std::size_t key = 0; key < now.size(); ++key) {
    if (now[key].digest != before[key].digest) names.emplace_back(now[key].name);
  }
  for (const RegionConfig& region : config.regions) {
    const RegionConfig* same = RegionNamed(earlier, region.name);
    const auto compare = [&](std::string_view key, auto field) {
      // A new region is compared with all of the earlier ones.
      if (same != nullptr ? same->*field != region.*field
                          : std::ranges::count(earlier.regions, region.*field, field) == 0) {
        names.push_back(fmt::format("{} of {}", key, region.name));
      }
    };
    compare("budget_mbit_s", &RegionConfig::budget_mbit_s);
    compare("replica", &RegionConfig::replica);
    compare("caps", &RegionConfig::caps);
  }
  return names;
}

}  // namespace headwater
