// Answers another hub's Fetch. A damaged ledger serves the entries that it still has.
#pragma once

#include "agreement/acceptor.h"

namespace headwater::paxos {

// A batch ends at this size, so that heartbeats never queue behind much. A larger one goes as bulk.
inline constexpr std::uint32_t kBatchBytes = 64 << 10;
// The asker parses and stores this much without a pause.
inline constexpr std::uint32_t kMostBatchBytes = 1 << 20;

// Kinship must have admitted the request.
void ServeLedger(Acceptor& acceptor, RegionId to, const Message& request);

}  // namespace headwater::paxos
