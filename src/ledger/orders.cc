#include "ledger/orders.h"

#include "base/recipe.h"
#include "ledger/drains.h"

namespace headwater {
namespace {

using proto::Order;

// What a ledger has of one order.
struct Record {
  bool is_met = false;
  // The index of the last entry of its kind. Zero for a kind that nothing takes back.
  std::uint64_t changed_at = 0;
};

bool IsPinned(VersionNumber version, const LedgerTip& tip) {
  const auto kept = tip.kept->find(version);
  return kept != tip.kept->end() && kept->second.pinned();
}

bool IsBarred(const proto::DataBar& bar, const data::Positions& positions) {
  if (bar.set() >= positions.sets().size()) return false;
  const data::SetPositions& set = positions.sets()[bar.set()];
  return data::Ranges(bar.samples()).Without(set.barred_samples).empty() &&
         data::Ranges(bar.places()).Without(set.barred_places).empty();
}

bool IsInForce(const Order::Drain& order, const proto::Drains& drains) {
  const proto::Drains next = After(drains, order);
  return next.regions() == drains.regions() && next.frozen() == drains.frozen();
}

Record RecordOf(const Order& order, const Ledger& ledger) {
  const LedgerTip& tip = ledger.tip();
  switch (order.kind_case()) {
    case Order::kPin:
      return {IsPinned(order.pin().version(), tip) == order.pin().pinned(), tip.pins_at};
    case Order::kRestore:
      return {tip.restored_at != 0 && ledger.IndexOf(tip.restored_at) > order.seen()};
    case Order::kVote:
      return {ledger.seating().changes() > 0 && ledger.seating().changed_at.back() > order.seen()};
    case Order::kDrain:
      return {IsInForce(order.drain(), ledger.drains()), ledger.drains().changed_at()};
    case Order::kQuarantine:
      return {ledger.quarantines().Has(order.quarantine()), ledger.quarantines().changed_at()};
    case Order::kBar:
      return {IsBarred(order.bar(), ledger.positions())};
    case Order::kEvaluation:
      return {ledger.evaluations().Has(order.evaluation())};
    case Order::kAcceptLoss:
      return {ledger.loss_accepted_at() > order.seen()};
    case Order::kRecipe:
      return {Changed(ledger.recipe(), order.recipe()).SerializeAsString() ==
                  ledger.recipe().SerializeAsString(),
              ledger.recipe().changed_at()};
    case Order::KIND_NOT_SET:
      break;
  }
  return {};
}

}  // namespace

proto::OrderState::Stage StageOf(const Order& order, const Ledger& ledger) {
  const Record record = RecordOf(order, ledger);
  if (record.is_met) return proto::OrderState::SETTLED;
  return record.changed_at > order.seen() ? proto::OrderState::LATE : proto::OrderState::OPEN;
}

Order PinOrder(VersionNumber version, bool pinned) {
  Order order;
  order.mutable_pin()->set_version(version);
  order.mutable_pin()->set_pinned(pinned);
  return order;
}

Order RestoreOrder(VersionNumber version, bool rewind) {
  Order order;
  order.mutable_restore()->set_version(version);
  order.mutable_restore()->set_rewind(rewind);
  return order;
}

Order VoteOrder(RegionId region, bool votes) {
  Order order;
  order.mutable_vote()->set_region(region);
  order.mutable_vote()->set_votes(votes);
  return order;
}

Order DrainOrder(std::uint64_t regions, proto::DrainLevel level) {
  Order order;
  order.mutable_drain()->set_regions(regions);
  order.mutable_drain()->set_level(level);
  return order;
}

Order QuarantineOrder(const proto::Quarantine& entry) {
  Order order;
  *order.mutable_quarantine() = entry;
  return order;
}

}  // namespace headwater
