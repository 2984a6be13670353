// Which orders the leader grants. Historian has pins and restores, VoterChanger votes, and Lessor
// bars.
#pragma once

#include <vector>

#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

struct HeardOrder {
  RegionId hub = 0;  // That has passed it on.
  const proto::Order& order;
};

// Those of one kind that are open by the ledger. They last until the roster takes another report.
std::vector<HeardOrder> OpenOrders(const HubRoster& roster, const Ledger& ledger,
                                   proto::Order::KindCase kind);

// Each adds what the open orders of its kind ask for. No other manifest may be open.
void AddQuarantines(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest);
void AddDrains(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest);
// Without an order, it takes a change that a site has asked for.
void AddRecipe(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest);
// With the operator's word on the sites' loss.
void AddEvaluations(const HubRoster& roster, const Ledger& ledger, proto::Manifest& manifest);

}  // namespace headwater
