#include "global/head/bearings.h"

#include <utility>

#include "agreement/timing.h"

namespace headwater {

const RunView::Lease& Bearings::Advance(Agreement& agreement, Instant now) {
  const bool was_known = known_;
  const bool woke = now - std::exchange(advanced_at_, now) > paxos::kLeaderSilence;
  if (woke || !agreement.leader() || !agreement.recovered()) {
    known_ = false;
    ticket_.reset();
  } else if (!known_) {
    if (!ticket_) ticket_ = agreement.Confirm();
    known_ = agreement.Confirmed(*ticket_);
  }
  if (known_ == was_known && now < tell_at_) return lease_;
  tell_at_ = now + paxos::kHeartbeat;
  lease_ = {known_, now + paxos::kLeaderSilence};
  return lease_;
}

}  // namespace headwater
