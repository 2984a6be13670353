#include "sim/whole_hub.h"

#include "global/head/bulk_message.h"
#include "ledger/drains.h"
#include "ledger/orders.h"
#include "sim/wire.h"

namespace headwater::sim {

WholeHub::WholeHub(World& world, ModelChecker& checker, const ClusterConfig& config, HostId host,
                   SimRegion::Maker make_region)
    : world_(world),
      checker_(checker),
      config_(config),
      host_(host),
      make_region_(std::move(make_region)),
      journal_(world, host),
      log_(MakeLog(world, host)) {
  const RegionId self = world.RegionOf(host);
  unproven_ = world.spares() || !world.machine(host).disk.Contents().shown;
  const auto now = [&world] { return world.now(); };
  MakeStripes();
  HeadPorts ports{members_.front().wan,
                  log_,
                  now,
                  journal_,
                  *region_,
                  std::bind_front(&WholeHub::SendOrders, this)};
  ports.machines = [&world, self] { return world.MachinesOf(self); };
  head_ = std::make_unique<Head>(
      config,
      HeadOptions{self, world.random().Next() | 1U, journal_.Contents(), world.MachineOf(host)},
      ports);
}

void WholeHub::MakeStripes() {
  region_ = make_region_({world_, checker_, host_, [this] { return Weights(); },
                          [this] { return SketchInUse(); }, [this] { return in_doubt_; }});
  for (StripeId stripe = 0; stripe < config_.stripes; ++stripe) {
    Member& member = members_.emplace_back(Place{world_, host_, stripe, std::make_shared<bool>()});
    if (missing_.contains(stripe)) continue;
    member.stripe = std::make_unique<Stripe>(
        config_,
        StripeOptions{.self = world_.RegionOf(host_),
                      .stripe = stripe,
                      .kept = std::move(world_.machine(host_).kept.at(stripe))},
        StripePorts{member.wan, member.store, region_->stripe(stripe), member.jobs, log_,
                    [this] { return world_.now(); }},
        std::bind_front(&WholeHub::SendReport, this, stripe));
  }
}

void WholeHub::LoseWorker(StripeId stripe) {
  if (missing_.insert(stripe).second) ChangeShift();
}

void WholeHub::GainWorker(StripeId stripe) {
  if (missing_.erase(stripe) == 1 && whole()) ChangeShift();
}

void WholeHub::ChangeShift() {
  for (Member& member : members_) {
    *member.place.ended = true;
    if (member.stripe && !missing_.contains(member.place.stripe))
      world_.machine(host_).kept.at(member.place.stripe) = member.stripe->TakeModel();
  }
  members_.clear();
  MakeStripes();
  head_->BeginShift(whole() ? static_cast<RegionalTier&>(*region_) : idle_,
                    world_.random().Next() | 1U);
}

void WholeHub::Bequeath() {
  for (Member& member : members_) {
    if (member.stripe && member.place.stripe != 0 && !member.place.gone())
      world_.machine(host_).kept.at(member.place.stripe) = member.stripe->TakeModel();
  }
}

void WholeHub::OnTick() {
  for (const Member& member : members_) {
    if (member.place.paused() || !member.stripe) continue;
    if (member.place.stripe == 0) {
      World& world = member.place.world;
      if (world.now() >= world.machine(member.place.host).hung_until) region_->Train();
      if (world.now() < wish_until_ && head_->serving()) std::ignore = head_->Submit(wish_);
      WishDrains();
      if (revocations_ != nullptr &&
          std::exchange(revocations_read_, revocations_->size()) != revocations_->size())
        head_->OnRevocations(*revocations_);
      head_->OnTick();
    }
    member.stripe->OnTick();
    Settle(member.place.stripe);
  }
}

void WholeHub::WishDrains() {
  const proto::Drains& known = agreement().ledger().drains();
  std::map<proto::DrainLevel, std::uint64_t> lacking;
  for (RegionId region = 0; region < world_.regions(); ++region) {
    const Region& wanted = world_.region(region);
    const proto::DrainLevel level = LevelOf(known, region);
    if (!wanted.drained && level != proto::NOT_DRAINED)
      lacking[proto::NOT_DRAINED] |= BitOf(region);
    if (const auto least = wanted.freezes ? proto::FROZEN : proto::DRAINED;
        wanted.drained && level < least)
      lacking[least] |= BitOf(region);
  }
  for (const auto& [level, regions] : lacking) {
    proto::Order order = DrainOrder(regions, level);
    order.set_seen(agreement().ledger().size());
    std::ignore = head_->Submit(order);
  }
}

void WholeHub::OnMessage(StripeId stripe, RegionId from, const std::string& message) {
  if (!members_[stripe].stripe) return;
  proto::HubMessage parsed;
  World::Require(parsed.ParseFromString(message), "a hub sent a malformed message");
  if (stripe == 0) head_->OnMessage(from, parsed);
  members_[stripe].stripe->OnMessage(from, parsed);
  Settle(stripe);
}

void WholeHub::OnParcel(StripeId stripe, RegionId from, const Parcel& parcel) {
  if (IsBulkMessage(parcel.header)) return OnMessage(stripe, from, TextOf(*parcel.body));
  if (!members_[stripe].stripe) return;
  members_[stripe].stripe->OnParcel(from, parcel.header, parcel.body);
  Settle(stripe);
}

void WholeHub::Settle(StripeId stripe) {
  Stripe& own = *members_[stripe].stripe;
  for (own.Settle(); stripe == 0 && head_->Settle();) own.Settle();
}

bool WholeHub::Leave() {
  head_->Leave();
  World::Require(!head_->at_rest() || region_->all_judged(), "a hub is at rest with work unjudged");
  return head_->left() || !whole();
}

void WholeHub::Wish(Random& random) {
  if (!head_->serving()) return;
  const LedgerTip& tip = agreement().ledger().tip();
  enum class Kind { kPin, kUnpin, kRestore };
  const Kind kind = random.OneOf({Kind::kPin, Kind::kUnpin, Kind::kRestore, Kind::kRestore});
  const VersionNumber version =
      kind == Kind::kPin || tip.kept->empty()
          ? tip.versions - 1 - random.Below(std::min<std::uint64_t>(tip.versions, 6))
          : std::next(tip.kept->begin(), random.Below(tip.kept->size()))->first;
  wish_ = kind == Kind::kRestore ? RestoreOrder(version) : PinOrder(version, kind == Kind::kPin);
  wish_.set_seen(tip.size);
  const std::vector<data::SetPositions>& sets = agreement().ledger().positions().sets();
  if (!sets.empty() && random.Chance(0.3)) {
    proto::Order order;
    proto::DataBar& bar = *order.mutable_bar();
    bar.set_set(random.Below(sets.size()));
    const std::uint64_t first =
        random.Below(sets[bar.set()].spec.size()) / kBarredEvery * kBarredEvery;
    *(random.Chance(0.5) ? bar.mutable_places() : bar.mutable_samples()) =
        data::Encode(data::Spans{{first, first + kBarredRun}});
    std::ignore = head_->Submit(order);
  }
  wish_until_ = members_.front().place.world.now() + std::chrono::seconds(2);
}

void WholeHub::SendOrders(StripeId to, const proto::StripeOrders& orders) {
  Member& member = members_[to];
  if (!member.stripe) return;
  if (orders.task().has_adopt())
    in_doubt_ = unproven_ && !head_->serving() && !head_->agreement().leader();
  if (to == 0) return member.stripe->OnOrders(orders);
  member.orders.push_back(orders);
  member.place.After(member.place.WorkTime(), [&member](WanProcess&) {
    member.stripe->OnOrders(member.orders.front());
    member.orders.pop_front();
    member.stripe->Settle();
  });
}

void WholeHub::SendReport(StripeId from, const proto::StripeReport& report) {
  if (from == 0) return head_->OnStripeReport(from, report);
  Member& member = members_[from];
  member.reports.push_back(report);
  members_.front().place.After(member.place.WorkTime(), [this, &member](WanProcess&) {
    head_->OnStripeReport(member.place.stripe, member.reports.front());
    member.reports.pop_front();
    Settle(0);
  });
}

bool WholeHub::informed() const {
  return whole() &&
         std::ranges::all_of(members_, [](const Member& member) { return member.reports.empty(); });
}

Floats WholeHub::SketchInUse() const {
  Floats values;
  if (!head_->sketched()) return values;
  for (const Member& member : members_) {
    const Floats& part = *member.stripe->sketch().newest().value().values;
    values.insert(values.end(), part.begin(), part.end());
  }
  return values;
}

Floats WholeHub::Weights() const {
  Floats weights;
  for (const Member& member : members_) {
    const Floats& part = member.stripe->applier().model().weights();
    weights.insert(weights.end(), part.begin(), part.end());
  }
  return weights;
}

}  // namespace headwater::sim
