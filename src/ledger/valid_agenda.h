// Checks an agenda that came from another hub.
#pragma once

#include "ledger/ledger.h"
#include "proto/global.pb.h"

namespace headwater {

// A valid one may name regions that this hub has yet to hear of.
bool ValidAgenda(const proto::Agenda& agenda, const Ledger& ledger);

}  // namespace headwater
