// What each delta of a cut is multiplied by. A pure state machine.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "headwater/types.h"
#include "ledger/ledger.h"
#include "proto/global.pb.h"
#include "work/step_count.h"
#include "work/weigher.h"

namespace headwater {

// Scales the shares that Deal gave to sum to 1 before their discounts, so that they leave no room
// for other regions.
void MakeMean(std::span<const proto::DeltaHeader> deltas, std::span<float> shares);

class Sharer {
 public:
  // A region that `has_sites` but doesn't work only pauses.
  explicit Sharer(const std::function<bool(RegionId)>& has_sites);

  // A new leader goes on from the deltas of the last versions.
  void Recall(const Ledger& ledger);
  // Returns the shares of deltas that are to have these `discounts`, and sets their cutbacks. The
  // shares leave room for each region that is `working` and has no delta in this cut.
  std::vector<float> Deal(std::span<proto::DeltaHeader> deltas, std::span<const double> discounts,
                          const std::function<bool(RegionId)>& working, Instant now);

  // After Deal. Adds to the deltas' made_up_steps, for regions that pause in turn.
  void CountSteps(std::span<proto::DeltaHeader> deltas, std::span<const float> shares);

  // The region's steps a second over those of the run, if that is far from 1. As in Agenda.pace.
  [[nodiscard]] std::optional<float> PaceOf(RegionId region) const;

 private:
  Weigher::Expected has_sites_;
  Weigher weigher_;
  StepCount step_count_;
  std::map<RegionId, double> paces_;
};

// The rule as a region of this pace follows it. A region's sites drift towards their own data until
// the prediction pulls them back, and pull less hard the further they have drifted. So each region
// follows over the same number of its own steps, or the fast ones would lose some of their say.
proto::OuterRule RuleAtPace(proto::OuterRule rule, float pace);

}  // namespace headwater
