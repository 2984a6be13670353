// Chooses the steps in a round and the bits of its model, from what rounds take. A pure state
// machine. journal/clocked-rounds.md has the measurements.
#pragma once

#include "base/time.h"

namespace headwater::regional {

// Rounds of one step begin once an upload and a fold take less than this share of a step.
inline constexpr double kQuickBelow = 0.125;

// Rounds of one step train faster, but take twice the bytes and half as many cores again. They are
// chosen where a round takes next to no time, or where its time goes to links that have room for
// them while the hub has cores to spare.
class RoundPlan {
 public:
  struct Round {
    Duration step;
    Duration upload;  // From an offer until its update is in.
    Duration fold;
    bool all_keep_up = true;  // Whether every site could have rounds of one step.
  };

  void Follow(const Round& round);
  // The share of the head's cores that had nothing to do of late.
  void SetIdleCores(double share) { idle_now_ = share; }
  // A link is too slow for the models, so for a while rounds have their full length.
  void SpareLinks() { turnaround_steps_ = kLongestTurnaround; }

  [[nodiscard]] bool quick() const { return quick_; }
  // Whether transfers take so long that models should have the fewest bits.
  [[nodiscard]] bool thin() const { return thin_; }

 private:
  static constexpr double kLongestTurnaround = 2;

  // These three are smoothed.
  double turnaround_steps_ = 1;  // From an offer to its fold, less the wait for the close.
  double thinness_ = 0;          // An upload's time, over that at which links count as thin.
  double idle_ = 0;
  double idle_now_ = 0;
  bool quick_ = false;
  bool thin_ = false;
};

}  // namespace headwater::regional
