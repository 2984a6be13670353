// Asks a run's hubs who votes, and for a change of that.
#pragma once

#include <optional>
#include <string>

#include "cli/hub_finder.h"

namespace headwater {

// It keeps to one hub that serves. After a failure, the next call finds a hub again.
class VoterQuestions {
 public:
  // `cluster` must outlive it.
  VoterQuestions(const ClusterFolder& cluster, Duration timeout)
      : cluster_(cluster), timeout_(timeout) {}

  // With every change that was chosen before this call. A majority of those voters has answered.
  Result<Voters> Confirmed();
  // Passes the wish on, and gives the voters by that hub's ledger.
  Result<Voters> Wish(const proto::VoterWish& wish);
  // What held the wish up at the last answer. Empty if nothing is known to.
  [[nodiscard]] const std::string& waits_for() const { return waits_for_; }

 private:
  Status Connect();

  const ClusterFolder& cluster_;
  Duration timeout_;
  std::optional<HubChannel> hub_;
  std::string waits_for_;
};

Result<Voters> AskVoters(HubChannel& hub);

}  // namespace headwater
