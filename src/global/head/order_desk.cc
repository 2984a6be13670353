#include "global/head/order_desk.h"

#include <algorithm>
#include <map>

#include "base/recipe.h"
#include "base/try.h"
#include "config/voter_change.h"
#include "global/head/order_checks.h"
#include "ledger/orders.h"

namespace headwater {
namespace {

using proto::Order;

constexpr Duration kOrderLasts = std::chrono::seconds(2);
// These three hold for each kind, so that none crowds another out.
constexpr std::ptrdiff_t kMostPending = 128;
// A report crosses the WAN again and again until the ledger has answered it.
constexpr std::size_t kMostInReport = 8;
constexpr std::size_t kMostBytesInReport = 1024;

}  // namespace

bool OrderDesk::NeedsVersion(const Order& order) {
  return order.has_pin() || order.has_restore() || order.has_vote() || order.has_bar() ||
         order.has_evaluation() || order.has_accept_loss();
}

Result<proto::OrderState> OrderDesk::Submit(const Order& order) {
  proto::OrderState state;
  state.set_stage(StageOf(order, context_.ledger));
  state.set_ledger_size(context_.ledger.size());
  if (state.stage() != proto::OrderState::OPEN) return state;
  HW_TRY(Check(order));
  Keep(order);
  return state;
}

Status OrderDesk::Check(const Order& order) {
  switch (order.kind_case()) {
    case Order::kPin:
    case Order::kRestore:
      return history_.Prepare(order);
    case Order::kVote:
      return CheckVoterChange(context_.config, order.vote().region(), order.vote().votes());
    case Order::kDrain:
      if (proto::DrainLevel_IsValid(order.drain().level())) return {};
      break;
    case Order::kQuarantine:
      return CheckQuarantine(order.quarantine(), context_);
    case Order::kBar:
      return CheckBar(order.bar(), context_.ledger);
    case Order::kEvaluation:
      return CheckEvaluation(order.evaluation(), context_.ledger);
    case Order::kAcceptLoss:
      return {};
    case Order::kRecipe:
      return CheckRecipe(Changed(context_.ledger.recipe(), order.recipe()));
    case Order::KIND_NOT_SET:
      break;
  }
  return Error{ErrorCode::kInvalid, "an unknown order"};
}

void OrderDesk::Keep(const Order& order) {
  Order bare = order;
  bare.clear_seen();
  Pending asked{bare.SerializeAsString(), order, context_.now()};
  const auto kind_of = [](const Pending& each) { return each.order.kind_case(); };
  if (const auto known = std::ranges::find(pending_, asked.bytes, &Pending::bytes);
      known != pending_.end()) {
    *known = std::move(asked);
  } else if (std::ranges::count(pending_, order.kind_case(), kind_of) < kMostPending) {
    pending_.push_back(std::move(asked));
  }
}

void OrderDesk::Describe(proto::Report& report) {
  std::erase_if(pending_, [this](const Pending& each) {
    return context_.now() - each.asked_at >= kOrderLasts || !IsOpen(each.order, context_.ledger);
  });
  google::protobuf::RepeatedPtrField<Order> of_region;
  of_region.Swap(report.mutable_orders());
  std::map<Order::KindCase, std::pair<std::size_t, std::size_t>> reported;
  const auto add = [&](const Order& order) {
    auto& [count, bytes] = reported[order.kind_case()];
    if (count++ >= kMostInReport || bytes >= kMostBytesInReport) return;
    bytes += (*report.add_orders() = order).ByteSizeLong();
  };
  for (const Pending& each : pending_) {
    if (each.order.has_bar()) {
      // Bars are large, and the demand keeps to its share of the link.
      *report.mutable_demand()->add_bars() = each.order.bar();
    } else if (history_.IsPrepared(each.order)) {
      add(each.order);
    }
  }
  std::ranges::for_each(of_region, add);
}

}  // namespace headwater
