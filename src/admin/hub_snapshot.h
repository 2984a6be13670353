// What a hub knows of the ledger's old entries, for a command that can't read them all.
#pragma once

#include <optional>

#include "client/reader/hub_channel.h"
#include "ledger/ledger.h"

namespace headwater {

// The hub's ledger as of its snapshot, with none of the chapters. Empty if it gives none.
std::optional<Ledger> AskSnapshot(HubChannel& hub);

}  // namespace headwater
