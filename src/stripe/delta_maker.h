// The vector work between the two tiers: sealing the region's progress, and moving it onto a
// version.
#pragma once

#include <cstdint>
#include <optional>

#include "base/config.h"
#include "region/regional_tier.h"
#include "stripe/predictor.h"

namespace headwater {

// Only for jobs on Queue::kModel.
class DeltaMaker {
 public:
  struct Sealed {
    ClosedDelta work;
    double drift = 0;
    Shards pieces;
  };

  struct Adoption {
    Version version;
    Progress progress;
    Digest step;  // The name of the one that made it.
    proto::OuterRule rule;
    std::uint64_t settled_sequence = 0;  // Deltas up to it are in the version, or refused.
    std::uint64_t next_parent = 0;       // The earliest parent that the open delta can still have.
    bool granted = false;
  };

  struct Adopted {
    bool done = false;
    std::optional<ClosedDelta> withdrawn;  // The open delta, if a rebase gave it up.
  };

  DeltaMaker(const ClusterConfig& config, const GlobalModel& model, RegionalTier& region);

  // q = Q(A);  A -= q. Empty if there is no work, or if its base is too stale for `version`.
  std::optional<Sealed> Seal(std::uint64_t version, double bits);
  // Rebases first if the open delta can no longer be applied.
  Adopted Adopt(const Adoption& adoption);
  // Brings R up to date with the steps that are on their way. Requires an Adopt that was done.
  void Preview(const std::vector<ComingStep>& coming, std::uint64_t chosen_version,
               const std::vector<ArrivedSlice>& slices);

 private:
  const ClusterConfig& config_;
  const GlobalModel& model_;
  RegionalTier& region_;
  Predictor predictor_;
};

}  // namespace headwater
