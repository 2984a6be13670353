// When an order is settled, and when it comes too late. Hubs and the leader go by the same rules.
//
// An order may be repeated, delayed or lost on its way. So it names the ledger's size that its
// sender has seen, and is granted only while the ledger has no later entry of its kind.
#pragma once

#include <cstdint>

#include "ledger/ledger.h"
#include "proto/order.pb.h"

namespace headwater {

// Any later restore settles an order for one, and any later change of voters an order for a vote.
// So neither is made twice, and their senders must look at what was done.
proto::OrderState::Stage StageOf(const proto::Order& order, const Ledger& ledger);

inline bool IsOpen(const proto::Order& order, const Ledger& ledger) {
  return StageOf(order, ledger) == proto::OrderState::OPEN;
}

proto::Order PinOrder(VersionNumber version, bool pinned);
proto::Order RestoreOrder(VersionNumber version, bool rewind = false);
proto::Order VoteOrder(RegionId region, bool votes);
proto::Order DrainOrder(std::uint64_t regions, proto::DrainLevel level);
proto::Order QuarantineOrder(const proto::Quarantine& entry);

}  // namespace headwater
