// Gets version 0 from a local site, which saves fetching it over the WAN.
#pragma once

#include <optional>

#include "region/regional_tier.h"
#include "stripe/archive.h"

namespace headwater {

class LocalFirstWeights {
 public:
  // `given` takes the place of a site's weights.
  LocalFirstWeights(const Context& context, Archive& archive, RegionalTier& region,
                    std::optional<FirstWeights> given);

  // Call while the hub lacks version 0. Stores a site's weights, unless others have been chosen.
  void Seek();
  // Once they are fsynced.
  [[nodiscard]] std::optional<proto::FirstOffer> offer() const;

 private:
  struct Found {
    PayloadId id;
    proto::ModelSpec model;
    Shards payload;
  };

  const Context& context_;
  Archive& archive_;
  RegionalTier& region_;               // Only for jobs on Queue::kModel.
  std::optional<FirstWeights> given_;  // Likewise.
  std::optional<Found> found_;
  bool seeking_ = false;
  Instant seek_at_;
};

}  // namespace headwater
