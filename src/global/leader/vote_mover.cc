#include "global/leader/vote_mover.h"

#include <algorithm>
#include <tuple>

namespace headwater {

void VoteMover::Inherit(const proto::Agenda& former) {
  if (former.has_moving() && former.moving() < roster_.size() &&
      config_.voters().has(former.moving())) {
    moving_ = former.moving();
  }
}

// An open change may count on any head that had not asked when it was proposed.
bool VoteMover::Review(bool change_is_open, Instant now) {
  const std::tuple before(moving_, free_, needs_leavers_);
  if (moving_ && TurnIsOver(*moving_, now)) {
    moving_.reset();
    moved_at_ = now;
  }
  const Voters voters = config_.voters();
  const Census census = Count(now);
  if (!census.one_waits && !moving_) moved_at_ = now;
  const bool overdue = now >= moved_at_ + kLongestTurn;
  if (overdue) moving_.reset();
  const bool majority_stays = census.staying >= voters.majority();
  // It lasts until a turn is possible again, so that a head that asks a moment later stops together
  // with the others.
  in_vain_ = in_vain_ && census.one_waits && census.votes <= voters.majority();
  if (census.one_waits && !moving_ && !in_vain_ && !change_is_open) {
    if (census.next && census.votes + (majority_stays ? census.leavers : 0) > voters.majority()) {
      moving_ = census.next;
      moved_at_ = now;
      began_relayed_ = AVoterIsRelayed();
    } else {
      in_vain_ = overdue || !census.one_may_return ||
                 (census.one_leaves && !majority_stays && roster_.settled());
    }
  }
  needs_leavers_ = (!majority_stays && (in_vain_ ? census.one_waits_at_work : census.one_waits)) ||
                   SpareNeedsLeavers(now);
  for (RegionId region = 0; region < roster_.size(); ++region) {
    free_[region] =
        in_vain_ || (!voters.has(region) && roster_.report(region).moves() && !change_is_open);
  }
  return before != std::tuple(moving_, free_, needs_leavers_);
}

VoteMover::Census VoteMover::Count(Instant now) const {
  Census census;
  const Voters voters = config_.voters();
  for (RegionId region = 0; region < roster_.size(); ++region) {
    if (!voters.has(region) || moving_ == region) continue;
    const proto::Report& report = roster_.report(region);
    const bool heard = roster_.silence(region, now) < kTimeToReturn;
    const bool waits = heard && report.moves();
    const bool votes = Votes(region);
    if (votes && waits && !census.next) census.next = region;
    census.votes += votes ? 1 : 0;
    const bool restarts = heard && (report.returns() || report.stripe_cut_off());
    census.staying += votes || waits || restarts ? 1 : 0;
    census.one_may_return |= heard && !votes && !report.disk_failing();
    const bool leaves = report.leaving() && !waits && !restarts;
    census.one_leaves |= heard && leaves;
    census.leavers +=
        leaves && roster_.live(region) && report.voting() && !report.disk_failing() ? 1 : 0;
    census.one_waits |= waits;
    census.one_waits_at_work |= waits && !report.leaving();
  }
  return census;
}

void VoteMover::Describe(RegionId to, proto::Agenda& agenda) const {
  if (moving_) agenda.set_moving(*moving_);
  agenda.set_may_move(free_[to] || moving_ == to);
  const proto::Report& report = roster_.report(to);
  if (needs_leavers_ && !report.moves() && !report.returns()) agenda.set_may_go(false);
}

bool VoteMover::Votes(RegionId region) const {
  const proto::Report& report = roster_.report(region);
  return roster_.live(region) && report.voting() && !report.leaving() && !report.disk_failing();
}

bool VoteMover::AVoterIsRelayed() const {
  return std::ranges::any_of(roster_.live_regions(), [this](RegionId region) {
    return config_.voters().has(region) && roster_.report(region).relayed();
  });
}

// For their votes, or for those that any of them may relay. A stop gives up after a minute without
// progress, so none is kept that long for a silent spare, nor longer as a possible relay.
bool VoteMover::SpareNeedsLeavers(Instant now) const {
  if (!moving_ || roster_.silence(*moving_, now) >= kTimeToTakeOver / 2) return false;
  const proto::Report& report = roster_.report(*moving_);
  const Census others = Count(now);
  const std::uint32_t majority = config_.voters().majority();
  const bool may_relay = (began_relayed_ || AVoterIsRelayed()) && now < moved_at_ + kTimeToTakeOver;
  const bool are_needed = others.votes < majority || may_relay;
  return (report.moves() || !report.leaving()) && are_needed &&
         others.votes + others.leavers >= majority && others.staying + 1 >= majority;
}

// Until the spare has its grant, a head that returns in a bare majority takes the stripe back.
bool VoteMover::TurnIsOver(RegionId region, Instant now) const {
  const proto::Report& report = roster_.report(region);
  return (Votes(region) && !report.moves() && report.nonce() == ledger_.standing(region).nonce) ||
         roster_.silence(region, now) >= kTimeToTakeOver;
}

}  // namespace headwater
