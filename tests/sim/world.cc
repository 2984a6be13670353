#include "sim/world.h"

#include <algorithm>
#include <cstdio>
#include <numeric>
#include <tuple>

namespace headwater::sim {
namespace {

constexpr Instant kEpoch{std::chrono::hours(1)};
constexpr std::size_t kMostReplicas = 8;

// Small clusters come up most, since their quorums have the least slack.
std::size_t DrawRegions(Random& random, const Shape& shape) {
  if (shape.regions > 0) return shape.regions;
  if (shape.voters) return random.OneOf<std::size_t>({4, 4, 5, 5, 6, 6, 7, 9});
  if (shape.uneven) return random.OneOf<std::size_t>({3, 5, 5, 8, 8, 12, 20, 32});
  return random.OneOf<std::size_t>({1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 5, 6, 7, 8, 9});
}

std::size_t DrawFirstVoters(Random& random, std::size_t regions) {
  return std::min(regions - 1, random.OneOf<std::size_t>({2, 3, 3, 3, 4, 5, 8}));
}

std::vector<RegionId> DrawReplicas(Random& random, std::size_t regions, std::size_t given) {
  std::vector<RegionId> replicas(given > 0 ? given : regions);
  std::iota(replicas.begin(), replicas.end(), 0);
  if (given > 0) return replicas;
  random.Shuffle(replicas);
  replicas.resize(
      std::min(kMostReplicas, random.Chance(0.3) ? 1 + random.Below(regions) : regions));
  std::ranges::sort(replicas);
  return replicas;
}

constexpr auto kLater = [](const auto& left, const auto& right) {
  return std::tie(left.at, left.order) > std::tie(right.at, right.order);
};

}  // namespace

World::World(std::uint64_t seed, Shape shape, bool trace)
    : random_(seed),
      chapter_entries_(2U << (seed % 4)),
      trace_(trace),
      uneven_(shape.uneven),
      stripes_(shape.striped ? random_.OneOf<std::uint32_t>({2, 3, kMostStripes}) : shape.stripes),
      regions_(DrawRegions(random_, shape)),
      machines_(regions_.size() * (shape.spares ? random_.OneOf<std::size_t>({2, 2, 3}) : 1)),
      sound_disks_(shape.spares && random_.Chance(0.5)),
      rot_(shape.rot),
      vouching_(shape.vouching),
      copies_(shape.copies),
      voters_change_(shape.voters),
      quorum_(
          DrawReplicas(random_, regions_.size(),
                       shape.voters ? DrawFirstVoters(random_, regions_.size()) : shape.replicas)),
      links_(machines_.size() * machines_.size()),
      now_(kEpoch) {
  const double longest_s = random_.OneOf({0.05, 0.1, 0.2});
  for (Link& link : links_) link.delay = random_.Seconds(0.04, longest_s);
  for (RegionId region = 0; region < regions(); ++region) regions_[region].holder = region;
  for (HostId spare = regions(); spare < hosts(); ++spare) {
    machines_[spare].head = spare / regions();
    machines_[spare].disk.journal.trust = DiskTrust::kNone;
  }
}

std::vector<HostId> World::HostsOf(RegionId region) const {
  std::vector<HostId> found;
  for (HostId host = region; host < hosts(); host += regions()) found.push_back(host);
  return found;
}

std::optional<MachineId> World::MachineOf(HostId host) const {
  return spares() ? std::optional(machines_[host].head) : std::nullopt;
}

proto::Machines World::MachinesOf(RegionId region) const {
  proto::Machines found;
  for (const HostId host : HostsOf(region)) {
    if (!machines_[host].disk.journal.manifests.empty()) found.add_holding(machines_[host].head);
  }
  return found;
}

void World::Follow(const Ledger& chosen) {
  chosen_size_ = chosen.size();
  const Seating& seating = chosen.seating();
  if (seating.changes() == seatings_.back().changes()) return;
  seatings_.push_back(seating);
  voter_sets_.push_back(seating.voters());
  quorum_ = paxos::Quorum(seating.voters().list());
  for (Region& region : regions_) region.newest = 0;
  for (const auto& [region, machine] : seating.seats) {
    Trace(region, "== is a replica from now on, on machine " + std::to_string(machine));
    if (holder(region).head != machine) regions_[region].changing = true;
  }
}

const Voters& World::choosers() const {
  const bool changed = seatings_.size() > 1 && seatings_.back().changed_at.back() == chosen_size_;
  return voter_sets_.rbegin()[changed ? 1 : 0];
}

std::uint64_t World::TenureOf(HostId host, std::uint64_t changes) const {
  const proto::AcceptorRecord record = machines_[host].disk.Record();
  const auto& seats = seatings_.at(changes).seats;
  const bool named =
      seats.contains(RegionOf(host)) && seats.at(RegionOf(host)) == machines_[host].head;
  return std::max<std::uint64_t>(record.changes() == changes ? record.tenure() : 0, named ? 1 : 0);
}

bool World::Impaired(RegionId region) {
  // After a change, a disk that was only formatted counts as empty.
  if (voters_change_ && chosen_size_ > 0) {
    const Disk& disk = holder(region).disk;
    if (disk.journal.acceptor.empty() || disk.Record().emptied()) return true;
  }
  return regions_[region].changing || holder(region).bad_disk || holder(region).rotten;
}

void World::After(Duration delay, std::function<void()> event) {
  events_.push_back({now_ + delay, next_order_++, std::move(event)});
  std::ranges::push_heap(events_, kLater);
}

void World::AfterOn(HostId host, Duration delay, Action action) {
  After(delay, [this, host, life = machines_[host].life, action = std::move(action)] {
    Step(host, life, action);
  });
}

bool World::RunUntil(Duration limit, const std::function<bool()>& done) {
  for (const Instant end = now_ + limit; now_ < end;) {
    const Instant pause = now_ + std::chrono::milliseconds(500);
    while (!events_.empty() && events_.front().at <= pause) {
      std::ranges::pop_heap(events_, kLater);
      const Event event = std::move(events_.back());
      events_.pop_back();
      now_ = event.at;
      event.run();
    }
    now_ = pause;
    if (done()) return true;
  }
  return false;
}

void World::Step(HostId host, std::optional<std::uint64_t> life, const Action& action) {
  Machine& machine = machines_[host];
  if (!machine.process || life.value_or(machine.life) != machine.life) return;
  if (now_ < machine.paused_until) return AfterOn(host, machine.paused_until - now_, action);
  action(*machine.process);
  if (alive(host)) return on_step_(host);
  const std::function<void()> on_blown = std::move(machine.on_blown);
  Kill(host);
  if (on_death_) on_death_(host);
  on_blown();
}

void World::Start(HostId host, std::unique_ptr<Process> process) {
  machines_[host].process = std::move(process);
  KeepTicking(host);
}

void World::KeepTicking(HostId host) {
  AfterOn(host, random_.Seconds(0.04, 0.07), [this, host](Process& process) {
    process.OnTick();
    KeepTicking(host);
  });
}

void World::Kill(HostId host) {
  Machine& machine = machines_[host];
  if (machine.process && weather_.workers_survive) machine.process->Bequeath();
  machine.process.reset();
  ++machine.life;
  machine.paused_until = {};
  machine.stripe_paused_until = {};
  machine.stripe_gone = {};
  machine.rivalled = false;
  machine.vouched = false;
  machine.fuse.reset();
  if (machine.last_disk) machine.disk = *std::move(machine.last_disk);
  machine.last_disk.reset();
}

void World::Transmit(HostId from, RegionId to, const Arrival& arrival) {
  if (!Effect(from)) return;
  for (HostId host = to; host < hosts(); host += regions()) {
    const Machine& machine = machines_[host];
    if (host != regions_[to].holder && !machine.process) continue;
    if (machine.rivalled && random_.Chance(weather_.misrouting)) continue;
    Carry(from, host, std::bind_front(arrival, host));
  }
}

void World::Carry(HostId from, HostId to, Action arrival) {
  const Link& path = link(from, to);
  if (now_ < path.cut_until || random_.Chance(weather_.loss)) return;
  const auto delay = [&] {
    const Duration jitter = random_.Seconds(0, random_.Chance(weather_.lateness) ? 8 : 0.01);
    return std::max(path.stalled_until - now_, Duration{}) + path.delay + jitter;
  };
  if (random_.Chance(weather_.doubling)) {
    After(delay(), [this, to, arrival] { Step(to, std::nullopt, arrival); });
  }
  After(delay(), [this, to, arrival = std::move(arrival)] { Step(to, std::nullopt, arrival); });
}

bool World::Effect(HostId host) {
  Machine& machine = machines_[host];
  if (machine.fuse && alive(host) && (*machine.fuse)-- == 0) machine.last_disk = machine.disk;
  return alive(host);
}

double World::elapsed_s() const { return ToSeconds(now_ - kEpoch); }

void World::Trace(HostId host, const std::string& text) const {
  if (trace_) std::printf("%8.3f  %u  %s\n", elapsed_s(), host, text.c_str());
}

void World::Require(bool condition, const char* what) {
  if (!condition) throw Violation{what};
}

SimJournal::SimJournal(World& world, HostId host)
    : world_(world), host_(host), size_(Contents().snapshot.index + Contents().manifests.size()) {}

JournalContents SimJournal::Contents() const {
  const Disk& disk = world_.machine(host_).disk;
  JournalContents contents = disk.Contents();
  contents.chapter_entries = world_.chapter_entries();
  contents.read_back = [&disk](std::uint64_t first, std::uint64_t count) {
    std::vector<std::string> entries(count);
    for (std::uint64_t at = 0; at < count; ++at) {
      if (disk.HasEntry(first + at)) entries[at] = disk.journal.manifests[first + at - 1];
    }
    return entries;
  };
  return contents;
}

Status SimJournal::SaveChapter(std::uint64_t chapter, std::span<const std::string> entries) {
  LedgerEntries numbered;
  std::uint64_t index = chapter * entries.size();
  for (const std::string& entry : entries) numbered[++index] = entry;
  Mend(numbered);
  world_.machine(host_).disk.journal.chapters.insert(chapter);
  return {};
}

Status SimJournal::SaveSnapshot(const LedgerSnapshot& snapshot) {
  world_.Effect(host_);
  JournalContents& journal = world_.machine(host_).disk.journal;
  journal.snapshot = snapshot;
  size_ = std::max(size_, snapshot.index);
  if (journal.manifests.size() < size_) journal.manifests.resize(size_);
  return {};
}

void SimJournal::AppendManifests(std::span<const std::string> manifests) {
  LedgerEntries entries;
  for (const std::string& manifest : manifests) entries[++size_] = manifest;
  Mend(entries);
}

void SimJournal::NoteShown(const Version& version) {
  world_.Effect(host_);
  world_.machine(host_).disk.journal.shown = version;
}

JournalDamage SimJournal::Scrub() {
  const std::set<std::uint64_t>& flipped = world_.machine(host_).disk.flipped_entries;
  return {.entries = {flipped.begin(), flipped.upper_bound(size_)}};
}

void SimJournal::Mend(const LedgerEntries& entries) {
  world_.Effect(host_);
  Disk& disk = world_.machine(host_).disk;
  for (const auto& [index, manifest] : entries) {
    if (index > disk.journal.manifests.size()) disk.journal.manifests.emplace_back();
    if (disk.journal.manifests[index - 1].empty()) disk.journal.manifests[index - 1] = manifest;
    World::Require(disk.journal.manifests[index - 1] == manifest, "a repair changed a ledger");
    disk.flipped_entries.erase(index);
  }
}

void SimJournal::SaveAcceptor(const std::string& record, bool recovered) {
  Machine& machine = world_.machine(host_);
  proto::AcceptorRecord saved;
  saved.ParseFromString(record);
  const proto::Manifest vote = ManifestOf(saved.accepted().manifest());
  if (!vote.voters().empty()) world_.OnVoteForChange(vote.index());
  // It must recover again among the new voters, and says that it votes only then.
  const bool in_doubt = !vote.voters().empty() && saved.doubtful_index() >= vote.index();
  if (world_.Effect(host_) && recovered && !in_doubt) machine.bad_disk = false;
  machine.disk.SaveAcceptor(record, recovered);
  if (!world_.spares() || !world_.alive(host_)) return;
  Region& region = world_.region(world_.RegionOf(host_));
  if (saved.changes() == world_.voter_sets().back().changes)
    region.newest = std::max(region.newest, saved.epoch());
  std::uint64_t& voted_under = region.voted_under[saved.changes()];
  if (saved.recovered()) voted_under = std::max(voted_under, saved.tenure());
}

}  // namespace headwater::sim
