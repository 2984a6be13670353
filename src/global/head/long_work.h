// Measures whether a region's work is far longer than usual, for its report to the leader. Until
// the leader has decided, it tells the stripes and the Adopter what to expect of that work.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "global/head/head_context.h"
#include "global/leader/appraisal.h"
#include "proto/stripe.pb.h"
#include "region/regional_tier.h"
#include "work/outage.h"

namespace headwater {

// The version that most of the delta's steps were trained from. Rebased work leaves its base fresh,
// and counts for half or less if it is long.
VersionNumber BaseOfMost(const ClosedDelta& delta);

class LongWork {
 public:
  struct Sealed {
    double length = 0;
    std::optional<double> gain;  // As in proto::Task::Seal.
  };

  LongWork(const HeadContext& context, const RegionalTier& region)
      : context_(context), region_(region) {}

  // The region moves onto `version`, which has settled its deltas up to `settled_sequence`.
  void OnAdopt(VersionNumber version, std::uint64_t settled_sequence);
  // For a delta that is to follow version `parent`.
  Sealed OnSeal(const ClosedDelta& delta, VersionNumber parent);
  // For the sealed work and the open delta, while the run is at version `newest`.
  proto::Outlook Review(VersionNumber newest);

  [[nodiscard]] const MissedOutage& missed_outage() const { return missed_outage_; }
  [[nodiscard]] Appraisal Of(const ReportedWork& work, VersionNumber parent) const;
  // Whether the open delta ends an outage, and follows no other that is ending or has just ended.
  [[nodiscard]] bool OpenIsAnOutage(VersionNumber parent) const;
  // Whether the hub is catching up through this version, and the region got further by itself.
  [[nodiscard]] bool Outran(VersionNumber version) const {
    return version < missed_ ||
           (version < reached_ && version + context_.config.max_staleness < newest_);
  }

 private:
  ReportedWork Measure(const ClosedDelta& delta);
  [[nodiscard]] double UsualGain() const;
  [[nodiscard]] Appraiser appraiser() const;
  [[nodiscard]] ReportedWork Open() const;
  [[nodiscard]] double Length(double steps, double step_s) const;

  const HeadContext& context_;
  const RegionalTier& region_;
  MissedOutage missed_outage_;
  VersionNumber adopted_ = 0;
  VersionNumber newest_ = 0;
  VersionNumber reached_ = 0;     // About as far as the region had got when it heard of the others.
  VersionNumber missed_ = 0;      // It ended an outage in which the region trained on.
  proto::Drift drift_;            // Of the run.
  std::deque<double> own_steps_;  // Of its last deltas, which may usually have more than a version.
  std::optional<ReportedWork> sealed_;  // The newest long delta, until it is settled.
  std::uint64_t sealed_sequence_ = 0;
  bool told_outage_ = false;  // By any outlook since the last seal.
};

}  // namespace headwater
