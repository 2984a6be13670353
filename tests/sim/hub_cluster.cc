// Whole hubs: the real global tier, with real arithmetic on a small model.
#include <algorithm>

#include "base/convert.h"
#include "base/digest.h"
#include "ledger/parts.h"
#include "sim/cluster.h"
#include "sim/ledger_checker.h"
#include "sim/marking_region.h"
#include "sim/sites.h"
#include "sim/whole_hub.h"

namespace headwater::sim {
namespace {

struct RegionPlan {
  std::optional<MarkingRegion::Sites> sites;
};

ClusterConfig DrawConfig(World& world) {
  Random& random = world.random();
  ClusterConfig config;
  for (RegionId region = 0; region < world.regions(); ++region) {
    config.regions.push_back({.name = "hub " + std::to_string(region),
                              .replica = world.quorum().VoterIdOf(region).has_value()});
  }
  config.stripes = world.stripes();
  config.max_staleness = random.OneOf<std::uint64_t>({2, 3, 4, 4});
  config.wan_bits = random.OneOf({32.0, 32.0, 32.0, 4.0});
  config.beat = random.OneOf({BeatKind::kAdaptive, BeatKind::kFastest, BeatKind::kFixed});
  config.beat_period = random.Seconds(0.5, 2);
  config.checkpoint_every = random.OneOf<std::uint64_t>({2, 4, 8});
  config.history = random.OneOf<std::uint32_t>({0, 2, 4});
  return config;
}

// At least one region works. Most start from the same weights.
std::vector<RegionPlan> DrawRegions(World& world, const ClusterConfig& config) {
  Random& random = world.random();
  const std::uint64_t weights =
      random.OneOf<std::uint64_t>({1000, 2000, 4000}) + 1024 * (config.stripes - 1);
  const auto layout = std::make_shared<const Layout>(
      *Layout::Of({{.name = "weight", .shape = {weights}},
                   {.name = "statistic", .shape = {100}, .buffer = true}}));
  const double delta_bytes = static_cast<double>(layout->values()) * config.wan_bits.value() / 8;
  const double deltas_per_s = random.OneOf({4.0, 12.0});
  const double bytes_per_s = delta_bytes * deltas_per_s;
  const RegionId surely_works = random.Below(world.regions());
  std::vector<RegionPlan> plans(world.regions());
  for (RegionId region = 0; region < world.regions(); ++region) {
    world.region(region).bytes_per_s = bytes_per_s * random.OneOf({1.0, 1.0, 1.0, 0.5});
    if (region != surely_works && random.Chance(0.2)) continue;
    const auto first =
        std::make_shared<const Floats>(layout->values(), random.OneOf({1.0F, 1.0F, 2.0F}));
    plans[region].sites = {{layout, first}, random.Seconds(0.2, 0.8)};
  }
  if (world.uneven()) {
    for (RegionId region = 0; region < world.regions(); ++region) {
      if (random.Chance(0.2))
        world.region(region).bytes_per_s = bytes_per_s / random.OneOf({5, 10});
      if (plans[region].sites && random.Chance(0.2)) {
        plans[region].sites->round = FromSeconds(random.OneOf({2.0, 5.0}));
      }
    }
    return plans;
  }
  // One link may be too thin to own shards, though it can still follow.
  if (deltas_per_s > 4 && random.Chance(0.5)) {
    world.region(random.Below(plans.size())).bytes_per_s = bytes_per_s / 4;
  }
  return plans;
}

enum class Members { kStubs, kSites, kSitesWithData, kSitesWithThieves };

class HubCluster : public Cluster {
 public:
  HubCluster(World& world, Members members)
      : world_(world),
        config_(DrawConfig(world)),
        plans_(DrawRegions(world, config_)),
        ledger_checker_(world, [this](const Disk& disk) { return Rebuilds(disk); }),
        model_checker_(world, config_, ledger_checker_.chosen()) {
    world.Trace(
        0, fmt::format("== {} stripes, S {}, {} bits, a checkpoint every {}", config_.stripes,
                       config_.max_staleness, config_.wan_bits.value(), config_.checkpoint_every));
    if (members == Members::kStubs) return;
    sites_.emplace(world, config_, ledger_checker_.chosen());
    for (RegionId region = 0; region < world.regions(); ++region) {
      if (const auto& sites = plans_[region].sites) sites_->Populate(region, sites->first);
    }
    if (members == Members::kSitesWithData) sites_->HandOutData();
    if (members == Members::kSitesWithThieves) sites_->PlanRevocations();
  }

  std::unique_ptr<Process> Boot(HostId host) override {
    ledger_checker_.OnBoot(host);
    shown_before_[host] = model_checker_.adopted(world_.RegionOf(host));
    // Faults don't wait for a new disk to fetch the kept versions, as an operator must.
    for (const auto& [version, kept] : *ledger_checker_.chosen().tip().kept) {
      if (world_.Impaired(world_.RegionOf(host)) && !Survives(kept)) wiped_.insert(version);
    }
    auto hub = std::make_unique<WholeHub>(
        world_, model_checker_, config_, host,
        [this](SimRegion::Context context) -> std::unique_ptr<SimRegion> {
          if (sites_) return sites_->MakeRegion(std::move(context));
          const RegionPlan& plan = plans_[world_.RegionOf(context.host)];
          return std::make_unique<MarkingRegion>(std::move(context), plan.sites);
        });
    if (sites_) hub->FollowRevocations(sites_->RevocationsAt(host));
    return hub;
  }

  void Check(HostId host) override {
    const Machine& machine = world_.machine(host);
    if (machine.stripe_gone.front()) return;
    ledger_checker_.Check(host);
    model_checker_.FollowLedger();
    Head& head = static_cast<WholeHub&>(*machine.process).head();
    if (world_.spares() && !head.serving()) TellOfOtherHeads(host, head);
    // A machine that has died may have announced itself to a few, who tell of it late.
    World::Require(!head.superseded() || machine.rivalled || head.agreement().displaced(),
                   "a running hub lost its incarnation to a dead process");
    // With a forged checkpoint a hub may compute other weights, but it may never serve them.
    if (head.serving()) model_checker_.OnComputed(*head.served());
    World::Require(!head.serving() || head.served()->number >= shown_before_[host],
                   "a hub serves an older version than its region has had");
    if (head.applied() && !world_.rot()) model_checker_.OnComputed(*head.applied());
    if (head.serving()) CheckAgainstRivals(host, head);
  }

  bool Tidy() override {
    // A hub that is left behind keeps a lease on old steps.
    bool leased = false;
    for (RegionId region = 0; region < world_.regions(); ++region) {
      if (world_.holder(region).process && FollowerOf(region) == nullptr) leased = true;
    }
    // Two checkpoints, the steps since the older, those being made, and the history.
    const KeptVersions& kept = *ledger_checker_.chosen().tip().kept;
    const std::size_t most =
        2 * config_.checkpoint_every + 8 + config_.history + CountPins(kept) + 1;
    if (!std::ranges::all_of(kept, [this](const auto& each) { return HasSpread(each.second); }))
      return false;
    for (RegionId region = 0; region < world_.regions(); ++region) {
      const Disk& disk = world_.holder(region).disk;
      if (disk.Flipped() || !disk.flipped_entries.empty()) return false;
      for (const Disk::Payloads& payloads : disk.stripes) {
        if (!leased && payloads.size() > most) return false;
      }
    }
    return true;
  }

  void Mark() override {
    if (sites_) sites_->Mark();
    marked_version_ = ledger_checker_.chosen().version().value_or(0);
  }

  bool Progressed() override {
    if (sites_ && !sites_->Informed()) return false;
    bool any_works = false;
    for (RegionId region = 0; region < world_.regions(); ++region) {
      if (!world_.holder(region).process || !plans_[region].sites) continue;
      any_works = true;
      if (model_checker_.contributed(region) < marked_version_ + 3) return false;
    }
    for (RegionId region = 0; region < world_.regions(); ++region) {
      const Head* head = FollowerOf(region);
      if (head == nullptr) continue;
      if (!head->serving() || !head->waiting_for().empty() ||
          model_checker_.adopted(region) < marked_version_ + (any_works ? 3 : 0)) {
        return false;
      }
    }
    return true;
  }

 private:
  // A head that has lost the grant may not know it yet. The one that has it knows how far that got.
  void CheckAgainstRivals(HostId host, const Head& head) {
    const VersionNumber version = head.served().value().number;
    const RegionId region = world_.RegionOf(host);
    if (std::exchange(served_[host], version) == version ||
        head.incarnation() != ledger_checker_.chosen().standing(region).incarnation) {
      return;
    }
    for (const HostId other : world_.HostsOf(region)) {
      World::Require(served_[other] <= version,
                     "a head serves an older version than its rival did");
    }
  }

  // As the region's other machines do, while none of them is a head.
  void TellOfOtherHeads(HostId host, Head& head) {
    const RegionId region = world_.RegionOf(host);
    for (const HostId other : world_.HostsOf(region)) {
      if (other != host && world_.machine(other).process) return;
    }
    head.OnShownElsewhere({ledger_checker_.shown(region), model_checker_.adopted(region)});
  }

  // Null if the hub is down, or says that its link is too thin and it is so: a step takes it over
  // half of the shortest period.
  const Head* FollowerOf(RegionId region) {
    const auto* hub = static_cast<const WholeHub*>(world_.holder(region).process.get());
    if (hub == nullptr) return nullptr;
    if (!world_.uneven() || !hub->head().left_behind()) return &hub->head();
    const auto values = static_cast<double>(ledger_checker_.chosen().layout()->values());
    const double step_s = values * config_.wan_bits.value() / 8 / world_.region(region).bytes_per_s;
    return step_s > 0.4 ? nullptr : &hub->head();
  }

  bool Survives(const proto::Kept& kept) {
    for (StripeId stripe = 0; kept.has_payload() && stripe < config_.stripes; ++stripe) {
      bool held = false;
      for (RegionId region = 0; region < world_.regions(); ++region) {
        held |= world_.holder(region).disk.HoldsSealed(FromProto(kept.payload().name()), stripe);
      }
      if (!held) return false;
    }
    return true;
  }

  // Whether each hub that follows the run holds the kept version, unless a fault took its last
  // copy.
  bool HasSpread(const proto::Kept& kept) {
    World::Require(Survives(kept) || wiped_.contains(kept.version()),
                   "the hubs have given up the last copy of a kept version");
    for (StripeId stripe = 0; kept.has_payload() && stripe < config_.stripes; ++stripe) {
      std::set<bool> holds;
      for (RegionId region = 0; region < world_.regions(); ++region) {
        // A hub fetches history only when it lacks nothing else.
        const bool lags = model_checker_.adopted(region) + 2 * config_.checkpoint_every <
                          ledger_checker_.chosen().version();
        if (FollowerOf(region) == nullptr || lags) continue;
        holds.insert(
            world_.holder(region).disk.HoldsSealed(FromProto(kept.payload().name()), stripe));
      }
      if (holds.size() > 1) return false;
    }
    return true;
  }

  [[nodiscard]] bool Rebuilds(const Disk& disk) const {
    for (StripeId stripe = 0; stripe < config_.stripes; ++stripe) {
      if (!Rebuilds(disk, stripe)) return false;
    }
    return true;
  }

  [[nodiscard]] bool Rebuilds(const Disk& disk, StripeId stripe) const {
    const Ledger& ledger = ledger_checker_.chosen();
    for (std::uint64_t versions = ledger.tip().versions; versions > 0; --versions) {
      const proto::Manifest manifest = ledger.at(ledger.IndexOf(versions - 1));
      if (disk.HoldsSealed(DigestOf(AsBytes(manifest.SerializeAsString())), stripe))
        return true;  // Its checkpoint.
      const proto::PayloadRef part = PartOf(manifest.payload(), stripe);
      const auto step = disk.stripes.at(stripe).find(FromProto(part.name()));
      if (step == disk.stripes.at(stripe).end()) return false;
      const std::optional<SealedPayload>& sealed = step->second.sealed;
      if (!sealed || sealed->digest != FromProto(part.digest())) return false;
      if (manifest.has_restore()) return true;
    }
    return true;
  }

  World& world_;
  ClusterConfig config_;
  std::vector<RegionPlan> plans_;
  LedgerChecker ledger_checker_;
  ModelChecker model_checker_;
  std::optional<Sites> sites_;
  std::map<HostId, std::uint64_t> shown_before_;  // Its running process started.
  std::map<HostId, VersionNumber> served_;
  std::uint64_t marked_version_ = 0;
  std::set<std::uint64_t> wiped_;  // Kept versions.
};

}  // namespace

std::unique_ptr<Cluster> MakeHubCluster(World& world) {
  return std::make_unique<HubCluster>(world, Members::kStubs);
}

std::unique_ptr<Cluster> MakeSiteCluster(World& world) {
  return std::make_unique<HubCluster>(world, Members::kSites);
}

std::unique_ptr<Cluster> MakeDataCluster(World& world) {
  return std::make_unique<HubCluster>(world, Members::kSitesWithData);
}

std::unique_ptr<Cluster> MakeTheftCluster(World& world) {
  return std::make_unique<HubCluster>(world, Members::kSitesWithThieves);
}

}  // namespace headwater::sim
