// Tells when a region's work is far longer than usual, and what versions will make of it.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "global/head/head_context.h"
#include "proto/stripe.pb.h"
#include "region/regional_tier.h"
#include "work/outage.h"

namespace headwater {

// The version that most of the delta's steps were trained from. Rebased work leaves its base fresh,
// and counts for half or less if it is long.
VersionNumber BaseOfMost(const ClosedDelta& delta);

class LongWork {
 public:
  struct Work {
    double length = 0;  // As in work/outage.h.
    VersionNumber base = 0;
    double took_s = 0;
    std::uint64_t sequence = 0;
  };

  LongWork(const HeadContext& context, const RegionalTier& region)
      : context_(context), region_(region) {}

  // The region moves onto `version`, which has settled its deltas up to `settled_sequence`.
  void OnAdopt(VersionNumber version, std::uint64_t settled_sequence);
  Work OnSeal(const ClosedDelta& delta);
  // For the sealed work and the open delta, while the run is at version `newest`.
  proto::Outlook Review(VersionNumber newest);

  [[nodiscard]] const RunView::MissedOutage& missed_outage() const { return missed_outage_; }
  [[nodiscard]] Work Open() const;
  [[nodiscard]] Prospect Of(const Work& work, VersionNumber parent) const;
  // Whether the open delta ends an outage, and follows no other that is ending or has just ended.
  [[nodiscard]] bool OpenIsAnOutage(VersionNumber parent) const;
  // Whether the hub is catching up through this version, and the region got further by itself.
  [[nodiscard]] bool Outran(VersionNumber version) const {
    return version < missed_ ||
           (version < reached_ && version + context_.config.max_staleness < newest_);
  }

 private:
  [[nodiscard]] double Length(double steps, double step_s) const;

  const HeadContext& context_;
  const RegionalTier& region_;
  RunView::MissedOutage missed_outage_;
  VersionNumber adopted_ = 0;
  VersionNumber newest_ = 0;
  VersionNumber reached_ = 0;     // About as far as the region had got when it heard of the others.
  VersionNumber missed_ = 0;      // It ended an outage in which the region trained on.
  proto::Drift drift_;            // Of the run.
  std::deque<double> own_steps_;  // Of its last deltas, which may usually have more than a version.
  std::optional<Work> sealed_;    // The newest long delta, until it is settled.
};

}  // namespace headwater
