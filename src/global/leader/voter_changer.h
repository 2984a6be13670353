// The leader's part in a change of voters. A majority of the new voters must hold the newest
// version, so the leader makes no more cuts until they do. They must also have answered since: the
// new voters may not bear a loss that the old ones would, and a dead hub seems live for a while.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

struct VoterChange {
  Voters voters;
  std::map<RegionId, MachineId> heads;  // Of those that are ready to vote.
};

// It lives for one ballot, and so for one set of voters.
class VoterChanger {
 public:
  VoterChanger(const ClusterConfig& config, const Ledger& ledger, const HubRoster& roster,
               Ballot ballot)
      : config_(config), ledger_(ledger), roster_(roster), ballot_(ballot) {}

  // Requires a version. Returns whether the agenda needs a revision after this one.
  bool Review(bool cut_is_open, double version_s, std::uint64_t revision, Instant now);

  [[nodiscard]] bool holds_cuts() const { return holds_cuts_; }
  // What may be proposed now.
  [[nodiscard]] const std::optional<VoterChange>& due() const { return due_; }
  // What holds up the wish that this hub has passed on. Empty if nothing does.
  [[nodiscard]] std::string waits_for(RegionId hub) const;

 private:
  enum class Lag { kNone, kLittle };

  // Whether the hub could vote, holds the pinned versions, and lags no more than that.
  [[nodiscard]] bool Ready(RegionId region, Lag lag) const;
  [[nodiscard]] std::string Obstacle(const proto::Order::Vote& wish, Lag lag) const;
  // Whether enough of the old and the new voters have answered the last question.
  [[nodiscard]] bool Answered(const proto::Order::Vote& wish) const;
  [[nodiscard]] VoterChange Grant(const proto::Order::Vote& wish) const;

  const ClusterConfig& config_;
  const Ledger& ledger_;
  const HubRoster& roster_;
  Ballot ballot_;
  bool holds_cuts_ = false;
  Instant moved_at_;                          // When versions were last free to go on.
  Instant rests_until_;                       // After a wait in vain.
  std::optional<std::uint64_t> asked_after_;  // A revision. Set while nothing else is in the way.
  std::optional<VoterChange> due_;
  std::map<RegionId, std::string> obstacles_;
};

}  // namespace headwater
