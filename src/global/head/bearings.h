// Whether a hub knows how far the run is. It doesn't once it has lost its leader or has not run,
// until a majority has confirmed its ledger: what it hears first may have waited in a buffer.
#pragma once

#include <cstdint>
#include <optional>

#include "agreement/agreement.h"
#include "region/regional_tier.h"

namespace headwater {

class Bearings {
 public:
  // Give the result to the region, which must already have the ledger's newest version.
  const RunView::Lease& Advance(Agreement& agreement, Instant now);

 private:
  RunView::Lease lease_;
  std::optional<std::uint64_t> ticket_;  // For the confirmation that it waits for.
  bool known_ = false;
  Instant advanced_at_;
  Instant tell_at_;
};

}  // namespace headwater
