// The leader's view of one cut on its way to a majority's disks.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "global/leader/hub_roster.h"
#include "proto/global.pb.h"

namespace headwater {

// The name of a cut's step.
inline Digest StepName(Ballot ballot, std::uint64_t serial) { return {ballot, serial}; }

// The cut of `agenda` that holds the delta, or null.
const proto::Cut* CutHolding(const proto::Agenda& agenda, const DeltaId& delta);

class OpenCut {
 public:
  OpenCut(Ballot ballot, proto::Cut cut, std::vector<proto::DeltaHeader> deltas, Instant now);

  [[nodiscard]] const proto::Cut& cut() const { return cut_; }
  [[nodiscard]] const std::vector<proto::DeltaHeader>& deltas() const { return deltas_; }
  [[nodiscard]] bool HasDeltaOf(RegionId region) const;
  // Whether the step can't be made without this hub: it owns shards, or still has pieces to send.
  [[nodiscard]] bool Needs(RegionId region, const HubRoster& roster) const;
  // Every owner held the region's delta before the cut was made.
  void MarkHeld(RegionId region) { held_.insert(region); }

  // The step, once a majority has fsynced the same bytes.
  [[nodiscard]] std::optional<proto::PayloadRef> Stored(const HubRoster& roster) const;
  void MarkProposed() { cut_.set_proposed(true); }

  // Starts its time again: until now, the links carried the cut before it.
  void TakeTurn(Instant now);
  // Once the cut has stalled, or is long overdue and far from done, the hub that is far behind the
  // others, if one is. Slow disks are no cause, since a new cut would be written to the same ones.
  std::optional<RegionId> FindLaggard(const HubRoster& roster, double expected_s, Instant now);
  // Whether an owner's disk was seen to fail. A slice is made once, so waiting may not bring it.
  [[nodiscard]] bool may_lack_slices() const { return may_lack_slices_; }

 private:
  [[nodiscard]] const proto::CutProgress* ProgressIn(const proto::Report& report) const;
  [[nodiscard]] bool AwaitsOnlyDisks(const HubRoster& roster) const;

  Ballot ballot_;
  proto::Cut cut_;
  std::vector<proto::DeltaHeader> deltas_;
  std::set<RegionId> held_;
  bool may_lack_slices_ = false;
  Instant turn_at_;
  Instant moved_at_;
  double missing_ = 0;
  Instant sampled_at_;
  double sampled_missing_ = 0;
  double arrivals_per_s_ = 0;  // Between the last two samples.
};

}  // namespace headwater
