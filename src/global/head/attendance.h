// Which of a head's stripes answer, and for how long a hub that lacks one stays in touch with the
// other hubs.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "base/awake_clock.h"
#include "base/ids.h"

namespace headwater {

class Attendance {
 public:
  // A worker reports several times as often.
  static constexpr Duration kSilence = std::chrono::seconds(1);
  static constexpr Duration kStandstill = std::chrono::seconds(10);

  Attendance(std::uint32_t stripes, std::uint64_t most_versions, Instant now)
      : most_versions_(most_versions), clock_(now), heard_at_(stripes) {}

  // `complete` says that every stripe of this shift has reported. `newest` is the ledger's version.
  void Advance(bool complete, VersionNumber newest, Instant now) {
    clock_.Advance(now);
    if (std::exchange(newest_, newest) != newest || complete) moved_at_ = clock_.now();
    if (complete) complete_at_ = newest;
  }
  void OnHeard(StripeId stripe) { heard_at_.at(stripe) = clock_.now(); }

  [[nodiscard]] bool worker_is_silent() const {
    return std::any_of(heard_at_.begin() + 1, heard_at_.end(),
                       [this](Duration at) { return clock_.now() - at > kSilence; });
  }
  [[nodiscard]] bool was_complete() const { return complete_at_.has_value(); }
  // A hub that lacks a stripe can't vote, or delete old steps. So it falls silent before its disks
  // fill. It also does if the run stands still, so that the others know that they have no majority.
  [[nodiscard]] bool stays() const {
    return complete_at_ && newest_ <= *complete_at_ + most_versions_ &&
           clock_.now() - moved_at_ < kStandstill;
  }

 private:
  std::uint64_t most_versions_;
  AwakeClock clock_;  // Of the times below.
  std::vector<Duration> heard_at_;
  Duration moved_at_{};
  VersionNumber newest_ = 0;
  std::optional<VersionNumber> complete_at_;  // The last version at which it had all stripes.
};

}  // namespace headwater
