#include "monitor/files_in_force.h"

#include <fmt/format.h>

#include <cmath>
#include <utility>

#include "base/limits.h"
#include "config/config_change.h"
#include "config/config_edit.h"
#include "monitor/builds.h"
#include "monitor/diagnosis.h"

namespace headwater {
namespace {

static_assert(kMaxRegions <= 64);

bool Has(std::uint64_t regions, std::size_t id) { return (regions >> id & 1U) != 0; }

bool Differ(double budget, double other) {
  constexpr double kRounding = 1e-3;
  return std::abs(budget / other - 1) > kRounding;
}

// The first. Empty if there is none.
std::string OtherKey(const ClusterConfig& config,
                     const google::protobuf::RepeatedField<std::uint32_t>& digests) {
  const std::vector<StartKey> keys = StartKeys(config);
  for (int at = 0; at < digests.size() && std::cmp_less(at, keys.size()); ++at) {
    if (keys[at].digest != digests[at]) return keys[at].name;
  }
  return "";
}

// The first one. Empty if there is none.
std::string Difference(const ClusterConfig& config, const proto::MachineFiles& files) {
  if (std::cmp_greater(files.budgets_mbit_s_size(), config.regions.size())) {
    return "lists more regions";
  }
  for (int id = 0; std::cmp_less(id, config.regions.size()); ++id) {
    const RegionConfig& region = config.regions[id];
    if (id >= files.budgets_mbit_s_size()) return "doesn't list " + region.name;
    if (region.removed != Has(files.removed_regions(), id)) {
      return (region.removed ? "doesn't remove " : "removes ") + region.name;
    }
    if (Differ(files.budgets_mbit_s(id), region.budget_mbit_s)) {
      return fmt::format("gives {} {:.6g} Mbit/s", region.name, files.budgets_mbit_s(id));
    }
    if (id < files.caps_size() && files.caps(id) != DigestOfCaps(region)) {
      return "has other caps for " + region.name;
    }
  }
  const std::string key = OtherKey(config, files.start_keys());
  return key.empty() ? "" : fmt::format("had another {} at its start", key);
}

}  // namespace

std::uint64_t RemovedRegions(const ClusterConfig& config) {
  std::uint64_t removed = 0;
  for (std::size_t id = 0; id < config.regions.size(); ++id) {
    if (config.regions[id].removed) removed |= std::uint64_t{1} << id;
  }
  return removed;
}

proto::MachineFiles FilesOf(const ClusterConfig& config, const std::string& refused_change,
                            const CredentialHealth& credentials) {
  proto::MachineFiles files;
  for (const RegionConfig& region : config.regions) {
    files.add_budgets_mbit_s(static_cast<float>(region.budget_mbit_s));
    files.add_caps(DigestOfCaps(region));
  }
  files.set_removed_regions(RemovedRegions(config));
  files.mutable_voters()->set_changes(config.later_voters.changes);
  files.mutable_voters()->set_regions(config.later_voters.regions);
  for (const StartKey& key : StartKeys(config)) files.add_start_keys(key.digest);
  if (!refused_change.empty()) {
    files.add_troubles("its cluster file is not all in force: " + refused_change);
  }
  if (!credentials.ignored.empty()) files.add_troubles("it ignores " + credentials.ignored);
  if (!credentials.doubt.empty()) files.add_troubles(credentials.doubt);
  *files.mutable_build() = OwnBuild();
  files.set_refusal(credentials.refusal);
  return files;
}

std::vector<std::string> FileWarnings(const ClusterConfig& config, std::size_t machine,
                                      const proto::MachineFiles& files) {
  std::vector<std::string> warnings;
  for (const std::string& trouble : files.troubles()) {
    warnings.push_back(fmt::format("at machine {}, {}", machine, trouble));
  }
  if (files.has_build() && BuildText(files.build()) != BuildText(OwnBuild())) {
    warnings.push_back(fmt::format("unlike the head, machine {} runs build {}", machine,
                                   BuildText(files.build())));
  }
  if (!warnings.empty() || files.budgets_mbit_s().empty()) return warnings;
  const std::string difference = Difference(config, files);
  if (difference.empty()) return {};
  return {fmt::format("unlike the head's, the cluster file of machine {} {}; copy the newer one",
                      machine, difference)};
}

void NoteUncopied(const ClusterConfig& config, proto::Picture& picture) {
  std::size_t listed = config.regions.size();
  std::uint64_t removed = RemovedRegions(config);
  for (const proto::Picture::Region& region : picture.regions()) {
    listed = std::max<std::size_t>(listed, region.hub().listed_regions());
    removed |= region.hub().removed_regions();
  }
  for (int self = 0; self < picture.regions_size(); ++self) {
    if (!picture.regions(self).has_hub()) continue;
    proto::HubSummary& hub = *picture.mutable_regions(self)->mutable_hub();
    const auto note = [&hub](bool filed, const std::string& change) {
      hub.add_warnings(fmt::format("{} cluster file {}, and the hub's doesn't; copy the newer one",
                                   filed ? "this folder's" : "another hub's", change));
    };
    if (const std::string key = OtherKey(config, hub.start_keys());
        !key.empty() && hub.refused_change().empty()) {
      hub.add_warnings(
          fmt::format("it runs with another {} than this folder's cluster file has; copy the newer "
                      "one, and restart its machines",
                      key));
    }
    for (std::uint32_t id = 0; id < std::min<std::size_t>(listed, kMaxRegions); ++id) {
      const bool filed = id < config.regions.size();
      const std::string name = filed ? config.regions[id].name : NameOf(picture, id);
      if (Has(removed, id) && !Has(hub.removed_regions(), id)) {
        note(filed && config.regions[id].removed, "removes " + name);
      } else if (id >= hub.listed_regions()) {
        note(filed, "lists " + name);
      } else if (std::cmp_equal(id, self) && filed && !Has(removed, id) &&
                 hub.refused_change().empty()) {
        const RegionConfig& own = config.regions[id];
        if (Differ(hub.budget_mbit_s(), own.budget_mbit_s)) {
          note(true, fmt::format("gives it {:.6g} Mbit/s", own.budget_mbit_s));
        }
        if (hub.caps() != DigestOfCaps(own)) note(true, "gives it the caps " + CapsText(own.caps));
      }
    }
  }
}

}  // namespace headwater
