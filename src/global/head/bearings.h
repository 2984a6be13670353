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
  explicit Bearings(RegionalTier& region) : region_(region) {}

  // Tells the region, which must already have the ledger's newest version.
  void Advance(Agreement& agreement, Instant now);

 private:
  RegionalTier& region_;
  std::optional<std::uint64_t> ticket_;  // For the confirmation that it waits for.
  bool known_ = false;
  Instant advanced_at_;
  Instant tell_at_;
};

}  // namespace headwater
