// How long the leader lets pass between versions, and how many bits it spends on each.
#pragma once

#include "config/config.h"
#include "proto/manifest.pb.h"

namespace headwater {

// The steps that a version usually holds, now that one more has `steps`.
double UsualSteps(const proto::Drift& before, double steps);

// Of a version.
struct TypicalDelta {
  double drift = 0;  // What it moved a typical weight by.
  double steps = 0;
  double alignment = 0;
  double step_size = 0;  // At its sites.
  double step_s = 0;
};

proto::Drift FollowDrift(const proto::Drift& before, const TypicalDelta& delta);

// With fewer, what the codec holds back delays the work more than the shorter period gains.
inline constexpr double kFewestBits = 1.2;

// Sites that converge within a period undo the codec's noise, and coding that makes new noise.
bool UndoesNoise(const proto::Drift& drift);

// If the codec's feedback takes all of that noise back as well, the two overshoot and ring. The
// sign comes some versions late, so a run's first versions and long periods don't wait for it.
// Under the default rule, very short versions ignore it, unless their runs have very few `bits`.
bool HalvesFeedback(const ClusterConfig& config, double bits, const proto::Drift& drift);

// Whether a thin link may get fewer bits than ChooseBits gives.
bool BitsMayFall(const ClusterConfig& config);

// The bits a value for the next version, given what each one costs the links and the time that
// there is anyway: a round, or the period of a fixed beat. While the sites' steps shrink fast, the
// adaptive beat spends its longer period on bits, and leaves no pause.
double ChooseBits(const ClusterConfig& config, double seconds_per_bit, double round_s,
                  const proto::Drift& drift = {});

// The least time from one seal to the next, where a version takes `fastest_s` with no pause. With
// zero, the links alone set the pace.
double BeatS(const ClusterConfig& config, double fastest_s, const proto::Drift& drift);

}  // namespace headwater
