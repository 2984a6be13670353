#include "sim/life/life_run.h"

#include <algorithm>

#include "sim/life/hub_process.h"

namespace headwater::sim {
namespace life {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTimeOfFaults = 120s;
// A head that was superseded twice, and has heard none since, waits for 144 takeovers.
constexpr int kTakeoversToHeal = 200;
constexpr int kTakeoversOfCalm = 15;
// For a sound hub to stop, or to close its disks, open them, gather and get its grant.
constexpr Duration kTimeToStart = 12s;

enum class Fault : std::uint8_t { kKill, kReboot, kStop, kPause, kOffline, kDisk, kCut };
constexpr std::array kFaultNames = {"is killed",     "loses power",   "is asked to stop",
                                    "is paused",     "loses its WAN", "has a bad disk",
                                    "is partitioned"};

class Run {
 public:
  explicit Run(World& world) : world_(world), random_(world.random()), region_(world) {
    for (MachineId id = 0; id < region_.size(); ++id) {
      Format(id);
      world_.After(random_.Seconds(0, 0.1), [this, id] { KeepTicking(id); });
    }
  }

  void Go() {
    RequireOneHub(kTimeToStart, "a hub with no fault didn't start in time");
    for (const Instant end = world_.now() + kTimeOfFaults; world_.now() < end;) {
      Strike(static_cast<Fault>(random_.Below(kFaultNames.size())), random_.Below(region_.size()),
             random_.Seconds(0, random_.OneOf({3.0, 25.0, 80.0})));
      Pass(random_.Seconds(0, random_.OneOf({1.0, 10.0, 20.0})));
    }
    Relent();
    RequireOneHub(kTakeoversToHeal * region_.takeover, "no hub worked after the faults ended");
    StopOne();
    ReplaceOne();
    if (!region_.has_spares()) return;
    SlowOne();
    LoseOne();
  }

 private:
  void Pass(Duration time) {
    world_.RunUntil(time, [] { return false; });
  }

  void Format(MachineId id) {
    region_.hosts[id].stores.reset();
    region_.hosts[id].disk = id < region_.stripes ? std::optional(Claim{id.value()}) : std::nullopt;
  }

  // Also is the machine's supervisor.
  void KeepTicking(MachineId id) {
    Host& host = region_.hosts[id];
    if (!host.process && world_.now() >= start_at_[id]) {
      world_.Trace(id, "== starts");
      host.process = std::make_shared<HubProcess>(region_, id);
    }
    if (region_.Runs(id)) host.process->Tick();
    if (host.process && host.process->exited()) {
      world_.Trace(id, "== has ended");
      Kill(id, world_.now() + random_.Seconds(0, 1));
    }
    world_.After(kTick, [this, id] { KeepTicking(id); });
  }

  void Kill(MachineId id, Instant until) {
    region_.hosts[id].process.reset();
    region_.hosts[id].paused_until = {};
    start_at_[id] = until;
  }

  void Strike(Fault fault, MachineId id, Duration lasting) {
    Host& host = region_.hosts[id];
    const Instant until = world_.now() + lasting;
    world_.Trace(id, std::string("== ") + kFaultNames.at(static_cast<std::size_t>(fault)) +
                         ", for " + std::to_string(ToSeconds(lasting)) + " s");
    switch (fault) {
      case Fault::kKill:
        return Kill(id, until);
      case Fault::kReboot:
        if (host.process) host.process->LosePower();
        if (random_.Chance(0.3)) Format(id);
        host.powered_at = until;
        host.gave_up = false;
        return Kill(id, until);
      case Fault::kStop:
        if (host.process) host.process->AskToStop();
        return;
      case Fault::kPause:
        host.paused_until = until;
        return;
      case Fault::kOffline:
        host.offline_until = until;
        return;
      case Fault::kDisk:
        if (region_.DiskWorks(id)) host.disk_bad_since = world_.now();
        host.disk_bad_until = until;
        host.disk_hangs = random_.Chance(0.5);
        return;
      case Fault::kCut:
        return Partition(random_.Chance(0.5) ? std::uint64_t{1} << id : random_.Next(), until);
    }
  }

  void Partition(std::uint64_t side, Instant until) {
    const bool one_way = random_.Chance(0.3);
    for (MachineId from = 0; from < region_.size(); ++from) {
      for (MachineId to = 0; to < region_.size(); ++to) {
        if ((side >> from & 1U) <= (side >> to & 1U)) continue;
        region_.lan.Cut(from, to, until);
        if (!one_way) region_.lan.Cut(to, from, until);
      }
    }
  }

  void Relent() {
    world_.Trace(0, "== the faults end");
    region_.lan.Heal();
    start_at_.clear();
    for (Host& host : region_.hosts)
      host.powered_at = host.paused_until = host.offline_until = host.disk_bad_until = {};
    // Stops that were asked for may still be under way.
    Pass(kTimeToStart + 2 * region_.takeover);
  }

  MachineId AnyOfHub() { return region_.grants.back().hub[random_.Below(region_.stripes)]; }

  // Whichever machine is asked to stop, the whole hub first gets its work judged.
  void StopOne() {
    const MachineId id = AnyOfHub();
    const std::size_t grant = region_.grants.size() - 1;
    const std::weak_ptr<HubProcess> process = region_.hosts[id].process;
    const bool has_heir = HasWillingSpare();
    Strike(Fault::kStop, id, {});
    World::Require(world_.RunUntil(kTimeToStart, [&] { return process.expired(); }),
                   "a process that was asked to stop ran on");
    const auto claims = [](const Host& host) {
      return host.process && host.process->stance().claim;
    };
    World::Require(
        !has_heir || std::cmp_equal(std::ranges::count_if(region_.hosts, claims), region_.stripes),
        "a machine stopped before a spare had its stripe");
    World::Require(region_.grants[grant].handed_in, "a stop with no fault lost the hub's work");
    RequireOneHub(region_.takeover + kTimeToStart, "no hub worked soon after a stop");
  }

  // A machine is wiped as soon as it has exited, while a stripe is slow to fetch.
  void ReplaceOne() {
    const MachineId id = AnyOfHub();
    std::shared_ptr<HubProcess> process = region_.hosts[id].process;
    const StripeId stripe = process->stance().claim.value().stripe;
    const bool has_heir = HasWillingSpare();
    for (MachineId other = 0; other < region_.size(); ++other)
      region_.hosts[other].stores[stripe] = other == id;
    region_.fetch_takes = random_.Seconds(0, ToSeconds(kLongestFetch));
    Strike(Fault::kStop, id, {});
    world_.RunUntil(kTimeToStart + kLongestFetch, [&] { return process->exited(); });
    World::Require(process->exited_well(), "a stop with no fault didn't exit with 0");
    process.reset();
    Format(id);
    const auto stores = [&](const Host& host) { return host.stores[stripe]; };
    World::Require(!has_heir || std::ranges::any_of(region_.hosts, stores),
                   "a machine exited with 0 before a spare stored its stripe");
    const auto is_ready = [](const Host& host) { return host.process && host.process->ready(); };
    World::Require(world_.RunUntil(2 * kTimeToStart + kLongestFetch,
                                   [&] {
                                     return std::cmp_equal(
                                         std::ranges::count_if(region_.hosts, is_ready),
                                         region_.stripes);
                                   }),
                   "a hub with a new disk didn't become ready");
    region_.fetch_takes = {};
    RequireOneHub(region_.takeover + kTimeToStart, "no hub worked soon after a new disk");
  }

  bool HasWillingSpare() {
    return std::ranges::any_of(region_.hosts,
                               [](const Host& host) { return host.process->stance().willing; });
  }

  // Whether each stripe has one copy, which is warm, and a spare has the head's.
  bool CopiesAreDealt() {
    StripeSet kept;
    for (const Host& host : region_.hosts) {
      const Stance& stance = host.process->stance();
      const Copies& copies = stance.copies;
      if ((kept & copies.kept).any() || copies.warm != copies.kept ||
          (copies.kept[0] && !stance.willing))
        return false;
      kept |= copies.kept;
    }
    return kept.count() == region_.stripes;
  }

  void SlowOne() {
    World::Require(world_.RunUntil(kTakeoversToHeal * region_.takeover + Placement::kRestFromCopies,
                                   [this] { return CopiesAreDealt(); }),
                   "the copies didn't settle on one for each stripe");
    const MachineId head = region_.grants.back().hub.front();
    const std::size_t grants = region_.grants.size();
    for (const MachineId holder : region_.grants.back().hub) region_.hosts[holder].disk_busy = true;
    World::Require(!world_.RunUntil(2min, [&] { return region_.grants.size() != grants; }),
                   "a long checkpoint on sound disks ended a hub");
    for (auto& host : region_.hosts) host.disk_busy = false;
    world_.Trace(head, "== has a slow disk");
    region_.hosts[head].disk_busy = true;
    region_.hosts[head].disk_bytes_per_s /= 10;
    World::Require(world_.RunUntil(2min, [&] { return region_.grants.back().hub.front() != head; }),
                   "a head with a slow disk kept its stripe");
    region_.hosts[head].disk_busy = false;
    region_.hosts[head].disk_bytes_per_s *= 10;
    RequireOneHub((Placement::kDiskPatience + 2) * region_.takeover + kTimeToStart,
                  "no hub worked after a slow disk");
  }

  // A spare takes nothing unless it hears half of the stripes, which one loss always leaves.
  void LoseOne() {
    World::Require(
        world_.RunUntil(kTakeoversToHeal * region_.takeover, [this] { return HasWillingSpare(); }),
        "no spare would take a stripe");
    const MachineId id = AnyOfHub();
    const Fault fault =
        random_.OneOf({Fault::kKill, Fault::kReboot, Fault::kPause, Fault::kOffline, Fault::kDisk});
    Strike(fault, id, 1000h);
    lost_ = id;
    const int takeovers = fault == Fault::kDisk      ? Placement::kDiskPatience + 2
                          : fault == Fault::kOffline ? 3
                                                     : 2;
    RequireOneHub(takeovers * region_.takeover + 2 * kTimeToStart,
                  "no spare made up for a lost machine in time");
  }

  // Whether the newest grant's hub serves and has its claims on disk, and all others are spares.
  bool HasOneHub() {
    if (region_.grants.empty()) return false;
    const std::vector<MachineId>& hub = region_.grants.back().hub;
    for (MachineId id = 0; id < region_.size(); ++id) {
      const Host& host = region_.hosts[id];
      const auto seat = std::ranges::find(hub, id);
      if (id == lost_ && seat == hub.end()) continue;
      if (id == lost_ || !host.process) return false;
      std::optional<Claim> claim;
      if (seat != hub.end())
        claim = {static_cast<StripeId>(seat - hub.begin()), region_.grants.size()};
      if (host.process->stance().claim != claim || host.process->serves() != claim.has_value() ||
          host.process->listens() == claim.has_value() ||
          (region_.has_spares() && host.disk != claim)) {
        return false;
      }
    }
    const HubProcess& head = *region_.hosts[hub[0]].process;
    return head.grant() == region_.grants.size() && !head.stands_aside();
  }

  void RequireOneHub(Duration limit, const char* otherwise) {
    const bool found = world_.RunUntil(limit, [this] { return HasOneHub(); });
    for (MachineId id = 0; id < region_.size() && !found; ++id) {
      if (const auto& process = region_.hosts[id].process)
        world_.Trace(id, "waits: " + process->waiting_for());
    }
    World::Require(found, otherwise);
    const std::size_t grants = region_.grants.size();
    Pass(kTakeoversOfCalm * region_.takeover);
    World::Require(region_.grants.size() == grants && HasOneHub(),
                   "the hub started again with no fault");
  }

  World& world_;
  Random& random_;
  Region region_;
  std::map<MachineId, Instant> start_at_;
  std::optional<MachineId> lost_;  // For good.
};

}  // namespace
}  // namespace life

void RunLife(World& world) { life::Run(world).Go(); }

}  // namespace headwater::sim
