// The faults that spares bring. A spare may take over at any moment, and what it replaces runs on.
#include <algorithm>

#include "sim/nemesis.h"

namespace headwater::sim {
namespace {

// Machines that hear each other again, or whose link is silent, stop well within this time.
constexpr double kLongestToStopS = 10;
constexpr Duration kTimeForEachStop = std::chrono::seconds(90);

bool Whole(const Machine& machine) {
  return machine.stripe_gone == decltype(machine.stripe_gone){};
}

}  // namespace

void Nemesis::TakeOver() { TakeOverIn(world_.RegionOf(Victim())); }

void Nemesis::TakeOverEverywhere() {
  for (RegionId region = 0; region < world_.regions(); ++region) {
    if (random_.Chance(0.7)) TakeOverIn(region);
  }
}

// As when the machines of each region have different uplinks: every spare is on the other side from
// the head that it replaces, and both heads run on.
void Nemesis::TakeOverAcrossAPartition() {
  std::uint64_t sides = 0;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    const HostId old = world_.region(region).holder;
    const std::optional<HostId> spare = CallSpare(region);
    sides |= std::uint64_t{1} << (spare && random_.Chance(0.5) ? *spare : old);
    if (!spare) continue;
    if (!Whole(world_.machine(old))) Retire(old, random_.Seconds(0, kLongestToStopS));
    Boot(*spare);
  }
  Split(sides, random_.Seconds(5, 25));
}

// The head comes back at some point of its spare's takeover, and the spare runs on.
void Nemesis::TakeBackAndVouch() {
  const HostId head = Victim();
  const RegionId region = world_.RegionOf(head);
  if (!world_.sound_disks() || world_.stripes() > 1) return;
  const std::optional<HostId> spare = CallSpare(region);
  if (!spare) return;
  world_.Kill(head);
  world_.machine(head).disk.LosePower(0);
  Boot(*spare);
  world_.After(random_.Seconds(0, 2), [this, head, region, spare = *spare] {
    if (!active_ || world_.region(region).holder != spare) return;
    MoveHub(head, 0);
    Strand(spare, head);
    Boot(head);
    for (int word = 0; word < 3; ++word) VouchIfTrue(head, Outage());
  });
}

bool Nemesis::TakeOtherCounters(HostId host) {
  std::vector<HostId> others = world_.HostsOf(world_.RegionOf(host));
  std::erase(others, host);
  const auto runs = [this](HostId other) { return world_.machine(other).process != nullptr; };
  if (std::ranges::any_of(others, runs)) return false;
  for (const HostId other : others) world_.machine(other).disk.LosePower(0);
  return true;
}

void Nemesis::StopHeadsForSpares() {
  if (world_.quorum().size() < kFewestVoters) return;
  const double chance = random_.OneOf({0.5, 1.0});
  const double within_s = random_.OneOf({0.0, 2.0, 10.0});
  std::size_t stopping = 0;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    if (!random_.Chance(chance)) continue;
    ++stopping;
    world_.After(random_.Seconds(0, within_s), [this, region, &stopping] {
      world_.Trace(region, "== is asked to stop, and has a spare");
      HandToSpare(world_.region(region).holder, [&stopping] { --stopping; });
    });
  }
  const std::size_t sets = world_.voter_sets().size();
  const auto changed = world_.voters_change() ? std::optional(NextToChange()) : std::nullopt;
  const auto all_vote = [&] {
    if (changed && world_.voter_sets().size() == sets) {
      AskToChange(*changed);
      return false;
    }
    return stopping == 0 && std::ranges::all_of(world_.quorum().replicas(), [this](RegionId id) {
             return world_.holder(id).process && Votes(*world_.holder(id).process);
           });
  };
  World::Require(world_.RunUntil(kTimeForEachStop * world_.regions().value(), all_vote),
                 "planned stops have stopped the run");
}

void Nemesis::HandToSpare(HostId head, const std::function<void()>& then) {
  world_.AfterOn(head, std::chrono::milliseconds(50), [=, this](Process& process) {
    if (!process.AskForTurn()) return HandToSpare(head, then);
    AwaitLeaving(head, Instant::max(), [=, this](bool finished) {
      World::Require(finished, "a head handed over before its work was judged");
      const HostId spare = (head + world_.regions()) % world_.hosts();
      world_.machine(spare).disk.LosePower(0);
      if (random_.Chance(0.8)) world_.machine(spare).disk.TakeCopy(0, world_.machine(head).disk, 0);
      MoveHub(spare, 0);
      world_.After(random_.Seconds(0, random_.OneOf({0.5, 3.0, 20.0})), [=, this] {
        Boot(spare);
        then();
      });
    });
  });
}

void Nemesis::TakeOverIn(RegionId region) {
  const HostId old = world_.region(region).holder;
  const std::optional<HostId> spare = CallSpare(region);
  if (!spare) return;
  Strand(old, *spare);
  Boot(*spare);
}

std::optional<HostId> Nemesis::CallSpare(RegionId region) {
  const HostId old = world_.region(region).holder;
  if (!world_.sound_disks() && !MayLoseDisk(old)) return std::nullopt;
  std::vector<HostId> spares = world_.HostsOf(region);
  std::erase(spares, old);
  const HostId spare = spares[random_.Below(spares.size())];
  world_.Kill(spare);
  // Unless it was fenced or rebooted, its counter still vouches for its disk.
  if (random_.Chance(0.5)) world_.machine(spare).disk.LosePower(0);

  std::optional<StripeId> replaced = OneStripe();
  if (world_.sound_disks()) replaced = whole_hubs_move_ ? std::nullopt : std::optional(0);
  world_.Trace(spare, "== replaces " + (replaced ? "stripe " + std::to_string(*replaced) : "all") +
                          " of " + std::to_string(old));
  if (world_.copies() && random_.Chance(0.8)) {
    world_.machine(spare).disk.TakeCopy(replaced.value_or(0), world_.machine(old).disk,
                                        random_.OneOf({0, 0, 1, 5}));
  }
  MoveHub(spare, replaced);
  return spare;
}

void Nemesis::MoveHub(HostId spare, std::optional<StripeId> replaced) {
  Region& region = world_.region(world_.RegionOf(spare));
  const HostId old = std::exchange(region.holder, spare);
  Machine& from = world_.machine(old);
  Machine& to = world_.machine(spare);
  region.changing = true;
  from.fuse.reset();
  for (StripeId stripe = 0; stripe < world_.stripes(); ++stripe) {
    if (replaced.value_or(stripe) == stripe) continue;
    std::swap(from.disk.stripes.at(stripe), to.disk.stripes.at(stripe));
    std::swap(from.kept.at(stripe), to.kept.at(stripe));
    from.stripe_gone.at(stripe) = from.process != nullptr;
  }
  if (replaced.value_or(0) != 0) {
    std::swap(from.disk.journal, to.disk.journal);
    std::swap(from.head, to.head);
    std::swap(from.bad_disk, to.bad_disk);
    std::swap(old_disks_[old], old_disks_[spare]);
  }
  // A head that needs no recovery may lack payloads that it has voted for.
  to.rotten = !world_.sound_disks();
}

void Nemesis::Strand(HostId old, HostId spare) {
  Machine& machine = world_.machine(old);
  if (!machine.process) return;
  const Duration duration = random_.Seconds(0, random_.OneOf({3.0, 10.0, 25.0}));
  switch (random_.Below(6)) {
    case 0:
      return world_.Kill(old);
    case 1:
      machine.paused_until = std::max(machine.paused_until, world_.now() + duration);
      break;
    case 2:
      Split(std::uint64_t{1} << old, duration);
      break;
    case 3:
      Split((random_.Next() | std::uint64_t{1} << old) & ~(std::uint64_t{1} << spare), duration);
      break;
    case 4:  // It keeps one other region to itself.
      Split(std::uint64_t{1} << old | std::uint64_t{1} << Victim(), duration);
      break;
    default:
      break;
  }
  if (!Whole(machine)) Retire(old, duration + random_.Seconds(0, kLongestToStopS));
}

void Nemesis::Retire(HostId host, Duration delay) {
  world_.After(delay, [this, host, life = world_.machine(host).life] {
    if (world_.machine(host).life != life || world_.region(world_.RegionOf(host)).holder == host) {
      return;
    }
    world_.Trace(host, "== is fenced");
    world_.Kill(host);
  });
}

void Nemesis::Notice(HostId host) {
  const RegionId id = world_.RegionOf(host);
  Region& region = world_.region(id);
  if (region.changing && Settled(id)) region.changing = false;
  if (!world_.machine(host).process->superseded()) return;
  // A real one takes a moment to stop, too.
  world_.After(random_.Seconds(0, 0.1), [this, host, life = world_.machine(host).life] {
    if (world_.machine(host).life != life) return;
    world_.Trace(host, "== is superseded");
    world_.Kill(host);
    if (!active_) return Boot(host);
    world_.After(Outage(), [this, host] {
      if (active_) Boot(host);
    });
  });
}

// Among the present voters, or would if it were promoted.
bool Nemesis::Votes(const Process& process) const {
  if (!world_.voters_change()) return process.agreement().voting();
  return KnowsVoters(process) && process.agreement().fit_to_vote();
}

// A replaced head that votes can only yield, so it may run on.
bool Nemesis::Settled(RegionId region) {
  const Machine& holder = world_.holder(region);
  if (!holder.process || !Votes(*holder.process)) return false;
  // An open change may name the machine that this one replaces.
  if (world_.change_is_open()) return false;
  const proto::AcceptorRecord record = holder.disk.Record();
  const bool saved = record.changes() == world_.voter_sets().back().changes;
  if ((saved ? record.epoch() : 0) < world_.region(region).newest) return false;
  return std::ranges::all_of(world_.HostsOf(region), [&](HostId host) {
    const Machine& other = world_.machine(host);
    return &other == &holder || !other.process || other.stripe_gone.front() ||
           (Votes(*other.process) && other.process->agreement().voting());
  });
}

bool Nemesis::HasNewestTenure(HostId host) {
  const std::uint64_t own = world_.TenureOf(host);
  return std::ranges::all_of(world_.HostsOf(world_.RegionOf(host)),
                             [&](HostId other) { return world_.TenureOf(other) <= own; });
}

// Past r, or with two replicas, a region may have to go back to the machine that has its data.
void Nemesis::EndTakeovers(RegionId id) {
  const Region& region = world_.region(id);
  const std::vector<HostId> hosts = world_.HostsOf(id);
  const bool fixed = !paxos::HeadsMayMove(world_.quorum().size());
  const HostId best = std::ranges::max(hosts, {}, [this](HostId host) {
    const Machine& machine = world_.machine(host);
    return std::pair(world_.TenureOf(host), machine.head == 0);
  });
  if ((!world_.sound_disks() && !fixed) || !world_.quorum().VoterIdOf(id)) {
    for (const HostId host : hosts) Retire(host, random_.Seconds(0, kLongestToStopS));
    return;
  }
  for (const HostId host : hosts) {
    if (host != best || host != region.holder) world_.Kill(host);
  }
  if (best == region.holder) return;
  world_.Trace(best, "== gets the hub back");
  MoveHub(best, whole_hubs_move_ ? std::nullopt : std::optional<StripeId>(0));
}

}  // namespace headwater::sim
