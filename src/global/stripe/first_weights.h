// Gets this stripe of version 0 from a local site, which saves fetching it over the WAN.
#pragma once

#include <functional>
#include <optional>

#include "global/stripe/archive.h"
#include "region/regional_tier.h"

namespace headwater {

// One stripe of a version that could become version 0.
struct FirstStripe {
  Digest name;
  proto::FirstOffer offer;  // All but its payload.
  Shards payload;
};

// What `headwater init --from` or `--from-backup` gives one stripe. At most one member is set.
struct GivenStart {
  // Offered as version 0 in place of a site's weights.
  std::optional<FirstWeights> weights;
  // Replaces the values of a site's weights, for a file that doesn't describe the model.
  std::function<Result<FirstWeights>(const FirstWeights&)> fill;
  std::function<Result<FirstStripe>()> read_backup;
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
  // If the cluster file names a file, a site's weights must be filled from it, or be a copy
  // of the chosen ones. No site has a backup's momentum.
  [[nodiscard]] bool may_take_a_sites() const {
    if (!context_.config.backup.empty()) return false;
    return context_.config.first_weights.empty() || given_.fill || context_.book.version();
  }
  // Both are for a job on Queue::kModel, and fail with kNotFound while no site has given its
  // weights.
  Result<FirstWeights> Take();
  Result<FirstStripe> Find(StripeId stripe, std::uint32_t stripes);

  const StripeContext& context_;
  Archive& archive_;
  RegionalStripe& region_;  // Only for jobs on Queue::kModel.
  const GivenStart given_;
  std::optional<FirstStripe> found_;
  bool seeking_ = false;
  Instant seek_at_;
};

}  // namespace headwater
