// How long the leader lets pass between versions, and how many bits it spends on each.
#pragma once

#include "base/config.h"
#include "proto/manifest.pb.h"

namespace headwater {

// Takes in a version whose deltas moved a typical weight by `drift` in `steps` steps.
proto::Drift FollowDrift(const proto::Drift& before, double drift, double steps);

struct Pace {
  double fastest_s = 0;     // What a version takes with no pause.
  double links_s = 0;       // How long it keeps the owners' links busy.
  double thinnest_s = 0;    // What the thinnest link needs just to receive a step.
  double behind_share = 0;  // Of the hubs, those that are catching up.
};

// The bits a value for the next version, given what each one costs the links and the time that
// there is anyway: a round, or the period of a fixed beat.
double ChooseBits(const ClusterConfig& config, double seconds_per_bit, double round_s);

// The least time from one seal to the next. With zero, the links alone set the pace.
Duration BeatPeriod(const ClusterConfig& config, const Pace& pace, const proto::Drift& drift);

}  // namespace headwater
