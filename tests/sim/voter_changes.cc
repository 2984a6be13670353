// An operator who keeps replacing the voters, and a leader that is struck in each change.
#include <algorithm>

#include "ledger/orders.h"
#include "sim/nemesis.h"

namespace headwater::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeToChange = 90s;
// Longer than any wish lasts.
constexpr Duration kTimeToForget = 20s;

}  // namespace

void Nemesis::BeginChanges() {
  changing_voters_ = true;
  KeepChanging();
  WatchChanges();
}

// The longest serving voter goes, and the region that has waited longest comes.
RegionId Nemesis::NextToChange() {
  const std::vector<Voters>& sets = world_.voter_sets();
  const std::uint32_t most = std::min(kMaxVoters, world_.regions().value());
  if (wanted_voters_ == 0 || random_.Chance(0.15))
    wanted_voters_ = std::min(most - 1, random_.OneOf<std::uint32_t>({3, 3, 3, 4, 5, 7}));
  const bool demotes = sets.back().size() > wanted_voters_;
  std::vector<RegionId> regions;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    if (sets.back().has(region) == demotes) regions.push_back(region);
  }
  random_.Shuffle(regions);
  if (random_.Chance(0.2)) return regions.front();
  return std::ranges::max(regions, {}, [&](RegionId region) {
    return std::find_if(sets.rbegin(), sets.rend(),
                        [&](const Voters& set) { return set.has(region) != demotes; });
  });
}

void Nemesis::KeepChanging() {
  if (!changing_voters_) return;
  world_.After(random_.Seconds(0.1, 0.5), [this] { KeepChanging(); });
  const Voters voters = world_.voter_sets().back();
  for (HostId host = 0; voters.changes == 0 && host < world_.regions(); ++host)
    first_disks_[host] = world_.machine(host).disk;
  if (std::erase_if(wished_, [&](const Voters& set) { return set.changes <= voters.changes; }) >
      0) {
    to_change_.clear();
    ReturnToNamedMachines();
  }
  if (random_.Chance(to_change_.empty() ? 0.5 : 0.02)) {
    const RegionId region = NextToChange();
    if (WithinRollbacks(voters.Toggled(region), std::bind_front(&World::Impaired, &world_))) {
      world_.Trace(region, voters.has(region) ? "== is to be demoted" : "== is to be promoted");
      to_change_.push_back(region);
      wished_.push_back(voters.Toggled(region));
    }
  }
  for (const RegionId region : to_change_) AskToChange(region);
}

// A change that was open when the faults ended may name any number of machines that were replaced.
void Nemesis::ReturnToNamedMachines() {
  if (active_ || !world_.sound_disks()) return;
  for (const RegionId region : world_.voter_sets().back().list()) {
    if (HasNewestTenure(world_.region(region).holder)) continue;
    EndTakeovers(region);
    Boot(world_.region(region).holder);
  }
}

void Nemesis::AskToChange(RegionId region) {
  const Voters& voters = world_.voter_sets().back();
  proto::Order wish = VoteOrder(region, !voters.has(region));
  wish.set_seen(world_.chosen_size());
  world_.AfterOn(Victim(), {}, [wish](Process& process) { process.WishVoters(wish); });
}

// The blow falls between the first vote and the new voters' first manifests.
void Nemesis::WatchChanges() {
  if (!active_) return;
  world_.After(20ms, [this] { WatchChanges(); });
  if (!world_.change_is_open() || struck_changes_ >= world_.voter_sets().size()) return;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    const Process* process = world_.holder(region).process.get();
    if (process == nullptr || process->agreement().leader() != region) continue;
    struck_changes_ = world_.voter_sets().size();
    world_.After(random_.Seconds(0, random_.OneOf({0.1, 0.4, 2.0})), [this, region] {
      if (!active_) return;
      if (random_.Chance(0.3)) Partition();
      Crash(world_.region(region).holder,
            random_.OneOf({Loss::kProcess, Loss::kPower, Loss::kDisk, Loss::kRecentWrites}));
    });
  }
}

void Nemesis::FinishChanges() {
  const auto all_replaced = [this] {
    std::uint64_t always = UINT64_MAX;
    for (const Voters& voters : world_.voter_sets()) always &= voters.regions;
    return always == 0;
  };
  while (!all_replaced()) {
    const std::size_t sets = world_.voter_sets().size();
    World::Require(world_.RunUntil(kTimeToChange,
                                   [&] {
                                     Operate();
                                     return world_.voter_sets().size() > sets;
                                   }),
                   "with no faults, the voters can't be changed");
  }
  changing_voters_ = false;
  world_.RunUntil(kTimeToForget, [] { return false; });
  ReturnToNamedMachines();
}

void Nemesis::ChangeNow(RegionId region) {
  const std::size_t sets = world_.voter_sets().size();
  const auto changed = [&] {
    if (world_.voter_sets().size() > sets) return true;
    AskToChange(region);
    return false;
  };
  World::Require(world_.RunUntil(kTimeToChange, changed), "a dead voter can't be replaced");
}

std::vector<RegionId> Nemesis::ChangeAsHubsDie() {
  std::vector<RegionId> dead = world_.quorum().replicas();
  std::erase_if(dead, [this](RegionId region) {
    return world_.holder(region).process->agreement().leading();
  });
  random_.Shuffle(dead);
  const RegionId demoted = dead.back();
  dead.resize(world_.quorum().size() - world_.quorum().majority());
  for (const RegionId region : dead) {
    world_.Trace(region, "== dies just before a change");
    for (const HostId host : world_.HostsOf(region)) world_.Kill(host);
  }
  const bool allowed = world_.quorum().size() > kFewestVoters;
  for (RegionId asked = 0; allowed && asked < world_.regions(); ++asked) AskToChange(demoted);
  world_.RunUntil(kTimeToForget / 2, [] { return false; });
  return dead;
}

void Nemesis::Revive(const std::vector<RegionId>& regions) {
  for (const RegionId region : regions) Boot(world_.region(region).holder);
}

void Nemesis::ReplaceDeadVoters() {
  for (const RegionId dead : world_.voter_sets().back().list()) {
    if (world_.holder(dead).process) continue;
    for (RegionId region = 0; region < world_.regions(); ++region) {
      const Voters voters = world_.voter_sets().back();
      if (voters.has(region) || !world_.holder(region).process || voters.size() == kMaxVoters)
        continue;
      ChangeNow(region);
      break;
    }
    if (world_.quorum().size() > kFewestVoters) ChangeNow(dead);
  }
}

bool Nemesis::KnowsVoters(const Process& process) const {
  return process.agreement().ledger().seating().changes() == world_.voter_sets().back().changes;
}

bool Nemesis::WithinRollbacks(const Voters& voters, const std::function<bool(RegionId)>& is_bad) {
  const paxos::Quorum quorum(voters.list());
  return std::ranges::count_if(quorum.replicas(), is_bad) <= quorum.rollbacks();
}

}  // namespace headwater::sim
