#include "sim/whole_hub.h"

#include "global/head/bulk_message.h"
#include "sim/wire.h"

namespace headwater::sim {

WholeHub::WholeHub(World& world, ModelChecker& checker, const ClusterConfig& config, HostId host,
                   const SimRegion::Maker& make_region)
    : journal_(world, host),
      region_(make_region({world, checker, host, [this] { return Weights(); },
                           [this] { return SketchInUse(); }, [this] { return in_doubt_; }})),
      log_(MakeLog(world, host)) {
  const RegionId self = world.RegionOf(host);
  unproven_ = world.spares() || !world.machine(host).disk.Contents().shown;
  const auto now = [&world] { return world.now(); };
  for (StripeId stripe = 0; stripe < config.stripes; ++stripe) {
    Member& member = members_.emplace_back(Place{world, host, stripe});
    member.stripe = std::make_unique<Stripe>(
        config, StripeOptions{self, stripe},
        StripePorts{member.wan, member.store, region_->stripe(stripe), member.jobs, log_, now},
        std::bind_front(&WholeHub::SendReport, this, stripe));
  }
  head_ = std::make_unique<Head>(
      config,
      HeadOptions{self, world.random().Next() | 1U, journal_.Contents(), world.MachineOf(host)},
      HeadPorts{members_.front().wan, log_, now, journal_, *region_,
                std::bind_front(&WholeHub::SendOrders, this)});
}

void WholeHub::OnTick() {
  for (const Member& member : members_) {
    if (member.place.paused()) continue;
    if (member.place.stripe == 0) {
      World& world = member.place.world;
      if (world.now() >= world.machine(member.place.host).hung_until) region_->Train();
      if (world.now() < wish_until_ && head_->serving()) std::ignore = head_->history().Ask(wish_);
      head_->OnTick();
    }
    member.stripe->OnTick();
    Settle(member.place.stripe);
  }
}

void WholeHub::OnMessage(StripeId stripe, RegionId from, const std::string& message) {
  proto::HubMessage parsed;
  World::Require(parsed.ParseFromString(message), "a hub sent a malformed message");
  if (stripe == 0) head_->OnMessage(from, parsed);
  members_[stripe].stripe->OnMessage(from, parsed);
  Settle(stripe);
}

void WholeHub::OnParcel(StripeId stripe, RegionId from, const Parcel& parcel) {
  if (IsBulkMessage(parcel.header)) return OnMessage(stripe, from, TextOf(*parcel.body));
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
  return head_->left();
}

void WholeHub::Wish(Random& random) {
  if (!head_->serving()) return;
  const LedgerTip& tip = agreement().ledger().tip();
  proto::Wish wish;
  wish.set_kind(random.OneOf(
      {proto::Wish::PIN, proto::Wish::UNPIN, proto::Wish::RESTORE, proto::Wish::RESTORE}));
  wish.set_restored_at(tip.restored_at);
  wish.set_version(wish.kind() == proto::Wish::PIN || tip.kept->empty()
                       ? tip.versions - 1 - random.Below(std::min<std::uint64_t>(tip.versions, 6))
                       : std::next(tip.kept->begin(), random.Below(tip.kept->size()))->first);
  wish_ = wish;
  const std::vector<data::SetPositions>& sets = head_->data().Positions()->sets();
  if (!sets.empty() && random.Chance(0.3)) {
    proto::DataQuery query;
    proto::DataBar& bar = *query.mutable_bar();
    bar.set_set(random.Below(sets.size()));
    const std::uint64_t first =
        random.Below(sets[bar.set()].spec.size()) / kBarredEvery * kBarredEvery;
    *(random.Chance(0.5) ? bar.mutable_places() : bar.mutable_samples()) =
        data::Encode(data::Spans{{first, first + kBarredRun}});
    std::ignore = head_->data().Ask(query);
  }
  wish_until_ = members_.front().place.world.now() + std::chrono::seconds(2);
}

void WholeHub::SendOrders(StripeId to, const proto::StripeOrders& orders) {
  Member& member = members_[to];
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
  return std::ranges::all_of(members_, [](const Member& member) { return member.reports.empty(); });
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
