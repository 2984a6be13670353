#include "global/leader/grants.h"

#include <algorithm>

#include "base/recipe.h"
#include "ledger/drains.h"
#include "ledger/orders.h"
#include "work/figures.h"

namespace headwater {

using proto::Order;

std::vector<HeardOrder> OpenOrders(const HubRoster& roster, const Ledger& ledger,
                                   Order::KindCase kind) {
  std::vector<HeardOrder> open;
  for (const RegionId hub : roster.heard_regions()) {
    for (const Order& order : roster.report(hub).orders()) {
      if (order.kind_case() == kind && IsOpen(order, ledger)) open.push_back({hub, order});
    }
  }
  return open;
}

void AddQuarantines(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest) {
  for (const HeardOrder& heard : OpenOrders(roster, ledger, Order::kQuarantine)) {
    const proto::Quarantine& entry = heard.order.quarantine();
    const auto is_of_member = [&](const proto::Quarantine& other) {
      return other.region() == entry.region() && other.site() == entry.site();
    };
    if (ledger.quarantines().Fits(entry, manifest.quarantines().size()) &&
        std::ranges::none_of(manifest.quarantines(), is_of_member)) {
      *manifest.add_quarantines() = entry;
    }
  }
}

void AddDrains(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest) {
  const std::vector<HeardOrder> open = OpenOrders(roster, ledger, Order::kDrain);
  if (open.empty()) return;
  const proto::Drains next = After(ledger.drains(), open.front().order.drain());
  std::uint64_t drained = next.regions();
  // A region that is added later begins drained only while the whole run is.
  if (ledger.drains().regions() == kWholeRun && drained != kWholeRun) {
    const auto& standings = ledger.tip().standings;
    const RegionId last = standings.empty() ? RegionId(0) : standings.rbegin()->first;
    drained &= kWholeRun >> (kMaxRegions - std::max<std::uint32_t>(roster.size(), last + 1));
  }
  manifest.set_drained(drained);
  if (const std::uint64_t frozen = next.frozen() & drained; frozen != ledger.drains().frozen())
    manifest.set_frozen(frozen);
}

void AddRecipe(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest) {
  // A backup's comes with version 0, and gives way only to rates that were declared before that.
  if (HasDeclaredRates(ledger.recipe())) manifest.clear_recipe();
  const auto offer = [&](const proto::Recipe& recipe) {
    const bool is_current = recipe.changed_at() == ledger.recipe().changed_at();
    if (is_current && !manifest.has_recipe() && CheckRecipe(recipe).ok())
      *manifest.mutable_recipe() = recipe;
  };
  for (const HeardOrder& heard : OpenOrders(roster, ledger, Order::kRecipe))
    offer(Changed(ledger.recipe(), heard.order.recipe()));
  for (const RegionId region : roster.live_regions()) {
    if (roster.report(region).has_recipe()) offer(roster.report(region).recipe());
  }
}

void AddEvaluations(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest) {
  manifest.set_accepts_loss(!OpenOrders(roster, ledger, Order::kAcceptLoss).empty());
  for (const HeardOrder& heard : OpenOrders(roster, ledger, Order::kEvaluation)) {
    const proto::Evaluation& each = heard.order.evaluation();
    if (each.version() < ledger.tip().versions && CheckFigures(each).ok() &&
        std::ranges::count(manifest.evaluations(), each.id(), &proto::Evaluation::id) == 0) {
      *manifest.add_evaluations() = each;
    }
  }
}

}  // namespace headwater
