// Gets this stripe of version 0 from a local site, which saves fetching it over the WAN.
#pragma once

#include <optional>

#include "region/regional_tier.h"
#include "stripe/archive.h"

namespace headwater {

class LocalFirstWeights {
 public:
  // `given` takes the place of a site's weights.
  LocalFirstWeights(const StripeContext& context, Archive& archive, RegionalStripe& region,
                    std::optional<FirstWeights> given);

  // Call while the stripe lacks version 0. Stores a site's weights, unless others have been chosen.
  void Seek();
  [[nodiscard]] bool wants_a_site() const { return !given_ && !found_ && may_take_a_sites(); }
  // Once they are fsynced.
  [[nodiscard]] std::optional<proto::FirstOffer> offer() const;

 private:
  struct Found {
    PayloadId id;
    proto::ModelSpec model;
    std::uint32_t whole_shards = 0;
    Shards payload;
  };

  // If the cluster file names a file, a site's weights can only be a copy of the chosen ones.
  [[nodiscard]] bool may_take_a_sites() const {
    return context_.config.first_weights.empty() || context_.book.version();
  }

  const StripeContext& context_;
  Archive& archive_;
  RegionalStripe& region_;  // Only for jobs on Queue::kModel.
  const std::optional<FirstWeights> given_;
  std::optional<Found> found_;
  bool seeking_ = false;
  Instant seek_at_;
};

}  // namespace headwater
