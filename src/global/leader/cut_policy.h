// The leader's pacing: which hubs a version relies on, how long a cut waits, and how fast the run
// goes. None of it bears on safety.
//
// There is one rule: a region may cost the others as much time as its work is worth, and no more.
// So a version relies only on hubs that keep up and have stayed up. The work of any other hub joins
// a version once it has arrived.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "config/config.h"
#include "global/leader/catch_up_room.h"
#include "global/leader/hub_facts.h"
#include "global/leader/probation.h"
#include "global/leader/slice_plan.h"
#include "global/leader/worth.h"

namespace headwater {

enum class HubRole {
  kPrompt,     // It may own shards, and its deltas are cut while their pieces are on the way.
  kTrailing,   // No cut waits for it, and its deltas are cut once every owner holds them.
  kFarBehind,  // The same, and it gets no slices, since it needs the oldest steps first.
};

// What the hubs are told.
struct Terms {
  struct Hub {
    HubRole role = HubRole::kTrailing;
    double delta_bits = 0;
    bool streams = false;      // As in Agenda.
    bool left_behind = false;  // Its link can't follow the run at a price worth paying.
    bool sketches = false;     // Its region trains from a sketch.
    double sketch_bits = 0;
    bool fetches = false;  // It gets no slices, since the owners' links would hold up a stop.
    friend bool operator==(const Hub&, const Hub&) = default;
  };

  std::vector<Hub> hubs;  // By region.
  SlicePlan owners;       // Empty until a hub is live.
  double step_bits = 0;
  bool half_feedback = false;  // As in Codec, for deltas and steps alike.
  Instant seal_at;
  friend bool operator==(const Terms&, const Terms&) = default;
};

// A pure state machine that lives for one ballot.
class CutPolicy {
 public:
  // Owners hold pieces by `former_owners`, the last leader's, so shards stay with them if they can.
  CutPolicy(const ClusterConfig& config, SlicePlan former_owners, Instant now);

  // Brings the terms up to date. Call it before Due.
  void Review(const RunFacts& run, Instant now);
  // The regions whose deltas are to be cut now. Empty if no cut is due.
  std::vector<RegionId> Due(const RunFacts& run, Instant now);
  void OnCut(const RunFacts& run, Instant now);
  void OnAbandoned() { waiting_since_.reset(); }
  void OnHeldUp(RegionId region, Instant now);
  // Ends the pause that the beat has left.
  void SealNow(Instant now);

  [[nodiscard]] const Terms& terms() const { return terms_; }
  // Whether making a cut again is quicker than waiting for this hub's part in it.
  [[nodiscard]] bool Shuns(RegionId region) const;
  // What a version should take, from its cut until it is stored. It doubles each time that one
  // version is held up, as the estimates may be wrong and no hub to blame.
  [[nodiscard]] double allowed_s() const { return version_s_ * slack_; }
  // The same within a bound, for the waits that start nothing over.
  [[nodiscard]] double version_s() const;
  // From one version to the next.
  [[nodiscard]] double period_s() const { return std::max(period_s_, version_s()); }
  // The bits that this time is for.
  [[nodiscard]] double usual_bits() const { return usual_.bits; }

 private:
  [[nodiscard]] std::vector<bool> Reliable(const RunFacts& run, Instant now) const;
  [[nodiscard]] std::vector<bool> DueRoom(const RunFacts& run, Instant now) const;
  [[nodiscard]] std::vector<double> OwnerRates(const RunFacts& run) const;
  // The most versions that a hub may be behind the next, and yet get slices.
  [[nodiscard]] std::uint64_t NearLag(const Terms::Hub& hub) const;
  void AssignRoles(const RunFacts& run, Instant now);
  void ChooseFetchers(const RunFacts& run);
  // Takes a new plan if it would cut a version's time to `worth_moving` of what it is.
  bool Replan(const RunFacts& run, double worth_moving, Instant now);
  // Whether the owners' links have become much slower since the pace was set.
  [[nodiscard]] bool PaceIsStale(const RunFacts& run, Instant now) const;
  // Whether no hub has become fit to own shards since they were dealt, and no owner unfit.
  [[nodiscard]] bool HasTheSameOwners(std::span<const double> rates) const;
  // Whether the plan is too new to change for these rates.
  [[nodiscard]] bool Rests(std::span<const double> rates, Instant now) const;
  void SetPace(const RunFacts& run, Instant now);
  [[nodiscard]] bool Awaits(const RunFacts& run, RegionId region) const;
  [[nodiscard]] Duration Patience(const RunFacts& run, const std::vector<RegionId>& missing) const;

  const ClusterConfig& config_;
  std::vector<Probation> probations_;
  SlicePlan former_owners_;
  Terms terms_;

  std::vector<double> planned_rates_;  // Those that the owners were dealt by.
  std::optional<Instant> moved_at_;    // When that was, if only the rates had changed.
  double seconds_per_byte_ = 0;        // As the pace was set for.
  UsualPace usual_;
  double version_s_ = 0;
  double slack_ = 1;
  // From a cut that was held up until all live hubs reach each other. Routes that are missing for
  // a moment, as when a hub dies or starts, move no shards.
  bool minds_routes_ = false;
  VersionNumber applied_version_ = 0;  // The newest at any hub.
  double period_s_ = 0;                // The least time from one seal to the next.
  std::vector<double> tokens_;         // A second, of each region.
  std::vector<bool> keeps_up_;      // Whether its link takes a step and sends a delta in a period.
  std::vector<CatchUpRoom> rooms_;  // Each starts anew while its hub needs or is due none.
  std::vector<bool> was_current_;   // As the pace was set for.
  std::optional<Instant> beat_at_;  // About when the last cut's deltas were sealed.
  std::optional<Instant> waiting_since_;
};

}  // namespace headwater
