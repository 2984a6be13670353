// Lets voters' heads that are asked to stop hand their votes to spares, one at a time. A spare
// recovers only from a majority of other voters, so two at once could wait for each other for ever.
// spec/moves.pml is the model.
#pragma once

#include <bitset>
#include <optional>

#include "global/leader/hub_roster.h"
#include "ledger/ledger.h"

namespace headwater {

class VoteMover {
 public:
  // How long a silent hub may still be about to return, and how long one whose spare takes over.
  static constexpr Duration kTimeToReturn = std::chrono::seconds(10);
  static constexpr Duration kTimeToTakeOver = std::chrono::seconds(60);
  // For a voter that is heard, but doesn't come to vote.
  static constexpr Duration kLongestTurn = std::chrono::minutes(5);

  VoteMover(const ClusterConfig& config, const Ledger& ledger, const HubRoster& roster, Instant now)
      : config_(config), ledger_(ledger), roster_(roster), moved_at_(now) {}

  // A turn outlasts the ballot that gave it.
  void Inherit(const proto::Agenda& former);
  // Returns whether the agendas have changed.
  bool Review(bool change_is_open, Instant now);
  // It may also take back `may_go`, while heads that wait have work to be judged, or a spare
  // needs every vote.
  void Describe(RegionId to, proto::Agenda& agenda) const;

 private:
  // Of the voters.
  struct Census {
    std::optional<RegionId> next;
    std::uint32_t votes = 0;
    std::uint32_t leavers = 0;  // They could be kept, and would vote meanwhile.
    std::uint32_t staying = 0;  // Until their turns. One that restarts for a worker does.
    bool one_may_return = false;
    bool one_leaves = false;  // Without asking for a turn.
    bool one_waits = false;
    bool one_waits_at_work = false;
  };

  [[nodiscard]] Census Count(Instant now) const;
  [[nodiscard]] bool Votes(RegionId region) const;
  [[nodiscard]] bool AVoterIsRelayed() const;
  [[nodiscard]] bool SpareNeedsLeavers(Instant now) const;
  [[nodiscard]] bool TurnIsOver(RegionId region, Instant now) const;

  const ClusterConfig& config_;
  const Ledger& ledger_;
  const HubRoster& roster_;
  std::optional<RegionId> moving_;
  bool in_vain_ = false;        // No spare could recover, however long its head waited.
  bool began_relayed_ = false;  // The turn did. Nobody has a route to a head that has gone.
  bool needs_leavers_ = false;
  std::bitset<kMaxRegions> free_;  // These have nothing to wait for.
  Instant moved_at_;               // When a turn last began or ended, or nobody waited.
};

}  // namespace headwater
