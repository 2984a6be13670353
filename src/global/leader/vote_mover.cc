#include "global/leader/vote_mover.h"

#include <algorithm>
#include <utility>

namespace headwater {

void VoteMover::Inherit(const proto::Agenda& former) {
  if (former.has_moving() && former.moving() < roster_.size() &&
      config_.voters().has(former.moving())) {
    moving_ = former.moving();
  }
}

bool VoteMover::Review(bool change_is_open, Instant now) {
  const std::pair before(moving_, std::exchange(free_, {}));
  if (moving_ && TurnIsOver(*moving_, now)) {
    moving_.reset();
    moved_at_ = now;
  }
  std::optional<RegionId> next;
  std::uint32_t votes = 0;
  bool one_may_return = false;
  const Voters voters = config_.voters();
  for (RegionId region = 0; region < roster_.size(); ++region) {
    // An open change may count on any head that had not asked when it was proposed.
    const bool asks = roster_.report(region).moves() && !change_is_open;
    if (!voters.has(region)) {
      free_[region] = asks;
    } else if (Votes(region)) {
      ++votes;
      if (!next && asks) next = region;
    } else if (!roster_.report(region).disk_failing()) {
      one_may_return |= roster_.silence(region, now) < kTimeToReturn;
    }
  }
  if (!next && !moving_) moved_at_ = now;
  const bool overdue = now >= moved_at_ + kLongestTurn;
  if (overdue) moving_.reset();
  if (next && !moving_) {
    if (votes > voters.majority()) {
      moving_ = next;
      moved_at_ = now;
    } else if (overdue || !one_may_return) {
      free_.set();  // In a bare majority, no voter's spare can recover.
    }
  }
  return before != std::pair(moving_, free_);
}

void VoteMover::Describe(RegionId to, proto::Agenda& agenda) const {
  if (moving_) agenda.set_moving(*moving_);
  agenda.set_may_move(free_[to] || moving_ == to);
}

bool VoteMover::Votes(RegionId region) const {
  const proto::Report& report = roster_.report(region);
  return roster_.live(region) && report.voting() && !report.leaving() && !report.disk_failing();
}

// Until the spare has its grant, a head that returns in a bare majority takes the stripe back.
bool VoteMover::TurnIsOver(RegionId region, Instant now) const {
  const proto::Report& report = roster_.report(region);
  return (Votes(region) && !report.moves() && report.nonce() == ledger_.standing(region).nonce) ||
         roster_.silence(region, now) >= kTimeToTakeOver;
}

}  // namespace headwater
