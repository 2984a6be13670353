// Gets this stripe of version 0 from a local site, which saves fetching it over the WAN.
#pragma once

#include <functional>
#include <optional>

#include "global/stripe/archive.h"
#include "region/regional_tier.h"

namespace headwater {

// What `headwater init --from` gives one stripe. At most one of the two is set.
struct GivenStart {
  // Offered as version 0 in place of a site's weights.
  std::optional<FirstWeights> weights;
  // Replaces the values of a site's weights, for a file that doesn't describe the model.
  std::function<Result<FirstWeights>(const FirstWeights&)> fill;
};

class LocalFirstWeights {
 public:
  LocalFirstWeights(const StripeContext& context, Archive& archive, RegionalStripe& region,
                    GivenStart given);

  // Call while the stripe lacks version 0. Stores a site's weights, unless others have been chosen.
  void Seek();
  [[nodiscard]] bool wants_a_site() const {
    return !given_.weights && !found_ && may_take_a_sites();
  }
  // Once they are fsynced.
  [[nodiscard]] std::optional<proto::FirstOffer> offer() const;

 private:
  struct Found {
    PayloadId id;
    proto::ModelSpec model;
    std::uint32_t whole_shards = 0;
    Shards payload;
  };

  // If the cluster file names a file, a site's weights must be filled from it, or be a copy
  // of the chosen ones.
  [[nodiscard]] bool may_take_a_sites() const {
    return context_.config.first_weights.empty() || given_.fill || context_.book.version();
  }
  // For a job on Queue::kModel. Fails with kNotFound while no site has given its weights.
  Result<FirstWeights> Take();

  const StripeContext& context_;
  Archive& archive_;
  RegionalStripe& region_;  // Only for jobs on Queue::kModel.
  const GivenStart given_;
  std::optional<Found> found_;
  bool seeking_ = false;
  Instant seek_at_;
};

}  // namespace headwater
