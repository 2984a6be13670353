#include "agreement/campaign.h"

#include <algorithm>

#include "agreement/timing.h"
#include "base/digest.h"

namespace headwater::paxos {
namespace {

// Whether its cluster file is older than a region that votes or has worked.
bool LacksRegion(const Acceptor& acceptor) {
  const auto& standings = acceptor.ledger().tip().standings;
  return standings.lower_bound(acceptor.regions()) != standings.end() ||
         std::ranges::max(acceptor.quorum().replicas()) >= acceptor.regions();
}

// The last leader's turn is the last. Who goes first varies with the ballot, or restarts in the
// order of the cluster file would strike each new leader.
Duration::rep TurnAfter(Ballot last, const Quorum& quorum, VoterId voter) {
  const std::uint64_t others = quorum.size() - 1;
  const std::uint64_t turn = quorum.BallotAbove(last, voter) - last - 1;
  const std::uint64_t shift = last > 1 ? SeedOf({last}) >> 8U : 0;
  return static_cast<Duration::rep>(turn < others ? (turn + shift) % others : turn);
}

}  // namespace

Campaign::Campaign(Acceptor& acceptor, const Follower& follower)
    : acceptor_(acceptor), follower_(follower) {}

void Campaign::OnMessage(std::optional<VoterId> from, const Message& message, Instant now) {
  highest_promise_ = std::max<Ballot>(highest_promise_, message.promised());
  if (from && id_ != 0 && message.support().campaign() == id_) supported_at_[*from] = now;
}

void Campaign::OnHandover(Ballot ballot) {
  invited_ = ballot == follower_.ballot() && ballot >= acceptor_.record().promised() &&
             follower_.leader().has_value();
}

void Campaign::OnVotersChanged(bool led) {
  Stop();
  invited_ = led;
}

bool Campaign::Due(Instant now) {
  const Quorum& quorum = acceptor_.quorum();
  const Ballot last = std::max<Ballot>(follower_.ballot(), acceptor_.record().promised());
  const Duration::rep turn = TurnAfter(last, quorum, acceptor_.voter_id());
  // A leader that has restarted comes last, and begins to wait after the others. So a replica that
  // keeps crashing doesn't take the lead back each time. A new run has no leader to wait for, but
  // its replicas still take turns.
  if (!began_to_vote_at_) began_to_vote_at_ = last == 0 ? now - kLeaderSilence : now;
  const Instant quiet_since = std::max(follower_.quiet_since(), *began_to_vote_at_);
  if (quorum.size() > 1 && now < quiet_since + kLeaderSilence + turn * kTurn) {
    Stop();
    return false;
  }
  if (!due_since_) due_since_ = now;
  // One that lacks the newest version or a region lets every other replica have its turn first.
  return id_ != 0 || now >= *due_since_ + (quorum.size() - 1) * kTurn ||
         (acceptor_.Backs(nullptr) && !LacksRegion(acceptor_));
}

void Campaign::Stop() {
  due_since_.reset();
  id_ = 0;
}

Ballot Campaign::Win() {
  Stop();
  return acceptor_.quorum().BallotAbove(
      std::max<Ballot>({highest_promise_, follower_.ballot(), acceptor_.record().promised()}),
      acceptor_.voter_id());
}

// A replica that was still calling the roll would find a run, and count as a lost disk.
std::uint32_t Campaign::needs() const {
  const bool first = acceptor_.record().promised() == 0 && acceptor_.ledger().size() == 0;
  return first ? acceptor_.quorum().size() : acceptor_.quorum().majority();
}

std::optional<Ballot> Campaign::Advance(Instant now) {
  if (invited_) return Win();
  if (!Due(now)) return std::nullopt;
  if (id_ == 0) {
    id_ = acceptor_.Random();
    canvass_at_ = now;
    supported_at_.clear();
  }
  // Support ages from its arrival, so that any round trip will do.
  std::erase_if(supported_at_,
                [now](const auto& each) { return now >= each.second + kMajoritySilence; });
  supported_at_[acceptor_.voter_id()] = now;
  if (supported_at_.size() >= needs()) return Win();
  if (now >= canvass_at_) {
    canvass_at_ = now + kHeartbeat;
    Message message;
    message.mutable_canvass()->set_campaign(id_);
    acceptor_.SendToReplicas(message);
  }
  return std::nullopt;
}

}  // namespace headwater::paxos
