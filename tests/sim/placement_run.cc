#include "sim/placement_run.h"

#include <algorithm>

#include "hub/machines/placement.h"

namespace headwater::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kTick = 100ms;
constexpr Duration kTimeOfFaults = 90s;
// A head that was superseded twice, and has heard none since, waits for 144 takeovers.
constexpr int kTakeoversToHeal = 200;
constexpr int kTakeoversOfCalm = 15;

// Stances travel on ordered links. The ledger is a count of grants: a head that has a holder of
// every stripe behind it gets the next, and the head before it is then superseded.
class Machines {
 public:
  explicit Machines(World& world)
      : world_(world),
        random_(world.random()),
        stripes_(1 + random_.Below(5)),
        takeover_(random_.OneOf<Duration>({2s, 5s})),
        all_(stripes_ + random_.Below(4)),
        links_(all_.size() * all_.size()) {
    for (MachineId id = 0; id < size(); ++id) {
      Format(id);
      Start(id);
      world_.After(random_.Seconds(0, 0.1), [this, id] { KeepTicking(id); });
    }
  }

  void Run() {
    for (const Instant end = world_.now() + kTimeOfFaults; world_.now() < end;) {
      Strike(random_.Below(size()));
      Pass(random_.Seconds(0, random_.OneOf({1.0, 10.0})));
    }
    Relent();
    RequireOneHub("the stripes found no holders after the faults ended");
    if (size() == stripes_) return;
    // A spare takes nothing unless it hears half of the stripes, which one loss always leaves.
    const MachineId victim = random_.Below(size());
    if (random_.Chance(0.5)) {
      Kill(victim);
    } else {
      all_[victim].offline_until = Instant::max();
    }
    RequireOneHub("no spare made up for a machine that died or lost the WAN");
  }

 private:
  struct Host {
    std::optional<Placement> placement;  // Empty while it is down.
    std::optional<Claim> disk;
    std::uint64_t life = 0;
    Instant paused_until;
    Instant offline_until;  // It has no WAN.
    std::vector<std::pair<MachineId, Stance>> inbox;
    std::uint64_t grant = 0;
    std::vector<MachineId> hub;  // That it got the grant with.

    Duration ran{};                        // In this life, without its pauses.
    std::vector<Duration> heard_claim_at;  // By `ran`, for each stripe.
  };
  struct Link {
    Instant cut_until;
    Instant busy_until;
  };

  [[nodiscard]] MachineId size() const { return static_cast<MachineId>(all_.size()); }
  Link& link(MachineId from, MachineId to) { return links_[from * size() + to]; }
  [[nodiscard]] bool Runs(MachineId id) const {
    return all_[id].placement && all_[id].paused_until <= world_.now();
  }
  [[nodiscard]] bool Online(MachineId id) const { return all_[id].offline_until <= world_.now(); }
  bool Carries(MachineId from, MachineId to) { return link(from, to).cut_until <= world_.now(); }
  void Pass(Duration time) {
    world_.RunUntil(time, [] { return false; });
  }

  void Format(MachineId id) {
    all_[id].disk = id < stripes_ ? std::optional(Claim{id.value()}) : std::nullopt;
  }

  void Start(MachineId id, bool stands_back = false) {
    Host& host = all_[id];
    if (host.placement) return;
    world_.Trace(id, "== starts");
    host.placement.emplace(Placement::Rules{id, size(), stripes_, takeover_, stands_back},
                           host.disk, world_.now());
    host.inbox.clear();
    host.grant = 0;
    host.ran = {};
    host.heard_claim_at.assign(stripes_, {});
  }

  void Kill(MachineId id) {
    world_.Trace(id, "== is killed");
    all_[id].placement.reset();
    all_[id].paused_until = {};
    ++all_[id].life;
  }

  void Strike(MachineId id) {
    const Duration lasting = random_.Seconds(0, random_.OneOf({3.0, 25.0}));
    const Instant until = world_.now() + lasting;
    const std::uint32_t kind = random_.Below(6);
    world_.Trace(id, "== has fault " + std::to_string(kind) + " for " +
                         std::to_string(ToSeconds(lasting)) + " s");
    if (kind < 2) {
      Kill(id);
      if (random_.Chance(0.2)) Format(id);
      world_.After(lasting, [this, id] { Start(id); });
    } else if (kind == 2) {
      all_[id].paused_until = until;
    } else if (kind == 3) {
      all_[id].offline_until = until;
    } else {
      const std::uint64_t side = kind == 4 ? std::uint64_t{1} << id : random_.Next();
      const bool one_way = random_.Chance(0.3);
      for (MachineId from = 0; from < size(); ++from) {
        for (MachineId to = 0; to < size(); ++to) {
          if ((side >> from & 1U) <= (side >> to & 1U)) continue;
          link(from, to).cut_until = until;
          if (!one_way) link(to, from).cut_until = until;
        }
      }
    }
  }

  void Relent() {
    for (Link& each : links_) each.cut_until = {};
    for (MachineId id = 0; id < size(); ++id) {
      all_[id].paused_until = all_[id].offline_until = {};
      Start(id);
    }
  }

  void KeepTicking(MachineId id) {
    if (Runs(id)) Tick(id);
    world_.After(kTick, [this, id] { KeepTicking(id); });
  }

  void Tick(MachineId id) {
    Host& host = all_[id];
    Placement& placement = host.placement.value();
    for (const auto& [from, stance] : std::exchange(host.inbox, {})) Hear(from, id, stance);
    const bool was_spare = !placement.stance().claim;
    host.ran += kTick;
    placement.OnWan(!was_spare && !Online(id));
    placement.Advance(world_.now());
    if (const auto stripe = placement.StripeToScout()) placement.OnScouted(*stripe, Online(id));
    if (const std::optional<Claim> claim = placement.stance().claim; claim && was_spare) {
      CheckTakeover(id, claim->stripe);
    }
    if (placement.settled() && placement.HolderOf(0) == id) {
      Lead(id);
    } else {
      host.grant = 0;
    }
    if (placement.settled()) host.disk = placement.stance().claim;
    for (MachineId peer = 0; peer < size(); ++peer) {
      if (peer == id) continue;
      Tell(id, peer);
      if (!all_[peer].placement && Carries(peer, id)) placement.OnLost(peer);
    }
  }

  // Placement counts a little of each pause, and this counts none.
  void CheckTakeover(MachineId id, StripeId stripe) {
    world_.Trace(id, "takes stripe " + std::to_string(stripe));
    const Host& host = all_[id];
    World::Require(host.ran - host.heard_claim_at[stripe] >= takeover_ / 2,
                   "a spare took a stripe whose holder it had no time to miss");
  }

  void Tell(MachineId from, MachineId to) {
    if (!Carries(from, to)) return;
    Instant& at = link(from, to).busy_until;
    at = std::max(at, world_.now() + random_.Seconds(0, random_.Chance(0.01) ? 0.4 : 0.01));
    world_.After(at - world_.now(), [this, from, to, life = all_[to].life,
                                     stance = all_[from].placement.value().stance()] {
      if (all_[to].life == life) all_[to].inbox.emplace_back(from, stance);
    });
  }

  void Hear(MachineId from, MachineId to, const Stance& stance) {
    Host& host = all_[to];
    Placement& placement = host.placement.value();
    const std::optional<Claim> before = placement.stance().claim;
    placement.OnHeard(from, stance);
    if (stance.claim) host.heard_claim_at[stance.claim->stripe] = host.ran;
    if (!before || placement.stance().claim) return;
    world_.Trace(to, "gives way to " + std::to_string(from));
    World::Require(stance.claim && stance.claim->incarnation >= before->incarnation,
                   "a machine gave its stripe to one with an older copy");
  }

  // The machines that would work under this head. Empty if a stripe has none.
  std::vector<MachineId> HubOf(MachineId head) {
    std::vector<MachineId> hub;
    for (StripeId stripe = 0; stripe < stripes_; ++stripe) {
      const std::optional<MachineId> id = all_[head].placement.value().HolderOf(stripe);
      if (!id || !Runs(*id) || !Online(*id) || !Carries(head, *id) || !Carries(*id, head))
        return {};
      const Placement& worker = all_[*id].placement.value();
      if (!worker.settled() || worker.HolderOf(0) != head || worker.HolderOf(stripe) != id)
        return {};
      hub.push_back(*id);
    }
    return hub;
  }

  void Lead(MachineId id) {
    Host& head = all_[id];
    if (head.grant != 0 && head.grant != grants_ && Online(id)) {
      world_.Trace(id, "is superseded");
      head.grant = 0;
      return head.placement.value().Supersede();
    }
    const std::vector<MachineId> hub = HubOf(id);
    if (hub.empty() || (std::exchange(head.hub, hub) == hub && head.grant != 0)) return;
    head.grant = ++grants_;
    world_.Trace(id, "gets grant " + std::to_string(grants_));
    for (const MachineId member : hub) all_[member].placement.value().RaiseIncarnation(grants_);
  }

  // Whether the newest grant's hub is whole, and no other machine claims anything.
  bool HasOneHub() {
    std::uint32_t claims = 0;
    bool whole = false;
    for (MachineId id = 0; id < size(); ++id) {
      const Host& host = all_[id];
      if (!host.placement) continue;
      claims += host.placement->stance().claim ? 1 : 0;
      whole = whole || (host.grant != 0 && host.grant == grants_ && HubOf(id) == host.hub);
    }
    return whole && claims == stripes_;
  }

  void RequireOneHub(const char* otherwise) {
    Pass(takeover_);
    World::Require(world_.RunUntil(kTakeoversToHeal * takeover_, [this] { return HasOneHub(); }),
                   otherwise);
    const std::uint64_t grants = grants_;
    Pass(kTakeoversOfCalm * takeover_);
    World::Require(grants_ == grants && HasOneHub(), "a stripe changed hands with no fault");
  }

  World& world_;
  Random& random_;
  std::uint32_t stripes_;
  Duration takeover_;
  std::vector<Host> all_;
  std::vector<Link> links_;
  std::uint64_t grants_ = 0;
};

}  // namespace

void RunPlacement(World& world) { Machines(world).Run(); }

}  // namespace headwater::sim
