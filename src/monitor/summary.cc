#include "monitor/summary.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/convert.h"
#include "config/config_change.h"
#include "monitor/builds.h"
#include "monitor/files_in_force.h"

namespace headwater {
namespace {

using proto::SiteSummary;

constexpr std::size_t kMostRefusedPeers = 4;
constexpr std::size_t kMostFileWarnings = 4;
constexpr double kLosingShare = 0.5;

SiteSummary::State StateOf(const SiteStatus& site) {
  const auto* const found = std::ranges::find(kSiteStates, site.state);
  return found == kSiteStates.end() ? SiteSummary::JOINING
                                    : static_cast<SiteSummary::State>(found - kSiteStates.begin());
}

void AddVersions(const HubStatus& status, proto::HubSummary& hub) {
  hub.set_ledger_size(status.ledger_size);
  if (status.chosen_version) hub.set_chosen_version(*status.chosen_version);
  if (status.applied) *hub.mutable_applied() = ToProto(*status.applied);
  if (status.rebuilt_version) hub.set_rebuilt_version(*status.rebuilt_version);
  if (status.fetched_share) hub.set_fetched_share(static_cast<float>(*status.fetched_share));
  hub.set_version_age_s(static_cast<float>(status.version_age_s));
}

void AddLink(const HubStatus& status, const Rates& rates, const ClusterConfig& config,
             proto::HubSummary& hub) {
  const double budget_mbit_s = status.mesh.budget_bytes_per_s * 8 / 1e6 * config.stripes;
  hub.set_budget_mbit_s(static_cast<float>(
      budget_mbit_s > 0 ? budget_mbit_s : config.regions.at(status.self).budget_mbit_s));
  hub.set_link_mbit_s(static_cast<float>(status.link_mbit_s));
  hub.set_out_mbit_s(static_cast<float>(rates.mean_out_mbit_s * config.stripes));
  hub.set_in_mbit_s(static_cast<float>(rates.mean_in_mbit_s * config.stripes));
  hub.set_wire_bytes_out(status.mesh.wire_bytes_out);
  hub.set_wire_bytes_in(status.mesh.wire_bytes_in);
  hub.set_control_bytes_out(status.mesh.control_bytes_out);
  hub.set_control_bytes_in(status.mesh.control_bytes_in);
  hub.mutable_no_direct_path()->Assign(status.mesh.unreachable.begin(),
                                       status.mesh.unreachable.end());
  hub.mutable_lingering()->Assign(status.mesh.lingering.begin(), status.mesh.lingering.end());
  for (const RefusedPeer& refused :
       std::span(status.mesh.refused)
           .first(std::min(status.mesh.refused.size(), kMostRefusedPeers))) {
    proto::RefusalSummary& added = *hub.add_refused_peers();
    added.set_peer(refused.peer);
    added.set_cause(refused.cause);
  }
}

void AddMachines(const HubStatus& status, const std::vector<MachineConfig>& listed,
                 proto::HubSummary& hub) {
  for (std::size_t id = 0; id < status.machines.size(); ++id) {
    const MachineStatus& machine = status.machines[id];
    proto::MachineSummary& added = *hub.add_machines();
    if (machine.stripe) added.set_stripe(*machine.stripe);
    added.set_up(machine.up);
    if (machine.up || id >= listed.size()) continue;
    added.set_host(listed[id].peer_address.substr(0, listed[id].peer_address.rfind(':')));
  }
}

void AddFileWarnings(const HubStatus& status, const ClusterConfig& config, proto::HubSummary& hub) {
  std::size_t room = status.head() ? kMostFileWarnings : 0;
  for (std::size_t id = 0; id < status.machines.size(); ++id) {
    for (const std::string& warning : FileWarnings(config, id, status.machines[id].files)) {
      if (room == 0) return;
      --room;
      hub.add_warnings(warning);
    }
  }
}

void AddWarnings(const CredentialHealth& health, proto::HubSummary& hub) {
  if (health.revoked)
    hub.add_warnings("its own credential is revoked; `headwater issue` makes another");
  if (!health.ignored.empty()) hub.add_warnings("it ignores " + health.ignored);
  if (!health.doubt.empty()) hub.add_warnings(health.doubt);
  for (const std::optional<Identity>& holder : {std::optional(health.own), health.soonest_peer}) {
    if (!holder || holder->expires_at > WallNow() + kExpiryWarning) continue;
    hub.add_warnings(
        fmt::format("the credential of {} {} on {}; `headwater issue` renews it", holder->Holder(),
                    holder->expires_at < WallNow() ? "ended" : "ends", DateOf(holder->expires_at)));
  }
}

void AddWarnings(const DiskDamage& damage, proto::HubSummary& hub) {
  if (!damage.unrepaired.empty()) {
    hub.add_warnings(
        fmt::format("{} is damaged on its disk, and waits for a good copy from another hub; keep "
                    "the others running",
                    damage.unrepaired));
  } else if (damage.found > 0) {
    hub.add_warnings(
        fmt::format("it has repaired damage on its disk ({} in all; the last: {}); check that disk",
                    damage.found, damage.newest));
  }
}

void AddWarnings(const Divergence& divergence, proto::HubSummary& hub) {
  if (divergence.deltas == 0) return;
  hub.add_warnings(fmt::format(
      "its training diverged: {} of its deltas were refused as too large, the last at version {}; "
      "lower the sites' learning rate",
      divergence.deltas, divergence.last_base));
}

void AddCaps(const RegionStatus& region, const RegionConfig& config, proto::HubSummary& hub) {
  hub.set_caps(DigestOfCaps(config));
  for (const auto& [name, cap] : config.caps) {
    if (region.sites.empty() || std::ranges::count(region.sites, name, &SiteStatus::name) > 0)
      continue;
    hub.add_warnings(
        fmt::format("it has a cap for a site {}, but has seen none of that name", name));
  }
}

void AddSites(const RegionStatus& region, proto::HubSummary& hub) {
  hub.set_round(region.round);
  for (const std::uint32_t count : CountSites(region)) hub.add_site_counts(count);
  for (const SiteStatus& site : region.sites) {
    SiteSummary& added = *hub.add_sites();
    added.set_name(site.name);
    added.set_state(StateOf(site));
    added.set_reason(site.reason);
    added.set_tokens(site.tokens);
    added.set_refused_tokens(site.refused_tokens);
    if (site.loss) added.set_loss(*site.loss);
    added.set_size(site.size);
    if (site.agreement) added.set_agreement(*site.agreement);
    // Those that have gone matter only while no other has taken their place.
    const bool gone = added.state() == SiteSummary::REMOVED;
    if (site.batches.empty() || (gone && WorkingSites(hub.site_counts()) > 0)) continue;
    proto::SiteBatches& batches = *hub.add_batches();
    batches.set_name(site.name);
    batches.mutable_hashes()->Assign(site.batches.begin(), site.batches.end());
  }
}

}  // namespace

SiteCounts CountSites(const RegionStatus& region) {
  SiteCounts counts{};
  for (const SiteStatus& site : region.sites) ++counts.at(StateOf(site));
  return counts;
}

std::string OwnRefusal(const HubStatus& status) {
  return status.credentials ? status.credentials->refusal : "";
}

std::string StripeRefusal(const HubStatus& status) {
  for (MachineId id = 0; id < status.machines.size(); ++id) {
    const MachineStatus& machine = status.machines[id];
    if (!machine.stripe || machine.files.refusal().empty()) continue;
    return fmt::format("machine {}, with stripe {}, says: {}", id, *machine.stripe,
                       machine.files.refusal());
  }
  return "";
}

// The beat may stretch to three times its period, and a change of leader takes a few seconds.
bool IsOverdue(double age_s, double period_s) {
  return age_s > (period_s > 0 ? std::max(4 * period_s, 10.0) : 120);
}

proto::HubSummary Summarize(const HubStatus& status, const Rates& rates,
                            const ClusterConfig& config) {
  proto::HubSummary hub;
  hub.set_recovered(status.recovered);
  hub.set_drained(status.drained);
  hub.set_frozen(status.frozen);
  hub.set_at_rest(status.at_rest);
  hub.set_voting(status.voting);
  if (status.leader) hub.set_leader(*status.leader);
  hub.set_waiting_for(status.waiting_for);
  hub.set_refused_change(status.refused_change);
  hub.set_period_s(static_cast<float>(rates.period_s));
  hub.set_goodput_tokens_s(static_cast<float>(rates.goodput_tokens_s));
  hub.set_trained_tokens_s(static_cast<float>(rates.trained_tokens_s));
  *hub.mutable_build() = OwnBuild();
  hub.set_machine(status.machine);
  AddMachines(status, config.regions.at(status.self).machines, hub);
  hub.set_listed_regions(static_cast<std::uint32_t>(config.regions.size()));
  hub.set_removed_regions(RemovedRegions(config));
  for (const StartKey& key : StartKeys(config)) hub.add_start_keys(key.digest);
  AddFileWarnings(status, config, hub);
  AddCaps(status.region, config.regions.at(status.self), hub);
  if (status.credentials) AddWarnings(*status.credentials, hub);
  for (const std::string& trouble : status.host_troubles) hub.add_warnings(trouble);
  if (!status.lacking.empty()) hub.add_warnings(status.lacking);
  AddWarnings(status.damage, hub);
  AddWarnings(status.divergence, hub);
  if (rates.refused_share >= kLosingShare) {
    hub.add_warnings(fmt::format(
        "it is losing its work: {:.0f}% of the last minute's was refused; its sites' logs say why",
        100 * rates.refused_share));
  }
  AddVersions(status, hub);
  AddLink(status, rates, config, hub);
  AddSites(status.region, hub);
  return hub;
}

void KeepTroubledSites(proto::HubSummary& hub, int most) {
  auto& sites = *hub.mutable_sites();
  const auto rank = [](const SiteSummary* site) {
    return std::pair(site->reason().empty() && site->state() == SiteSummary::TRAINING,
                     site->state() == SiteSummary::QUARANTINED ? -1 : int{site->state()});
  };
  std::stable_sort(sites.pointer_begin(), sites.pointer_end(),
                   [&](const auto* left, const auto* right) { return rank(left) < rank(right); });
  int kept = 0;
  while (kept < std::min(most, sites.size()) && !rank(&sites.Get(kept)).first) ++kept;
  sites.DeleteSubrange(kept, sites.size() - kept);
}

bool IsValid(const proto::HubSummary& hub) {
  const auto known = [](const SiteSummary& site) {
    return SiteSummary::State_IsValid(site.state());
  };
  const std::array figures{hub.version_age_s(),    hub.fetched_share(),    hub.period_s(),
                           hub.goodput_tokens_s(), hub.trained_tokens_s(), hub.budget_mbit_s(),
                           hub.link_mbit_s(),      hub.out_mbit_s(),       hub.in_mbit_s()};
  return std::cmp_equal(hub.site_counts_size(), kSiteStates.size()) &&
         std::cmp_less(hub.machine(), hub.machines_size()) &&
         std::ranges::all_of(hub.sites(), known) &&
         std::ranges::all_of(figures, [](float figure) { return std::isfinite(figure); });
}

bool IsValid(const proto::Picture& picture) {
  return std::cmp_less(picture.self(), picture.regions_size()) &&
         picture.regions(static_cast<int>(picture.self())).has_hub() &&
         picture.stripes() <= kMaxStripes &&
         std::ranges::all_of(picture.regions(), [](const proto::Picture::Region& region) {
           return !region.has_hub() || IsValid(region.hub());
         });
}

}  // namespace headwater
