// The vector work between the two tiers: sealing the region's progress, and moving it onto a
// version.
#pragma once

#include <cstdint>

#include "config/config.h"
#include "global/stripe/predictor.h"
#include "proto/stripe.pb.h"
#include "region/regional_tier.h"

namespace headwater {

// Only for jobs on Queue::kModel.
class DeltaMaker {
 public:
  DeltaMaker(const ClusterConfig& config, const GlobalModel& model, RegionalStripe& region);

  // Gives nothing if the delta could take a weight past the limit. The region must then start anew.
  std::optional<SealedDelta> Seal(const proto::Task::Seal& seal);
  Shards TakeRest(const SealOrder& order) { return region_.TakeRest(order); }
  // `step` and `rule` made the model's version, or the `sketch`'s.
  void Adopt(const proto::Task::Adopt& adopt, const std::shared_ptr<const Layout>& whole_layout,
             const Digest& step, const proto::OuterRule& rule,
             const std::optional<Sketched>& sketch);
  void SetOutlook(const proto::Outlook& outlook);
  // Brings R up to date with the steps that are on their way. Requires an Adopt.
  void Preview(const std::vector<ComingStep>& coming, std::uint64_t chosen_version,
               const std::vector<ArrivedSlice>& slices);

 private:
  void Revise();
  void TellGain();

  const ClusterConfig& config_;
  const GlobalModel& model_;
  RegionalStripe& region_;
  Predictor predictor_;
  bool passing_ = false;   // As in the last Adopt.
  proto::OuterRule rule_;  // Of the last version that was adopted.
  double gain_ = 1;        // That a delta gets, unless it ends an outage.
  bool in_outage_ = false;
};

}  // namespace headwater
