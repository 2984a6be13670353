#include "agreement/follower.h"

#include <algorithm>

#include "agreement/timing.h"

namespace headwater::paxos {

Follower::Follower(Acceptor& acceptor, Instant now)
    : acceptor_(acceptor), confirmations_(acceptor.Random()), quiet_since_(now - kSupportAfter) {}

void Follower::OnCanvass(VoterId from, const Message::Canvass& canvass, Instant now) {
  if (!acceptor_.can_promise()) return;
  const Quorum& quorum = acceptor_.quorum();
  const bool incumbent =
      quorum.OwnerOf(std::max<Ballot>(ballot_, acceptor_.record().promised())) == from;
  if (!incumbent && now < quiet_since_ + kSupportAfter) return;
  Message reply;
  reply.mutable_support()->set_campaign(canvass.campaign());
  acceptor_.Send(quorum.replicas()[from], reply);
}

void Follower::OnPrepare(RegionId from, Ballot ballot, Instant now) {
  if (!acceptor_.can_promise()) return;
  if (ballot < acceptor_.record().promised()) return Reject(from);
  if (ballot > acceptor_.record().promised()) quiet_since_ = now;
  if (ballot > ballot_) leader_.reset();
  acceptor_.Promise(ballot);
  acceptor_.Save();
  Message reply;
  Message::Promise& promise = *reply.mutable_promise();
  promise.set_ballot(ballot);
  if (const proto::Proposal* vote = acceptor_.open_vote()) *promise.mutable_accepted() = *vote;
  acceptor_.Send(from, reply);
}

bool Follower::Follow(RegionId from, Ballot ballot, Instant now) {
  if (ballot < acceptor_.record().promised()) {
    Reject(from);
    return false;
  }
  if (ballot < ballot_) return false;
  if (ballot > ballot_) {
    ballot_ = ballot;
    pulse_ = 0;
    offer_.reset();
  }
  leader_ = from;
  quiet_since_ = now;
  return true;
}

void Follower::OnHeartbeat(RegionId from, const Message& message, Instant now) {
  const Message::Heartbeat& heartbeat = message.heartbeat();
  if (!Follow(from, heartbeat.ballot(), now)) return;
  pulse_ = std::max(pulse_, heartbeat.pulse());
  confirmations_.OnConfirmed(heartbeat.confirmed(), message.ledger_size());
  if (acceptor_.replica() || heartbeat.confirmed() != 0 || confirmations_.open() != 0)
    Acknowledge();
}

void Follower::OnProposal(RegionId from, const proto::Proposal& proposal, Instant now) {
  if (!acceptor_.replica() || !Follow(from, proposal.ballot(), now)) return;
  proto::Manifest manifest = ManifestOf(proposal.manifest());
  if (!offer_ || manifest.index() > offer_->manifest.index()) {
    offer_ = Offer{proposal, std::move(manifest)};
  }
}

void Follower::Advance(Instant now) {
  const Duration patience = acceptor_.replica()
                                ? kLeaderSilence
                                : kLeaderSilence * Duration::rep{kPulsesPerFollowerPulse};
  if (now >= quiet_since_ + patience || ballot_ < acceptor_.record().promised()) leader_.reset();
  if (TryToVote()) Acknowledge();
}

bool Follower::TryToVote() {
  if (!offer_) return false;
  if (!acceptor_.voter()) offer_->voted = false;
  const proto::Proposal& proposal = offer_->proposal;
  if (offer_->voted || !acceptor_.voter() || proposal.ballot() < acceptor_.record().promised()) {
    return false;
  }
  const proto::Manifest& manifest = offer_->manifest;
  if (manifest.index() != acceptor_.ledger().size() + 1) return false;
  if (!offer_->admitted) offer_->admitted = acceptor_.ledger().Admits(manifest);
  offer_->voted = offer_->admitted->ok() && acceptor_.Vote(proposal, manifest);
  return offer_->voted;
}

void Follower::Acknowledge() {
  Message message;
  Message::Ack& ack = *message.mutable_ack();
  ack.set_ballot(ballot_);
  ack.set_pulse(pulse_);
  ack.set_voter(acceptor_.voter());
  if (offer_) {
    ack.set_offered_index(offer_->manifest.index());
    ack.set_voted(offer_->voted);
  }
  ack.set_confirm(confirmations_.open());
  const Quorum& quorum = acceptor_.quorum();
  acceptor_.Send(quorum.replicas()[quorum.OwnerOf(ballot_)], message);
}

void Follower::Reject(RegionId to) {
  Message message;
  message.mutable_reject();
  acceptor_.Send(to, message);
}

std::string Follower::objection() const {
  if (!offer_ || offer_->manifest.index() <= acceptor_.ledger().size()) return "";
  const Status admitted = offer_->admitted.value_or(Status());
  return admitted.ok() ? "" : "it can't vote, as " + admitted.error().message;
}

bool Follower::confirmed() const {
  return confirmations_.Covers(Confirmations::kFirstRound, acceptor_.ledger().size());
}

}  // namespace headwater::paxos
