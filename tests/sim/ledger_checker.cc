#include "sim/ledger_checker.h"

#include <algorithm>

#include "base/digest.h"

namespace headwater::sim {

LedgerChecker::LedgerChecker(World& world, Rebuilds rebuilds)
    : world_(world), rebuilds_(std::move(rebuilds)), seen_(world.hosts()), shown_(world.regions()) {
  chosen_ = Ledger(world.chapter_entries());
  world.set_on_death(std::bind_front(&LedgerChecker::OnDeath, this));
}

// A hub that doesn't vote can rely only on a leader, and that leader must be a current one.
void LedgerChecker::OnBoot(HostId host) {
  const RegionId region = world_.RegionOf(host);
  const bool proven = world_.machine(host).disk.journal.trust == DiskTrust::kCurrent;
  // One that was demoted may not know it yet, and recover as a voter does.
  const auto voted_in = [region](const Voters& voters) { return voters.has(region); };
  if (!proven && std::ranges::none_of(world_.voter_sets(), voted_in))
    shown_[region] = chosen_.size();
  const bool relies = !proven && !world_.quorum().VoterIdOf(region);
  seen_[host] = {.shown = shown_[region], .chosen_before = relies ? chosen_.size() : 0};
}

void LedgerChecker::Take(const proto::Manifest& manifest) {
  World::Require(chosen_.Admits(manifest).ok(), "two ledgers have forked");
  chosen_.Append(manifest);
  world_.Follow(chosen_);
  heads_.push_back(chosen_.head());
  snapshots_.try_emplace(chosen_.snapshot().index, chosen_.snapshot().bytes);
  durable_at_ = {};
}

// It may have told sites of an entry that no other hub knows. Only its journal counts, since the
// rest of that step never happened.
void LedgerChecker::OnDeath(HostId host) {
  const Machine& machine = world_.machine(host);
  const std::vector<std::string>& journal = machine.disk.journal.manifests;
  for (proto::Manifest manifest; chosen_.size() < journal.size(); Take(manifest))
    World::Require(manifest.ParseFromString(journal[chosen_.size()]), "an entry is malformed");
}

void LedgerChecker::Learn(const Ledger& ledger) {
  while (chosen_.size() < ledger.size()) Take(ledger.at(chosen_.size() + 1));
  World::Require(heads_[ledger.size()] == ledger.head(), "two manifests were chosen for one index");
}

void LedgerChecker::Check(HostId host) {
  const Machine& machine = world_.machine(host);
  const Agreement& agreement = machine.process->agreement();
  const std::uint64_t size = agreement.ledger().size();
  Learn(agreement.ledger());
  World::Require(
      machine.disk.journal.manifests.size() == size ||
          (machine.disk.journal.manifests.size() > size && !machine.disk.HasEntry(size + 1)),
      "a ledger differs from its journal");

  Seen& seen = seen_[host];
  if (size > seen.size) {
    world_.Trace(host, "ledger " + std::to_string(size));
    const LedgerSnapshot& snapshot = agreement.ledger().snapshot();
    World::Require(snapshot.bytes == snapshots_[snapshot.index],
                   "a hub's snapshot differs from that of a full replay");
  }
  World::Require(agreement.ballot() >= seen.ballot, "a hub's ballot fell");
  seen.size = size;
  seen.ballot = agreement.ballot();
  if (agreement.recovered()) {
    World::Require(size >= seen.shown, "a recovered hub lacks a manifest that it had shown");
    // One that hasn't heard of its demotion takes an operator's word, which is as good as a stamp.
    World::Require(size >= seen.chosen_before || machine.vouched,
                   "a recovered hub without a vote lacks a manifest from before its start");
    seen.shown = size;
    std::uint64_t& shown = shown_[world_.RegionOf(host)];
    shown = std::max(shown, size);
  }
  if (agreement.leading()) {
    const std::pair leader(host, machine.life);
    World::Require(leaders_.try_emplace(agreement.ballot(), leader).first->second == leader,
                   "two processes led under one ballot");
  }
  if (world_.now() >= durable_at_) CheckDurable();
}

// A disk that is lost or damaged, and not yet made good, is one of those that the majority may
// lose. A head may yet vote for what its stripe has lost, until it has heard of that.
void LedgerChecker::CheckDurable() {
  durable_at_ = world_.now() + std::chrono::milliseconds(500);
  const auto counts = [&](RegionId replica) {
    Machine& machine = world_.holder(replica);
    const bool holds = Keeps(machine.disk);
    if (holds && machine.rotten && machine.process && !machine.disk.Flipped()) {
      machine.rotten =
          machine.process->agreement().pinned() != nullptr || !machine.process->informed();
    }
    if (holds || !world_.Impaired(replica)) return holds;
    return !world_.sound_disks() || AnyHeadKeeps(replica);
  };
  // The old voters chose a change, and the new ones must have had the version before it.
  const Voters& choosers = world_.choosers();
  World::Require(std::ranges::count_if(choosers.list(), counts) >= choosers.majority(),
                 "the newest version can't be rebuilt on a majority of the replicas");
  if (!world_.voters_change()) return;
  // Any other hub may come to vote, so its disk must be seen to be made good too.
  for (RegionId region = 0; region < world_.regions(); ++region) counts(region);
  const auto has_version = [&](RegionId region) {
    return rebuilds_(world_.holder(region).disk) || world_.Impaired(region);
  };
  World::Require(
      std::ranges::count_if(world_.quorum().replicas(), has_version) >= world_.quorum().majority(),
      "the newest version can't be rebuilt on a majority of the new voters");
}

// With its own workers, or with those that have since joined the holder.
bool LedgerChecker::AnyHeadKeeps(RegionId region) const {
  return std::ranges::any_of(world_.HostsOf(region), [&](HostId host) {
    Disk joined = world_.holder(region).disk;
    joined.Replace(0, world_.machine(host).disk);
    return Keeps(world_.machine(host).disk) || Keeps(joined);
  });
}

// And all before it: a snapshot doesn't stand in for those.
bool LedgerChecker::HasNewestManifest(const Disk& disk) const {
  const std::size_t size = disk.journal.manifests.size();
  if (std::ranges::count(disk.journal.manifests, "") > 0) return false;
  if (size >= chosen_.size()) return true;
  proto::AcceptorRecord record;
  return size + 1 == chosen_.size() && record.ParseFromString(disk.journal.acceptor) &&
         DigestOf(AsBytes(record.accepted().manifest())) == chosen_.head();
}

}  // namespace headwater::sim
