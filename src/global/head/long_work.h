// Tells when a region's work is far longer than usual, and what versions will make of it.
#pragma once

#include <cstdint>
#include <optional>

#include "global/head/head_context.h"
#include "proto/stripe.pb.h"
#include "region/regional_tier.h"
#include "work/outage.h"

namespace headwater {

class LongWork {
 public:
  struct Work {
    double length = 0;  // As in work/outage.h.
    VersionNumber base = 0;
    std::uint64_t sequence = 0;
  };

  explicit LongWork(const HeadContext& context) : context_(context) {}

  // The region moves onto `version`, which has settled its deltas up to `settled_sequence`.
  void OnAdopt(VersionNumber version, std::uint64_t settled_sequence);
  Work OnSeal(const ClosedDelta& delta);

  [[nodiscard]] Work Open(double steps, VersionNumber base) const { return {Length(steps), base}; }
  [[nodiscard]] Prospect Of(const Work& work, VersionNumber parent) const;
  // For the sealed work, and an open delta of these steps.
  [[nodiscard]] proto::Outlook Outlook(double open_steps,
                                       std::optional<VersionNumber> open_base) const;

 private:
  [[nodiscard]] double Length(double steps) const;

  const HeadContext& context_;
  VersionNumber adopted_ = 0;
  double version_steps_ = 0;
  double own_steps_ = 0;        // A fast region's deltas usually have more.
  std::optional<Work> sealed_;  // The newest long delta, until it is settled.
};

}  // namespace headwater
