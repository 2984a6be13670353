// The leader's decisions about hubs that are asked to stop, itself among them, and about giving up
// the lead.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "global/leader/cut_policy.h"
#include "global/leader/hub_roster.h"
#include "global/leader/open_cut.h"

namespace headwater {

class Leavers {
 public:
  Leavers(const HubRoster& roster, Ballot ballot) : roster_(roster), ballot_(ballot) {}

  void WindDown(RegionId self) { leaving_ = self; }
  // A region that the leader can't reach does no work. So a leader gives way to a replica that has
  // for a while reached all that it does, and more.
  void MindRoutes(RegionId self, Instant now);
  // Whether the leader is leaving and another could lead, or another would lead better.
  [[nodiscard]] bool handing_over() const;
  // Whom to offer the lead now, if anyone. Requires handing_over().
  std::optional<RegionId> NextSuccessor(Instant now);

  // Whether a hub that takes no more updates has work to seal.
  [[nodiscard]] bool HasLastDelta() const;
  // Returns whether `may_go` has changed for any hub. None goes before a closing version.
  bool Review(const Terms& terms, const std::deque<OpenCut>& cuts, VersionNumber newest,
              bool closing_is_due);
  [[nodiscard]] bool may_go(RegionId region) const;

 private:
  // The replicas that could take over with no delay.
  [[nodiscard]] std::vector<RegionId> Successors() const;
  [[nodiscard]] bool ReachesMore(RegionId region, RegionId self) const;
  // The leaving hubs whose work is judged, and whose shards and votes nobody waits for.
  [[nodiscard]] std::vector<RegionId> FreeToGo(const Terms& terms, const std::deque<OpenCut>& cuts,
                                               VersionNumber newest) const;

  const HubRoster& roster_;
  Ballot ballot_;
  std::optional<RegionId> leaving_;
  std::vector<RegionId> free_to_go_;
  std::optional<Instant> outreached_at_;  // Since when some replica has reached more.
  std::vector<RegionId> better_;          // Those, once that has lasted.
  std::size_t offers_ = 0;
  Instant offer_at_;
};

}  // namespace headwater
