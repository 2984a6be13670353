// Reads from the ledger where the data sets stood, and which samples went into which versions.
#pragma once

#include "data/positions.h"
#include "ledger/ledger.h"

namespace headwater {

// After the manifest at `index`, which may be 0. It reads back to the last whole state, and fails
// as Ledger::Read does.
Result<data::Positions> PositionsAt(const Ledger& ledger, LedgerIndex index);

// Requires a version. It ignores `bar`.
Result<proto::DataAnswer> AnswerOf(const Ledger& ledger, const proto::DataQuery& query);

}  // namespace headwater
