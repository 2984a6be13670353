// A head's wait for the leader's word that it may hand its vote to a spare.
#pragma once

#include <optional>

#include "global/leader/vote_mover.h"

namespace headwater {

class TurnToStop {
 public:
  explicit TurnToStop(Instant now) : ends_at_(now + VoteMover::kTimeToReturn) {}

  void Ask(bool asks) { asked_ = asks; }
  // Call it for as long as the agenda is the leader's.
  void Note(const proto::Agenda& agenda, Instant now) {
    // While a vote moves, one restart leaves the others without a leader.
    const Duration wait =
        agenda.has_moving() ? VoteMover::kTimeToTakeOver : VoteMover::kTimeToReturn;
    ends_at_ = agenda.may_move() ? now : now + wait;
    given_to_ = agenda.has_moving() ? std::optional(agenda.moving()) : std::nullopt;
  }

  [[nodiscard]] bool asked() const { return asked_; }
  [[nodiscard]] bool has_come(Instant now) const { return asked_ && now >= ends_at_; }
  [[nodiscard]] std::optional<RegionId> given_to() const { return given_to_; }

 private:
  bool asked_ = false;
  Instant ends_at_;
  std::optional<RegionId> given_to_;
};

}  // namespace headwater
