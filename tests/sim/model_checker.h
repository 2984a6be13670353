// Checks the model's promises. It recomputes each version from the ledger and from the deltas that
// the regions closed, with arithmetic of its own.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "config/config.h"
#include "ledger/ledger.h"
#include "region/regional_tier.h"
#include "sim/step_checker.h"

namespace headwater::sim {

class ModelChecker {
 public:
  ModelChecker(World& world, const ClusterConfig& config, const Ledger& chosen);

  void OnOffered(const FirstWeights& first);
  void OnClosed(const DeltaId& id, const ClosedDelta& work, std::span<const float> values);
  void OnJudged(const DeltaId& id, Verdict verdict) const;
  void OnComputed(const Version& version);
  void OnAdopted(RegionId region, const Version& version, std::span<const float> weights);
  void OnSketched(RegionId region, const Version& version, std::span<const float> sketch);
  // Takes in what has been chosen since the last call.
  void FollowLedger();

  // The newest version that any of the region's processes adopted, and that holds its work.
  [[nodiscard]] std::uint64_t adopted(RegionId region) const { return adopted_[region]; }
  [[nodiscard]] std::uint64_t contributed(RegionId region) const { return contributed_[region]; }

 private:
  struct Delta {
    ClosedDelta work;
    std::vector<float> values;
  };

  // How many times G and M hold a version's step.
  struct Unpaid {
    double in_weights = 0;
    double in_momentum = 0;
    bool is_default = false;  // Its version's rule.
  };

  void CheckKeptLead(const proto::OuterRule& closing) const;
  void FollowSteps(const proto::OuterRule& rule);
  // For a buffer it has the new value, or NaN if no delta wrote one.
  void FollowDrains(const proto::Manifest& manifest);
  std::vector<double> TakeStep(const proto::Manifest& manifest);
  void Apply(const std::vector<double>& step, const proto::OuterRule& rule);

  const ClusterConfig& config_;
  const Ledger& chosen_;
  StepChecker steps_;
  std::uint64_t followed_ = 0;
  std::map<Digest, std::vector<double>> offers_;
  std::map<DeltaId, Delta> unjudged_;
  std::vector<std::vector<double>> weights_;  // Of each version, if nothing is rounded.
  std::vector<double> momentum_;
  std::vector<std::vector<double>> momenta_;  // Of each version.
  std::vector<Unpaid> unpaid_;
  std::vector<std::vector<Unpaid>> unpaid_at_;  // Each version.
  std::uint64_t restored_at_ = 0;
  std::uint64_t drained_ = 0;  // These two have a bit for each region.
  std::uint64_t frozen_ = 0;
  Outage outage_;  // The last.
  proto::OuterRule last_rule_;
  std::map<std::uint64_t, Digest> digests_;
  std::vector<std::uint64_t> adopted_;
  std::vector<std::uint64_t> contributed_;
};

}  // namespace headwater::sim
