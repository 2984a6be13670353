// Agreement on a host that only moves payloads' names about, and is as careless as it may be.
#include <algorithm>
#include <array>

#include "base/convert.h"
#include "ledger/orders.h"
#include "sim/cluster.h"
#include "sim/ledger_checker.h"

namespace headwater::sim {
namespace {

// Mirrors OrderDesk's kOrderLasts: a real hub drops a wish 2 s after the command last asked.
// A longer time allows more late changes, so it is the harder case.
constexpr Duration kWishLasts = std::chrono::seconds(5);

void Store(Disk& disk, const PayloadId& id) {
  disk.stripes[0][id.name] = {.id = id, .sealed = SealedPayload{}};
}

// The payloads of a ledger's versions.
class PayloadChain {
 public:
  void Follow(const Ledger& ledger, std::uint64_t versions) {
    while (names_.size() < versions) {
      names_.push_back(FromProto(ledger.at(ledger.IndexOf(names_.size())).payload().name()));
    }
  }
  [[nodiscard]] const std::vector<Digest>& names() const { return names_; }

 private:
  std::vector<Digest> names_;
};

class BareHub : public Process, private AgreementHost {
 public:
  BareHub(World& world, LedgerChecker& checker, HostId host, double propose_chance)
      : world_(world),
        checker_(checker),
        host_(host),
        self_(world.RegionOf(host)),
        propose_chance_(propose_chance),
        journal_(world, host),
        agreement_({self_, world.regions(), world.voter_sets().front().list(),
                    world.random().Next(), world.MachineOf(host)},
                   journal_.Contents(), journal_, *this, world.now()) {
    FollowLedger();
  }

  void OnTick() override {
    Holds(nullptr);
    agreement_.OnTick(world_.now());
    if (agreement_.can_propose() && wish_ && world_.now() < wish_ends_) ProposeChange(*wish_);
    if (agreement_.can_propose() && world_.random().Chance(propose_chance_)) Propose();
  }

  // At any moment and to any replica, which is more than a hub dares.
  void Vouch() override { std::ignore = agreement_.Vouch(world_.now()); }

  void BeginRun() override { std::ignore = agreement_.BeginRun(); }
  void WishVoters(const proto::Order& wish) override {
    wish_ = wish;
    wish_ends_ = world_.now() + kWishLasts;
  }

  bool Leave() override {
    const std::vector<RegionId>& replicas = world_.quorum().replicas();
    const RegionId successor = replicas[world_.random().Below(replicas.size())];
    if (agreement_.leading() && successor != self_) agreement_.HandOver(successor);
    return !agreement_.leading() || replicas.size() == 1;
  }

  [[nodiscard]] const Agreement& agreement() const override { return agreement_; }
  [[nodiscard]] std::string waiting_for() const override { return agreement_.waiting_for(); }

 private:
  Disk& disk() { return world_.machine(host_).disk; }

  // Its own ledger may lack the older entries.
  void FollowLedger() {
    const std::uint64_t versions = agreement_.ledger().tip().versions;
    chain_.Follow(checker_.chosen(), std::min(versions, checker_.chosen().tip().versions));
    chain_.Follow(agreement_.ledger(), versions);
  }

  void Send(RegionId to, const proto::AgreementMessage& message) override {
    if (world_.tracing()) {
      world_.Trace(host_, "-> " + std::to_string(to) + " " + message.ShortDebugString());
    }
    world_.Transmit(host_, to, [from = self_, message](HostId /*at*/, Process& process) {
      auto& hub = static_cast<BareHub&>(process);
      hub.agreement_.OnMessage(from, message, hub.world_.now());
    });
  }

  [[nodiscard]] proto::Machines Machines() const override { return world_.MachinesOf(self_); }

  bool Holds(const proto::Manifest* next) override {
    const std::vector<Digest>& names = chain_.names();
    while (held_ < names.size() && disk().HoldsSealed(names[held_])) ++held_;
    std::vector<Digest> missing;
    std::copy_if(names.begin() + static_cast<std::ptrdiff_t>(held_), names.end(),
                 std::back_inserter(missing),
                 [&](const Digest& name) { return !disk().HoldsSealed(name); });
    if (next != nullptr && next->has_payload()) {
      const Digest name = FromProto(next->payload().name());
      if (!disk().HoldsSealed(name)) missing.push_back(name);
    }
    if (missing.empty()) return true;
    Instant& fetch_at = fetch_at_[next == nullptr ? 0 : 1];
    if (world_.now() >= fetch_at) {
      fetch_at = world_.now() + std::chrono::milliseconds(300);
      Fetch(world_.random().Below(world_.regions()), missing);
    }
    return false;
  }

  void Fetch(RegionId peer, const std::vector<Digest>& names) {
    World& world = world_;
    world.Transmit(host_, peer, [&world, self = self_, names](HostId source, Process& /*process*/) {
      std::vector<PayloadId> found;
      const Disk& disk = world.machine(source).disk;
      for (const Digest& name : names) {
        if (disk.HoldsSealed(name)) found.push_back(disk.stripes[0].at(name).id);
      }
      world.Transmit(source, self, [&world, found](HostId at, Process& /*process*/) {
        for (const PayloadId& id : found) Store(world.machine(at).disk, id);
      });
    });
  }

  void OnChosen(const proto::Manifest& manifest) override {
    if (world_.alive(host_)) checker_.Learn(agreement_.ledger());
    FollowLedger();
    if (!manifest.has_payload()) return;
    std::erase_if(disk().stripes[0], [&](const auto& entry) {
      const PayloadId& id = entry.second.id;
      return id.version <= manifest.version() && id.name != chain_.names()[id.version] &&
             (agreement_.pinned() == nullptr ||
              id.name != FromProto(agreement_.pinned()->payload().name()));
    });
  }

  void Propose() {
    Random& random = world_.random();
    proto::Manifest manifest;
    proto::Grant& grant = *manifest.add_grants();
    grant.set_region(self_);
    grant.set_incarnation(agreement_.ledger().standing(self_).incarnation + 1);
    grant.set_nonce(random.Next());
    if (random.Chance(0.8)) AddPayload(manifest);
    agreement_.Propose(manifest, world_.now());
  }

  // It looks at the other hubs, where a real leader reads their reports.
  void ProposeChange(const proto::Order& wish) {
    if (!agreement_.ledger().version()) return;
    if (wish.seen() > agreement_.ledger().size() || !IsOpen(wish, agreement_.ledger())) return;
    const std::uint64_t changes = agreement_.ledger().seating().changes();
    const Voters voters = world_.voter_sets().at(changes).Toggled(wish.vote().region());
    std::map<RegionId, MachineId> heads;
    for (const RegionId region : voters.list()) {
      const Machine& machine = world_.holder(region);
      const auto holds = [&](const Digest& name) { return machine.disk.HoldsSealed(name); };
      if (machine.process && machine.process->agreement().fit_to_vote() &&
          machine.process->agreement().ledger().seating().changes() == changes &&
          std::ranges::all_of(chain_.names(), holds)) {
        heads[region] = machine.head;
      }
    }
    if (heads.size() < voters.majority() ||
        (wish.vote().votes() && !heads.contains(wish.vote().region())))
      return;
    agreement_.Propose(agreement_.ChangeTo(voters, heads), world_.now());
  }

  // Puts it on some disks, which need include neither a majority nor this one.
  void AddPayload(proto::Manifest& manifest) {
    Random& random = world_.random();
    const PayloadId id{.name = {random.Next(), 0}, .version = chain_.names().size()};
    *manifest.mutable_payload()->mutable_name() = ToProto(id.name);
    manifest.set_version(id.version);
    if (id.version == 0) *manifest.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
    Store(world_.holder(random.Below(world_.regions())).disk, id);
    for (RegionId region = 0; region < world_.regions(); ++region) {
      if (random.Chance(0.7)) Store(world_.holder(region).disk, id);
    }
  }

  World& world_;
  LedgerChecker& checker_;
  HostId host_;
  RegionId self_;
  double propose_chance_;
  SimJournal journal_;
  Agreement agreement_;
  PayloadChain chain_;
  std::optional<proto::Order> wish_;
  Instant wish_ends_;
  std::size_t held_ = 0;  // The disk has the payloads of this many versions, from the first.
  std::array<Instant, 2> fetch_at_;  // For the ledger's payloads, and for a proposal's.
};

class AgreementCluster : public Cluster {
 public:
  explicit AgreementCluster(World& world)
      : world_(world),
        propose_chance_(world.random().OneOf({0.05, 0.2, 1.0})),
        checker_(world, [this](const Disk& disk) { return Rebuilds(disk); }) {}

  std::unique_ptr<Process> Boot(HostId host) override {
    checker_.OnBoot(host);
    return std::make_unique<BareHub>(world_, checker_, host, propose_chance_);
  }

  void Check(HostId host) override { checker_.Check(host); }

  void Mark() override { marked_size_ = checker_.chosen().size(); }

  bool Progressed() override {
    for (RegionId region = 0; region < world_.regions(); ++region) {
      const Process* process = world_.holder(region).process.get();
      if (process == nullptr) continue;
      const Agreement& agreement = process->agreement();
      if (!agreement.waiting_for().empty() || agreement.ledger().size() < marked_size_ + 3 ||
          agreement.voting() != world_.quorum().VoterIdOf(region).has_value()) {
        return false;
      }
    }
    return true;
  }

 private:
  bool Rebuilds(const Disk& disk) {
    chain_.Follow(checker_.chosen(), checker_.chosen().tip().versions);
    return std::ranges::all_of(chain_.names(),
                               [&](const Digest& name) { return disk.HoldsSealed(name); });
  }

  World& world_;
  double propose_chance_;
  LedgerChecker checker_;
  PayloadChain chain_;
  std::uint64_t marked_size_ = 0;
};

}  // namespace

std::unique_ptr<Cluster> MakeAgreementCluster(World& world) {
  return std::make_unique<AgreementCluster>(world);
}

}  // namespace headwater::sim
