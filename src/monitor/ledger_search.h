// Answers `headwater ledger`'s look-ups.
#pragma once

#include <cstdint>
#include <vector>

#include "ledger/ledger.h"
#include "proto/status.pb.h"
#include "region/site_service.h"

namespace headwater {

// A site's receipts, and whose deltas they name.
struct ReceiptsOf {
  RegionId region = 0;
  std::uint64_t incarnation = 0;  // Zero until it is granted.
  std::vector<SiteReceipt> receipts;
};

// `site` is only for a query of a site.
Result<proto::LedgerFindings> Search(const Ledger& ledger, const proto::LedgerQuery& query,
                                     const ReceiptsOf& site);

}  // namespace headwater
