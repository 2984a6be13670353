#include "monitor/diagnosis.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <system_error>

#include "monitor/builds.h"
#include "monitor/health_notes.h"
#include "monitor/summary.h"

namespace headwater {
namespace {

using proto::HubSummary;
using proto::Picture;
using Region = Picture::Region;

// A link's pace starts at about 90% of its budget.
constexpr double kThinShare = 0.5;
// Longer than a reboot, or a machine's replacement.
constexpr double kLongDeadS = 30 * 60;

bool Leads(const Picture& picture, std::uint32_t id) {
  const HubSummary& hub = picture.regions(static_cast<int>(id)).hub();
  return hub.has_leader() && hub.leader() == id;
}

template <typename Test>
std::string NamesWhere(const Picture& picture, const Test& test) {
  std::vector<std::string> names;
  for (const Region& region : picture.regions()) {
    if (!region.removed() && test(region)) names.push_back(region.name());
  }
  return fmt::to_string(fmt::join(names, ", "));
}

// The first hub that is held up, of those that pass the test, with its reason.
template <typename Test>
std::string FirstReason(const Picture& picture, const Test& test) {
  for (const Region& region : picture.regions()) {
    if (!region.hub().waiting_for().empty() && test(region)) {
      return fmt::format(" At {}, {}.", region.name(), region.hub().waiting_for());
    }
  }
  return "";
}

bool HasFullDisk(const Region& region) {
  return region.hub().waiting_for().ends_with(std::generic_category().message(ENOSPC));
}

std::set<std::uint32_t> Lingering(const Picture& picture) {
  std::set<std::uint32_t> ids;
  for (const Region& region : picture.regions()) {
    ids.insert(region.hub().lingering().begin(), region.hub().lingering().end());
  }
  return ids;
}

// A deposed leader may still think that it leads, so the one with the longest ledger counts.
void FindLeader(const Picture& picture, Diagnosis& found) {
  const HubSummary* best = nullptr;
  for (const Region& region : picture.regions()) {
    const HubSummary& hub = region.hub();
    if (hub.has_leader() && (best == nullptr || hub.ledger_size() > best->ledger_size()))
      best = &hub;
  }
  if (best != nullptr) found.leader = NameOf(picture, best->leader());
}

bool SpeakAlike(const HubSummary& one, const HubSummary& other) {
  return !one.has_build() || !other.has_build() ||
         one.build().hub_protocol() == other.build().hub_protocol();
}

void AddUp(const Picture& picture, Diagnosis& found) {
  const auto leader = std::ranges::find_if(
      picture.regions(), [&](const Region& region) { return region.name() == found.leader; });
  for (const Region& region : picture.regions()) {
    found.replicas += region.replica() ? 1 : 0;
    if (!region.has_hub()) continue;
    const HubSummary& hub = region.hub();
    // One that is cut off from the leader has only the right to vote.
    if (leader == picture.regions().end() || (hub.has_leader() && SpeakAlike(hub, leader->hub())))
      found.voting += region.replica() && hub.voting() ? 1 : 0;
    found.working_sites += WorkingSites(hub.site_counts());
    found.trained_tokens_s += hub.trained_tokens_s();
    if (hub.has_chosen_version()) {
      found.version = std::max(found.version.value_or(0), hub.chosen_version());
    }
  }
}

// A hub that has just caught up or started takes an old version for new, so the oldest age counts.
void FindPace(const Picture& picture, Diagnosis& found) {
  std::optional<std::pair<std::uint64_t, double>> newest;
  std::uint64_t paced_at = 0;
  for (const Region& region : picture.regions()) {
    const HubSummary& hub = region.hub();
    if (!hub.has_applied()) continue;
    const std::pair<std::uint64_t, double> own(hub.applied().number(),
                                               hub.version_age_s() + region.heard_s_ago());
    newest = std::max(newest.value_or(own), own);
    const bool leads = region.name() == found.leader;
    if (hub.period_s() > 0 && (leads || own.first > paced_at)) {
      paced_at = leads ? UINT64_MAX : own.first;
      found.period_s = hub.period_s();
      found.goodput_tokens_s = hub.goodput_tokens_s();
    }
  }
  if (newest) found.version_age_s = newest->second;
}

void Conclude(Diagnosis& found, std::string state, std::string why, std::string action) {
  found.state = std::move(state);
  found.why = std::move(why);
  found.action = std::move(action);
}

void ExplainNoMajority(const Picture& picture, Diagnosis& found) {
  if (const std::string hidden = HiddenByProtocol(picture); !hidden.empty()) {
    return Conclude(
        found, "unknown",
        fmt::format("The hubs of {} speak another protocol, and the run may be going on there.",
                    hidden),
        "Ask them with their own build's `headwater status`. Then follow upgrades.md.");
  }
  if (const std::string mismatch = HubProtocolMismatch(picture); !mismatch.empty()) {
    return Conclude(found, "stalled", fmt::format("The {}.", mismatch),
                    "Give a majority of the replicas the same build, as in upgrades.md.");
  }
  const int majority = found.replicas / 2 + 1;
  if (found.voting >= majority) {
    return Conclude(found, "stalled", "The replicas are electing a leader.",
                    "Wait a few seconds. If it lasts, check the links between hubs.");
  }
  const std::string silent = NamesWhere(
      picture, [](const Region& region) { return region.replica() && !region.has_hub(); });
  const std::string why =
      fmt::format("A version needs {} of the {} replicas, and {} can vote.{}", majority,
                  found.replicas, found.voting, FirstReason(picture, [](const Region& region) {
                    return region.replica() && !region.hub().voting();
                  }));
  Conclude(
      found, "stalled", why,
      silent.empty()
          ? "Every replica answers. Wait while they recover, or mend what their notes name. If "
            "their disks are lost, follow 'A majority is gone' in runbook.md."
          : fmt::format("Start the hubs of {}. If they run, mend their "
                        "links to {}: the run may be going on without it.",
                        silent, NameOf(picture, picture.self())));
}

// Only a hub knows whether the run begins from given weights or a backup. See Head::waiting_for.
void ExplainNoVersion(const Picture& picture, Diagnosis& found) {
  constexpr std::string_view kMustBe = "it must be ";
  for (const Region& region : picture.regions()) {
    const std::string& reason = region.hub().waiting_for();
    if (const std::size_t at = reason.find(kMustBe); at != std::string::npos) {
      return Conclude(found, "starting", "The run has no version 0 yet.",
                      fmt::format("Version 0 must be {}.", reason.substr(at + kMustBe.size())));
    }
  }
  Conclude(found, "starting", "The run has no version 0 yet.",
           "Start a site: the first to join gives its weights.");
}

void ExplainDrain(const Picture& picture, Diagnosis& found) {
  const std::string thawed = NamesWhere(
      picture, [](const Region& region) { return region.has_hub() && !region.hub().frozen(); });
  Conclude(found, "drained",
           fmt::format(
               "`headwater drain` has told the hubs to take no more updates. {}{}",
               thawed.empty() ? "The run is frozen, so the work of a site that leaves is refused."
                              : "A site that leaves still hands its work in, which makes new "
                                "versions. `headwater drain --freeze` stops that too.",
               found.working_sites > 0 ? " Sites train on, and keep their steps meanwhile." : ""),
           "Go on with `headwater resume`. Nothing else ends a drain, not even a restart.");
}

void ExplainState(const Picture& picture, Diagnosis& found) {
  const HubSummary& own = picture.regions(static_cast<int>(picture.self())).hub();
  if (!picture.surveyed() && !found.leader) {
    const bool waits = !own.waiting_for().empty();
    return Conclude(found, "unknown",
                    waits ? fmt::format("The hub of {} can't ask the others yet: {}.",
                                        NameOf(picture, picture.self()), own.waiting_for())
                          : "This machine is not its hub's head, so it sees only itself.",
                    waits ? "Mend that, or ask in another region."
                          : "Look at the head's page, or run `headwater status`.");
  }
  const auto abstaining = std::ranges::count_if(picture.regions(), [](const Region& region) {
    return region.replica() && region.has_hub() && !region.hub().voting();
  });
  if (!found.leader || found.replicas - abstaining <= found.replicas / 2) {
    return ExplainNoMajority(picture, found);
  }
  if (!found.version) return ExplainNoVersion(picture, found);
  const auto takes_updates = [](const Region& region) {
    return region.hub().recovered() && !region.hub().drained();
  };
  if (own.drained() && NamesWhere(picture, takes_updates).empty() && Lingering(picture).empty())
    return ExplainDrain(picture, found);
  const bool overdue = IsOverdue(found.version_age_s.value_or(0), found.period_s);
  const bool all_heard = NamesWhere(picture, std::not_fn(&Region::has_hub)).empty();
  // Sites may be training in a region that didn't answer.
  if (found.working_sites == 0 && (all_heard || overdue || found.period_s == 0)) {
    const std::string waiting = NamesWhere(picture, [](const Region& region) {
      return region.has_hub() && region.hub().site_counts(proto::SiteSummary::WAITING) > 0;
    });
    if (!waiting.empty()) {
      return Conclude(found, "idle", fmt::format("Sites in {} wait for samples.", waiting),
                      "Look for a hung site, or a region that is drained, quarantined or out of "
                      "reach. It may hold the last samples of the pass.");
    }
    return Conclude(found, "idle", "No site is training.",
                    "Start sites. If they run, see why they were removed, refused or quarantined.");
  }
  if (overdue) {
    return Conclude(
        found, "stalled",
        fmt::format("No version has come for {:.0f} s.{}", found.version_age_s.value_or(0),
                    found.trained_tokens_s == 0
                        ? " The sites are there, but they deliver no updates."
                        : FirstReason(picture, std::mem_fn(&Region::has_hub))),
        found.trained_tokens_s == 0
            ? "Check that their training loops run, and whether their updates are refused."
            : fmt::format("Mend what the notes name. The log of {} says whom it waits for.",
                          *found.leader));
  }
  if (*found.version == 0 || !found.version_age_s) {
    return Conclude(found, "starting", "The next version is being made.", "Wait for it.");
  }
  found.state = "advancing";
}

void NoteMachines(const Picture& picture, const HubSummary& hub, std::vector<std::string>& notes) {
  for (int id = 0; id < hub.machines_size(); ++id) {
    const proto::MachineSummary& machine = hub.machines(id);
    if (machine.up()) continue;
    notes.push_back(fmt::format(
        "machine {} at {}{} doesn't answer; start it or a replacement, as {}", id, machine.host(),
        machine.has_stripe() ? fmt::format(", with stripe {},", machine.stripe()) : "",
        std::cmp_less(id, picture.stripes()) ? fmt::format("--stripe {}", id)
                                             : fmt::format("--spare {}", id - picture.stripes())));
  }
}

void NoteLinks(const Picture& picture, const HubSummary& hub, std::vector<std::string>& notes) {
  if (!hub.refused_change().empty()) {
    notes.push_back("its cluster file is not all in force: " + hub.refused_change());
  }
  for (const proto::RefusalSummary& refused : hub.refused_peers()) {
    notes.push_back(fmt::format("it can't work with {}: {}", refused.peer(), refused.cause()));
  }
  std::vector<std::string> cut;
  for (const std::uint32_t id : hub.no_direct_path()) {
    if (std::cmp_greater_equal(id, picture.regions_size())) continue;
    // A hub that lacks a stripe has no paths at all, and its own note says why.
    const Region& other = picture.regions(static_cast<int>(id));
    if (!SpeakAlike(hub, other.hub())) continue;
    if (other.has_hub() && std::cmp_greater_equal(StripesUp(other.hub()), picture.stripes())) {
      cut.push_back(other.name());
    }
  }
  if (!cut.empty()) {
    notes.push_back(fmt::format("it has no direct path to {}; check routes and firewalls",
                                fmt::join(cut, ", ")));
  }
  if (hub.link_mbit_s() > 0 && hub.link_mbit_s() < kThinShare * hub.budget_mbit_s()) {
    notes.push_back(fmt::format("its link delivers only {:.4g} of its budget of {:.6g} Mbit/s",
                                hub.link_mbit_s(), hub.budget_mbit_s()));
  }
}

std::vector<std::string> NotesOn(const Picture& picture, const Region& region,
                                 const Diagnosis& found) {
  if (!region.has_hub()) {
    return region.error().empty() ? std::vector<std::string>() : std::vector{region.error()};
  }
  const HubSummary& hub = region.hub();
  std::vector<std::string> notes;
  if (!hub.waiting_for().empty() && (found.version || !hub.has_leader())) {
    notes.push_back(hub.waiting_for());
  }
  const std::optional<std::uint64_t> lag = LagOf(hub, found);
  // A summary is older than the newest one by as much as it was heard earlier.
  const double since = found.period_s > 0 ? (region.heard_s_ago() + 1) / found.period_s : 0;
  if (hub.has_fetched_share() && (!lag || *lag > kUsualLag)) {
    notes.push_back(
        fmt::format("it has fetched {:.0f}% of what it needs next", 100 * hub.fetched_share()));
  } else if (notes.empty() && static_cast<double>(lag.value_or(0)) > kUsualLag + since) {
    notes.push_back(fmt::format("it is {} versions behind", lag.value_or(0)));
  }
  notes.insert(notes.end(), hub.warnings().begin(), hub.warnings().end());
  NoteMachines(picture, hub, notes);
  NoteLinks(picture, hub, notes);
  return notes;
}

void NoteLostVoters(const Picture& picture, Diagnosis& found) {
  for (const Region& region : picture.regions()) {
    const bool dead = !region.has_hub() && region.out_of_reach_s() >= kLongDeadS;
    if (!region.replica() || !(region.removed() || dead)) continue;
    if (!found.leader && region.removed()) {
      found.notes.push_back(
          {region.name(),
           "the cluster file removes it. Unless it was demoted, take `removed` out "
           "of its table in every hub's file, and start all hubs again"});
    }
    if (!found.leader) continue;
    found.notes.push_back(
        {region.name(),
         fmt::format("it has a vote, but {}. To replace it, `headwater promote` another region, "
                     "and then run `headwater demote DIR --region {}`",
                     region.removed() ? "the cluster file removes it"
                                      : fmt::format("has been out of reach for {:.0f} minutes",
                                                    region.out_of_reach_s() / 60),
                     region.name())});
  }
}

}  // namespace

Diagnosis Diagnose(const Picture& picture) {
  Diagnosis found;
  FindLeader(picture, found);
  AddUp(picture, found);
  FindPace(picture, found);
  ExplainState(picture, found);
  const proto::RunHealth& health = picture.health();
  if (!health.recent().empty()) found.newest = *health.recent().rbegin();
  if (health.has_spike()) found.spike = health.spike();
  if (health.has_good_version()) found.good_version = health.good_version();
  found.figures.assign(health.figures().begin(), health.figures().end());
  found.notes = HealthNotes(picture);
  if (const std::string doubt = DoubtOf(picture); !doubt.empty()) {
    found.in_doubt = true;
    found.notes.insert(found.notes.begin(), {"", doubt});
  }
  if (found.leader && found.voting < found.replicas && found.voting == found.replicas / 2 + 1) {
    found.notes.push_back({"", "the loss of one more replica would stop the run"});
  }
  if (const std::string mismatch = HubProtocolMismatch(picture); !mismatch.empty()) {
    found.notes.push_back({"", mismatch + "; finish the upgrade"});
  }
  NoteLostVoters(picture, found);
  if (!NamesWhere(picture, HasFullDisk).empty()) {
    found.notes.push_back(
        {"",
         "a disk is full: give it room. To delete old versions, unpin them, lower "
         "`history` in every hub's file, and restart the hubs"});
  }
  for (const std::uint32_t id : Lingering(picture)) {
    found.notes.push_back({NameOf(picture, id),
                           "it is removed, but still takes part, for up to two minutes; install "
                           "the cluster file there, or stop its hub"});
  }
  for (const Region& region : picture.regions()) {
    for (std::string& text : NotesOn(picture, region, found)) {
      found.notes.push_back({region.name(), std::move(text)});
    }
  }
  return found;
}

std::string NameOf(const Picture& picture, std::uint32_t region) {
  return std::cmp_less(region, picture.regions_size())
             ? picture.regions(static_cast<int>(region)).name()
             : fmt::format("region {}", region);
}

std::string RoleOf(const Picture& picture, std::uint32_t region) {
  if (!picture.regions(static_cast<int>(region)).has_hub()) return "unreachable";
  const HubSummary& hub = picture.regions(static_cast<int>(region)).hub();
  if (!IsHead(hub)) {
    return hub.machines(static_cast<int>(hub.machine())).has_stripe() ? "stripe" : "spare";
  }
  if (!hub.recovered()) return "recovering";
  if (Leads(picture, region)) return "leader";
  return hub.voting() ? "voter" : "follower";
}

std::optional<std::uint64_t> LagOf(const HubSummary& hub, const Diagnosis& diagnosis) {
  if (!hub.has_applied() && !hub.has_rebuilt_version()) return std::nullopt;
  const std::uint64_t own = std::max(hub.applied().number(), hub.rebuilt_version());
  return std::max(diagnosis.version.value_or(0), own) - own;
}

bool IsHead(const HubSummary& hub) {
  const proto::MachineSummary& own = hub.machines(static_cast<int>(hub.machine()));
  return own.has_stripe() && own.stripe() == 0;
}

int StripesUp(const HubSummary& hub) {
  return static_cast<int>(std::ranges::count_if(
      hub.machines(), [](const auto& machine) { return machine.up() && machine.has_stripe(); }));
}

int SparesUp(const HubSummary& hub) {
  return static_cast<int>(std::ranges::count_if(hub.machines(), &proto::MachineSummary::up)) -
         StripesUp(hub);
}

}  // namespace headwater
