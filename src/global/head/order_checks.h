// Why a hub refuses an order before the leader hears of it.
#pragma once

#include "global/head/head_context.h"

namespace headwater {

Status CheckQuarantine(const proto::Quarantine& entry, const HeadContext& context);
Status CheckBar(const proto::DataBar& bar, const Ledger& ledger);
Status CheckEvaluation(const proto::Evaluation& evaluation, const Ledger& ledger);

}  // namespace headwater
