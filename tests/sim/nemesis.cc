#include "sim/nemesis.h"

#include <algorithm>
#include <array>

#include "sim/rot.h"

namespace headwater::sim {
namespace {

constexpr std::size_t kOldDisksKept = 3;
// As `headwater serve` allows by default.
constexpr Duration kLongCut = std::chrono::seconds(60);
// Longer than any state that only passes.
constexpr Duration kOperatorsDelay = std::chrono::seconds(10);
constexpr Duration kTimeToStop = std::chrono::seconds(60);

std::string For(Duration duration) { return " for " + std::to_string(ToSeconds(duration)) + " s"; }

std::string Naming(std::optional<StripeId> stripe) {
  return stripe ? "stripe " + std::to_string(*stripe) + " " : "";
}

}  // namespace

Nemesis::Nemesis(World& world, Cluster& cluster)
    : world_(world),
      cluster_(cluster),
      random_(world.random()),
      mean_gap_s_(random_.OneOf({0.3, 0.7, 1.5, 4.0})),
      old_disks_(world.hosts()) {
  world.weather() = {.loss = random_.OneOf({0.0, 0.0, 0.02, 0.15}),
                     .doubling = random_.OneOf({0.0, 0.02, 0.2}),
                     .lateness = random_.OneOf({0.0, 0.02, 0.15}),
                     .store_errors = random_.OneOf({0.0, 0.0, 0.02}),
                     .workers_survive = true};
  for (const Fault fault :
       {&Nemesis::CutOneWay, &Nemesis::CutSomeLinks, &Nemesis::Isolate, &Nemesis::Partition,
        &Nemesis::StallLinks, &Nemesis::Pause, &Nemesis::CrashProcess, &Nemesis::CutPower,
        &Nemesis::WipeDisk, &Nemesis::RestoreOldDisk, &Nemesis::FlipBit, &Nemesis::Stop,
        &Nemesis::Drain, &Nemesis::Wish}) {
    faults_.insert(faults_.end(), random_.OneOf<std::size_t>({0, 0, 2, 6}), fault);
  }
  if (world.stripes() > 1)
    faults_.insert(faults_.end(), random_.OneOf<std::size_t>({0, 3, 10, 30}), &Nemesis::LoseWorker);
  if (faults_.empty() || random_.Chance(0.3)) faults_.push_back(&Nemesis::RestartEverything);
  if (!world.spares() && random_.Chance(0.3)) faults_.push_back(&Nemesis::RebootAndVouch);
  if (world.vouching()) faults_.insert(faults_.end(), 10, &Nemesis::RebootAndVouch);
  if (world.vouching()) faults_.insert(faults_.end(), 10, &Nemesis::TakeBackAndVouch);
  if (world.uneven()) {
    for (const Fault fault : {&Nemesis::CrashLoop, &Nemesis::HangLoops, &Nemesis::ChangeRoutes}) {
      faults_.insert(faults_.end(), random_.OneOf<std::size_t>({1, 3}), fault);
    }
  }
  if (world.rot()) {
    world.weather().flips = random_.OneOf({0.0, 0.02, 0.1});
    for (const Fault fault : {&Nemesis::Rot, &Nemesis::RotAndRestart, &Nemesis::ForgeCheckpoint}) {
      faults_.insert(faults_.end(), random_.OneOf<std::size_t>({1, 3, 8}), fault);
    }
  }
  if (world.spares()) {
    world.weather().misrouting = random_.OneOf({0.0, 0.1, 0.5});
    whole_hubs_move_ = random_.Chance(0.5);
    faults_.insert(faults_.end(), random_.OneOf<std::size_t>({3, 10, 30}), &Nemesis::TakeOver);
    for (const Fault fault : {&Nemesis::TakeOverEverywhere, &Nemesis::TakeOverAcrossAPartition}) {
      faults_.insert(faults_.end(), random_.OneOf<std::size_t>({0, 2}), fault);
    }
  }
  for (RegionId region = 0; region < world.regions(); ++region) {
    world.After(random_.Seconds(0, random_.Chance(0.1) ? 20 : 1), [this, region] {
      if (active_) Boot(region);
    });
  }
  StrikeOnceBegun(/*at_once=*/random_.Chance(0.3));
  if (world.voters_change()) BeginChanges();
}

void Nemesis::Relent() {
  world_.Trace(0, "== faults end");
  active_ = false;
  asked_since_ = world_.now();
  world_.weather() = {};
  for (HostId host = 0; host < world_.hosts(); ++host) {
    for (HostId to = 0; to < world_.hosts(); ++to) {
      world_.link(host, to) = {.delay = world_.link(host, to).delay};
    }
    world_.machine(host).fuse.reset();
    const bool stopping = stopping_.contains(host) && stopping_[host] == world_.machine(host).life;
    if (stopping && world_.machine(host).process) world_.Kill(host);
  }
  for (RegionId region = 0; region < world_.regions(); ++region) {
    if (world_.spares()) EndTakeovers(region);
    Boot(world_.region(region).holder);
  }
}

void Nemesis::Operate() {
  const auto asks = [this](RegionId region, std::string_view what) {
    const Process* process = world_.holder(region).process.get();
    return process != nullptr && process->waiting_for().find(what) != std::string::npos;
  };
  const std::vector<RegionId> replicas =
      Voters{.regions = world_.choosers().regions | world_.voter_sets().back().regions}.list();
  const bool asked = std::ranges::any_of(
      replicas, [&](RegionId region) { return asks(region, "waits for an operator"); });
  // With no disk lost, damaged or replaced, waiting for an operator would be a bug.
  const bool due = std::ranges::any_of(replicas, std::bind_front(&World::Impaired, &world_));
  if (!asked || !due) asked_since_ = world_.now();
  if (world_.now() - asked_since_ < kOperatorsDelay) return;
  for (const RegionId region : replicas) {
    const HostId host = world_.region(region).holder;
    if (HasNewestTenure(host)) VouchIfTrue(host, {});
  }
}

void Nemesis::StopSome() {
  const double chance = random_.OneOf({0.0, 0.4, 1.0});
  const RegionId surely = world_.RegionOf(Victim());
  std::size_t stopping = 0;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    if (region != surely && !random_.Chance(chance)) continue;
    ++stopping;
    world_.Trace(region, "== is asked to stop");
    const Instant deadline = world_.now() + kTimeToStop;
    AwaitLeaving(
        world_.region(region).holder, deadline, [this, &stopping, deadline](bool finished) {
          World::Require(world_.now() < deadline, "with no faults, a hub took too long to stop");
          World::Require(finished, "with no faults, a hub stopped before its work was judged");
          --stopping;
        });
  }
  world_.RunUntil(2 * kTimeToStop, [&] { return stopping == 0; });
  for (RegionId region = 0; region < world_.regions(); ++region) Boot(world_.region(region).holder);
}

void Nemesis::AwaitLeaving(HostId host, Instant deadline,
                           const std::function<void(bool finished)>& then) {
  world_.AfterOn(host, std::chrono::milliseconds(100), [=, this](Process& process) {
    if (!process.Leave() && world_.now() < deadline) return AwaitLeaving(host, deadline, then);
    world_.After({}, [=, this, &process, life = world_.machine(host).life] {
      if (world_.machine(host).life != life || !world_.machine(host).process) return;
      const bool finished = process.finished();
      world_.Trace(host, "== has stopped");
      world_.Kill(host);
      then(finished);
    });
  });
}

void Nemesis::Stop() {
  const HostId host = Victim();
  if (!world_.machine(host).process) return;
  world_.Trace(host, "== is asked to stop");
  stopping_[host] = world_.machine(host).life;
  AwaitLeaving(host, world_.now() + Outage(), [this, host](bool /*finished*/) {
    world_.After(Outage(), [this, host] {
      if (active_) Boot(host);
    });
  });
}

void Nemesis::Wish() {
  const HostId host = Victim();
  world_.Trace(host, "== is asked to pin or restore");
  world_.AfterOn(host, {}, [this](Process& process) { process.Wish(random_); });
}

void Nemesis::Drain() {
  const HostId host = Victim();
  if (!world_.machine(host).process) return;
  const Duration duration = Outage();
  Region& region = world_.region(world_.RegionOf(host));
  region.drained = true;
  region.freezes = ++drains_ % 2 == 0;
  world_.Trace(host, (region.freezes ? "== is frozen" : "== is drained") + For(duration));
  world_.After(duration, [&region] { region.drained = false; });
}

bool Nemesis::KillMinority() {
  const paxos::Quorum& quorum = world_.quorum();
  std::vector<RegionId> victims = quorum.replicas();
  random_.Shuffle(victims);
  std::stable_partition(victims.begin(), victims.end(), [&](RegionId region) {
    return world_.holder(region).process->agreement().leading();
  });
  victims.resize(quorum.size() - quorum.majority());
  for (const RegionId region : victims) {
    world_.Trace(region, "== killed for good");
    for (const HostId host : world_.HostsOf(region)) world_.Kill(host);
  }
  return !victims.empty();
}

// A first start needs every hub, so under faults most runs would never get beyond it.
void Nemesis::StrikeOnceBegun(bool at_once) {
  if (!at_once && !world_.begun())
    return world_.After(std::chrono::milliseconds(200), [this] { StrikeOnceBegun(false); });
  striking_ = true;
  world_.After(random_.Seconds(0, at_once ? 2 : 8), [this] { Strike(); });
}

void Nemesis::Strike() {
  if (!active_) return;
  CopyDisk(world_.region(random_.Below(world_.regions())).holder);
  (this->*faults_[random_.Below(faults_.size())])();
  world_.After(random_.Seconds(0, 2 * mean_gap_s_), [this] { Strike(); });
}

HostId Nemesis::Victim() {
  RegionId region = random_.Below(world_.regions());
  const Process* process = world_.holder(region).process.get();
  if (process != nullptr && random_.Chance(0.3)) {
    region = process->agreement().leader().value_or(region);
  }
  return world_.region(region).holder;
}

std::optional<StripeId> Nemesis::OneStripe() {
  if (world_.stripes() == 1 || random_.Chance(0.25)) return std::nullopt;
  return random_.Below(world_.stripes());
}

Duration Nemesis::Outage() { return random_.Seconds(0, random_.OneOf({0.2, 2.0, 5.0, 12.0})); }

void Nemesis::Cut(HostId from, HostId to, Duration duration) {
  if (from == to) return;
  world_.Trace(from, "== can't reach " + std::to_string(to) + For(duration));
  Instant& until = world_.link(from, to).cut_until;
  until = std::max(until, world_.now() + duration);
}

void Nemesis::CutOffForLong() {
  const HostId host = world_.region(random_.Below(world_.regions())).holder;
  for (HostId peer = 0; peer < world_.hosts(); ++peer) {
    Cut(host, peer, kLongCut);
    Cut(peer, host, kLongCut);
  }
  world_.RunUntil(kLongCut, [] { return false; });
}

void Nemesis::CutOneWay() {
  const HostId host = Victim();
  const Duration duration = Outage();
  const bool deaf = random_.Chance(0.5);
  for (HostId peer = 0; peer < world_.hosts(); ++peer) {
    Cut(deaf ? peer : host, deaf ? host : peer, duration);
  }
}

void Nemesis::CutSomeLinks() {
  const Duration duration = Outage();
  for (HostId from = 0; from < world_.hosts(); ++from) {
    for (HostId to = 0; to < world_.hosts(); ++to) {
      if (random_.Chance(0.25)) Cut(from, to, duration);
    }
  }
}

void Nemesis::Isolate() {
  const HostId host = Victim();
  const Duration duration = Outage();
  for (HostId peer = 0; peer < world_.hosts(); ++peer) {
    Cut(host, peer, duration);
    Cut(peer, host, duration);
  }
}

void Nemesis::Partition() {
  const std::uint64_t sides = random_.Next();
  Split(sides, Outage());
}

void Nemesis::Split(std::uint64_t sides, Duration duration) {
  for (HostId from = 0; from < world_.hosts(); ++from) {
    for (HostId to = 0; to < world_.hosts(); ++to) {
      if ((((sides >> from) ^ (sides >> to)) & 1U) != 0) Cut(from, to, duration);
    }
  }
}

void Nemesis::StallLinks() {
  const HostId host = Victim();
  const Duration duration = Outage();
  for (HostId peer = 0; peer < world_.hosts(); ++peer) {
    for (const auto& [from, to] : {std::pair(host, peer), std::pair(peer, host)}) {
      if (from == to || random_.Chance(0.5)) continue;
      world_.Trace(from, "== stalls toward " + std::to_string(to) + For(duration));
      world_.link(from, to).stalled_until = world_.now() + duration;
    }
  }
}

void Nemesis::Pause() {
  const HostId host = Victim();
  const Duration duration = Outage();
  Machine& machine = world_.machine(host);
  if (!machine.process || world_.now() < machine.paused_until) return;
  const std::optional<StripeId> stripe = OneStripe();
  world_.Trace(host, "== " + Naming(stripe) + "pauses" + For(duration));
  Instant& until = stripe ? machine.stripe_paused_until.at(*stripe) : machine.paused_until;
  until = std::max(until, world_.now() + duration);
}

void Nemesis::CrashProcess() { Crash(Victim(), Loss::kProcess); }
void Nemesis::CutPower() { Crash(Victim(), Loss::kPower); }
void Nemesis::WipeDisk() { Crash(Victim(), Loss::kDisk); }
void Nemesis::RestoreOldDisk() { Crash(Victim(), Loss::kRecentWrites); }

void Nemesis::FlipBit() {
  const HostId host = Victim();
  Machine& machine = world_.machine(host);
  Disk::Payloads& payloads = machine.disk.stripes.at(OneStripe().value_or(0));
  if (payloads.empty() || world_.sound_disks() || !MayLoseDisk(host)) return;
  Disk::Payload& payload = std::next(payloads.begin(), random_.Below(payloads.size()))->second;
  if (!payload.sealed || payload.shards.empty()) return;
  world_.Trace(host,
               "== a bit flips in a payload of version " + std::to_string(payload.id.version));
  payload.shards[random_.Below(payload.shards.size())].flipped = true;
  machine.rotten = true;
}

void Nemesis::Rot() { RotEveryReplica(world_); }

// Before any scrub can find it.
void Nemesis::RotAndRestart() {
  RotEveryReplica(world_);
  RestartEverything();
}

void Nemesis::ForgeCheckpoint() {
  const HostId host = Victim();
  if (world_.sound_disks() || !MayLoseDisk(host) || !ForgeNewestCheckpoint(world_, host)) return;
  world_.machine(host).rotten = true;
  Crash(host, Loss::kProcess);
}

// What spares are doing meanwhile, short of voting, no operator can know.
void Nemesis::VouchIfTrue(HostId host, Duration delay) {
  world_.After(delay, [this, host] {
    world_.AfterOn(host, {}, [this, host](Process& process) {
      const Machine& machine = world_.machine(host);
      Region& region = world_.region(world_.RegionOf(host));
      const std::uint64_t changes = process.agreement().ledger().seating().changes();
      if (machine.bad_disk || world_.TenureOf(host, changes) < region.voted_under[changes]) return;
      // Nor does one give that word to two machines.
      for (const HostId other : world_.HostsOf(world_.RegionOf(host))) {
        if (other != host && world_.machine(other).vouched) return;
      }
      if (process.agreement().takes_over() && !TakeOtherCounters(host)) return;
      world_.Trace(host, "== is vouched for");
      world_.machine(host).vouched = true;
      process.Vouch();
    });
  });
}

void Nemesis::RebootAndVouch() {
  const HostId host = Victim();
  Crash(host, Loss::kPower);
  VouchIfTrue(host, Outage());
}

void Nemesis::CrashLoop() { KeepCrashing(Victim(), random_.Seconds(0.5, 8)); }

void Nemesis::KeepCrashing(HostId host, Duration gap) {
  if (!active_) return;
  Crash(host, Loss::kProcess);
  world_.After(gap, [=, this] { KeepCrashing(host, gap); });
}

void Nemesis::HangLoops() {
  const HostId host = Victim();
  const Duration duration = 3 * Outage();
  world_.Trace(host, "== has hung sites" + For(duration));
  world_.machine(host).hung_until = world_.now() + duration;
}

// For good.
void Nemesis::ChangeRoutes() {
  const HostId host = Victim();
  world_.Trace(host, "== has new routes");
  for (HostId peer = 0; peer < world_.hosts(); ++peer) {
    world_.link(host, peer).delay = world_.link(peer, host).delay = random_.Seconds(0.01, 0.25);
  }
}

void Nemesis::RestartEverything() {
  for (RegionId region = 0; region < world_.regions(); ++region) {
    Crash(world_.region(region).holder,
          random_.OneOf({Loss::kProcess, Loss::kPower, Loss::kPower, Loss::kPower, Loss::kDisk,
                         Loss::kRecentWrites}));
  }
}

void Nemesis::Crash(HostId host, Loss loss) {
  Machine& machine = world_.machine(host);
  if (!machine.process) return;
  if (random_.Chance(0.5)) {
    machine.fuse = random_.Below(12);
    machine.on_blown = [this, host, loss] { Damage(host, loss); };
    return;
  }
  world_.Kill(host);
  Damage(host, loss);
}

void Nemesis::LoseWorker() {
  const HostId host = Victim();
  const StripeId stripe = 1 + random_.Below(world_.stripes() - 1);
  world_.AfterOn(host, {}, [=, this](Process& process) {
    if (!active_ || world_.region(world_.RegionOf(host)).holder != host) return;
    process.LoseWorker(stripe);
    world_.machine(host).fuse.reset();
    Harm(host, random_.OneOf({Loss::kProcess, Loss::kPower, Loss::kDisk, Loss::kRecentWrites}),
         stripe);
    world_.AfterOn(host, Outage(), [stripe](Process& hub) { hub.GainWorker(stripe); });
  });
}

// The head's process has ended, whichever machines the loss hits.
void Nemesis::Damage(HostId host, Loss loss) {
  Harm(host, loss, OneStripe());
  world_.After(random_.Chance(0.5) ? Outage() : Duration{}, [this, host] {
    if (active_) Boot(host);
  });
}

void Nemesis::Harm(HostId host, Loss loss, std::optional<StripeId> only) {
  Machine& machine = world_.machine(host);
  const std::vector<Disk>& old = old_disks_[host];
  if (loss == Loss::kRecentWrites && old.empty()) loss = Loss::kDisk;
  if (loss >= Loss::kDisk && (world_.sound_disks() || !MayLoseDisk(host))) loss = Loss::kPower;

  const Disk empty = NewDisk(host);
  const Disk& other = loss == Loss::kRecentWrites ? old[random_.Below(old.size())] : empty;
  for (StripeId stripe = 0; stripe < world_.stripes(); ++stripe) {
    if (only.value_or(stripe) != stripe) continue;
    machine.kept.at(stripe).reset();
    if (loss >= Loss::kDisk) machine.disk.Replace(stripe, other);
    if (loss >= Loss::kPower) machine.disk.LosePower(stripe);
  }
  if (loss >= Loss::kDisk) {
    const bool with_journal = only.value_or(0) == 0;
    machine.bad_disk = machine.bad_disk || with_journal;
    machine.rotten = !with_journal || (only && machine.rotten) || machine.disk.Flipped();
    // A hub that doesn't vote recovers before it has the payloads.
    if (world_.voters_change()) machine.rotten = true;
  }
  constexpr std::array kNames = {"crashes", "loses power", "loses its disk", "gets an old disk"};
  world_.Trace(host, "== " + Naming(only) + kNames.at(static_cast<std::size_t>(loss)));
}

bool Nemesis::MayLoseDisk(HostId host) {
  if (world_.rot() && AnyRot(world_)) return false;  // It might have the last good copy.
  const RegionId region = world_.RegionOf(host);
  std::vector<Voters> sets = wished_;
  sets.insert(sets.end(), {world_.choosers(), world_.voter_sets().back()});
  return std::ranges::all_of(sets, [&](const Voters& voters) {
    return !voters.has(region) || WithinRollbacks(voters, [&](RegionId replica) {
      return replica == region || world_.Impaired(replica);
    });
  });
}

void Nemesis::Boot(HostId host) {
  const RegionId region = world_.RegionOf(host);
  if (world_.machine(host).process || world_.region(region).holder != host) return;
  world_.Trace(host, "== starts");
  for (const HostId other : world_.HostsOf(region)) {
    if (!world_.machine(other).process) continue;
    world_.machine(other).rivalled = world_.machine(host).rivalled = true;
  }
  world_.Start(host, cluster_.Boot(host));
  if (random_.Chance(0.3)) world_.AfterOn(host, Outage(), &Process::BeginRun);
}

void Nemesis::CopyDisk(HostId host) {
  const Disk& disk = world_.machine(host).disk;
  if (world_.rot() && AnyRot(world_)) return;
  std::vector<Disk>& old = old_disks_[host];
  if (old.size() == kOldDisksKept) old.erase(old.begin() + random_.Below(old.size()));
  old.push_back(disk);
}

}  // namespace headwater::sim
