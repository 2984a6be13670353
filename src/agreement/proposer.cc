#include "agreement/proposer.h"

#include <algorithm>
#include <utility>

#include "agreement/timing.h"
#include "base/check.h"
#include "base/digest.h"
#include "config/config.h"
#include "config/least_budget.h"

namespace headwater::paxos {
namespace {

// On the thinnest budget, half of which heartbeats and reports take. A new ballot would send the
// manifest again, behind what is left of this one.
Duration LongestTransfer(const proto::Proposal& proposal) {
  constexpr double kBytesPerS = kLeastKbitSOfHead * 1000.0 / 8 / 2;
  return FromSeconds(static_cast<double>(proposal.manifest().size()) / kBytesPerS);
}

}  // namespace

Proposer::Proposer(Acceptor& acceptor, Ballot ballot, int patience, Instant now)
    : acceptor_(acceptor),
      ballot_(ballot),
      patience_(patience),
      waiting_since_(now),
      pulse_at_(now),
      peers_(kMaxRegions) {
  // No ballot is ever used twice, or by two replicas.
  HW_CHECK(acceptor_.voter() && ballot > acceptor_.record().promised());
  HW_CHECK(acceptor_.quorum().OwnerOf(ballot) == acceptor_.voter_id());
  acceptor_.Promise(ballot);
  acceptor_.Save();
  promises_[acceptor_.voter_id()] = acceptor_.OwnReport();
}

void Proposer::OnPromise(VoterId from, const Message& message, Instant now) {
  if (message.promise().ballot() != ballot_ || stage_ > Stage::kCatchingUp) return;
  if (acceptor_.Superseded(from, message.epoch())) return;
  promises_[from] = {from, message.epoch(), message.ledger_size(), message.promise().accepted()};
  peers_[acceptor_.quorum().replicas()[from]].heard_at = now;
}

void Proposer::OnAck(RegionId from, const Message& message, Instant now) {
  const Message::Ack& ack = message.ack();
  if (ack.ballot() != ballot_ || ack.pulse() > pulse_ || !elected()) return;
  Peer& peer = peers_[from];
  NoteRound(peer, ack.confirm());
  if (!ack.voter() || !acceptor_.quorum().VoterIdOf(from)) return;
  if (ack.pulse() > peer.pulse.number) {
    peer.pulse = {ack.pulse(), message.epoch()};
    peer.heard_at = now;
  }
  if (!open_) return;
  const LedgerIndex index = open_manifest_.index();
  if (ack.offered_index() == index && ack.voted()) peer.vote = {index, message.epoch()};
  // It has answered a pulse that left after the proposal did, so the proposal was probably lost.
  if (ack.offered_index() < index && ack.pulse() > peer.offered_at_pulse) Offer(from);
}

void Proposer::Propose(const proto::Manifest& manifest, Instant now) {
  HW_CHECK(can_propose());
  HW_CHECK(acceptor_.ledger().Admits(manifest).ok());
  Open(manifest.SerializeAsString(), now);
}

bool Proposer::Advance(Instant now) {
  if (!acceptor_.voter() || acceptor_.record().promised() > ballot_) return false;
  if (stage_ <= Stage::kCatchingUp) Inherit(now);
  if (stage_ >= Stage::kReproposing) {
    if (!Close()) return false;
    TryToChoose();
    if (!Close()) return false;
  }
  const Duration stall = patience_ * kStall + (open_ ? LongestTransfer(*open_) : Duration());
  if (!HearsMajority(now) || (!can_propose() && now >= waiting_since_ + stall)) return false;
  if (now >= pulse_at_) {
    pulse_at_ = now + kHeartbeat;
    if (stage_ <= Stage::kCatchingUp) AskForPromises();
    if (elected()) Pulse();
  }
  return true;
}

void Proposer::Inherit(Instant now) {
  std::erase_if(promises_, [&](const auto& entry) {
    return acceptor_.Superseded(entry.first, entry.second.epoch);
  });
  const std::uint32_t majority = acceptor_.quorum().majority();
  if (promises_.size() < majority) return;
  if (stage_ == Stage::kPreparing) {
    stage_ = Stage::kCatchingUp;
    // A voter writes twice between two answers: the last entry, and its next vote.
    const auto proven = static_cast<int>(3 * (now - waiting_since_) / kMajoritySilence);
    patience_ = std::min(patience_, std::max(kMostUnprovenPatience, proven));
    waiting_since_ = pulse_at_ = now;
  }
  std::vector<Report> reports;
  for (const auto& [voter_id, report] : promises_) reports.push_back(report);
  const std::vector<Report> usable = acceptor_.Usable(std::move(reports));
  if (usable.size() < majority) return;

  settled_size_ = acceptor_.ledger().size();
  const proto::Proposal& inherited = usable[majority - 1].accepted;
  if (inherited.ballot() == 0) {
    stage_ = Stage::kLeading;
  } else if (const proto::Manifest manifest = ManifestOf(inherited.manifest());
             acceptor_.Holds(&manifest) || now >= waiting_since_ + kInheritanceWait) {
    stage_ = Stage::kReproposing;
    Open(inherited.manifest(), now);
  }
}

void Proposer::Open(const std::string& manifest, Instant now) {
  open_manifest_ = ManifestOf(manifest);
  HW_CHECK(!open_ && open_manifest_.index() == settled_size_ + 1);
  open_.emplace();
  open_->set_ballot(ballot_);
  open_->set_manifest(manifest);
  waiting_since_ = now;
  for (const RegionId replica : acceptor_.quorum().replicas()) {
    if (replica != acceptor_.self()) Offer(replica);
  }
}

void Proposer::Offer(RegionId to) {
  if (!open_) return;
  peers_[to].offered_at_pulse = pulse_;
  Message message;
  *message.mutable_proposal() = *open_;
  acceptor_.Send(to, message);
}

void Proposer::TryToChoose() {
  if (!open_) return;
  const proto::Manifest& manifest = open_manifest_;
  Claim& own_vote = peers_[acceptor_.self()].vote;
  if (own_vote.number != manifest.index() && acceptor_.Vote(*open_, manifest))
    own_vote = {manifest.index(), acceptor_.record().epoch()};
  if (!MajorityClaims(&Peer::vote, manifest.index())) return;

  // The votes are what make it durable, so the news need not wait for this hub's disk.
  Message news;
  news.mutable_entries()->add_manifests(open_->manifest());
  for (RegionId region = 0; region < acceptor_.regions(); ++region) {
    if (region != acceptor_.self()) acceptor_.Send(region, news);
  }
  acceptor_.Learn(news.entries().manifests());
  HW_CHECK(acceptor_.ledger().size() >= manifest.index());
}

bool Proposer::Close() {
  const Ledger& ledger = acceptor_.ledger();
  if (ledger.size() == settled_size_) return true;
  if (!open_ || ledger.head() != DigestOf(AsBytes(open_->manifest()))) return false;
  settled_size_ = ledger.size();
  open_.reset();
  stage_ = Stage::kLeading;
  return true;
}

void Proposer::AskForPromises() {
  Message message;
  message.mutable_prepare()->set_ballot(ballot_);
  const Quorum& quorum = acceptor_.quorum();
  for (VoterId voter_id = 0; voter_id < quorum.size(); ++voter_id) {
    const auto promise = promises_.find(voter_id);
    // A promise that claims a longer ledger is asked for again, as that ledger may since be lost.
    if (promise == promises_.end() || promise->second.ledger_size > acceptor_.ledger().size()) {
      acceptor_.Send(quorum.replicas()[voter_id], message);
    }
  }
}

void Proposer::Pulse() {
  const bool to_all = pulse_++ % kPulsesPerFollowerPulse == 0;
  peers_[acceptor_.self()].pulse = {pulse_, acceptor_.record().epoch()};
  Message message;
  Message::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_ballot(ballot_);
  heartbeat.set_pulse(pulse_);
  for (RegionId region = 0; region < acceptor_.regions(); ++region) {
    const Peer& peer = peers_[region];
    if (region == acceptor_.self()) continue;
    if (!to_all && peer.confirm == 0 && !acceptor_.quorum().VoterIdOf(region)) continue;
    heartbeat.set_confirmed(Confirms(peer) ? peer.confirm : 0);
    acceptor_.Send(region, message);
  }
}

bool Proposer::ConfirmsOwn(std::uint64_t round) {
  NoteRound(peers_[acceptor_.self()], round);
  return Confirms(peers_[acceptor_.self()]);
}

void Proposer::NoteRound(Peer& peer, std::uint64_t round) const {
  if (std::exchange(peer.confirm, round) != round) peer.confirm_pulse = pulse_ + 1;
}

bool Proposer::Confirms(const Peer& peer) const {
  return peer.confirm != 0 && leading() && MajorityClaims(&Peer::pulse, peer.confirm_pulse);
}

bool Proposer::MajorityClaims(Claim Peer::*claim, std::uint64_t number) const {
  const Quorum& quorum = acceptor_.quorum();
  std::uint32_t count = 0;
  for (VoterId voter_id = 0; voter_id < quorum.size(); ++voter_id) {
    const Claim& made = peers_[quorum.replicas()[voter_id]].*claim;
    if (made.number >= number && !acceptor_.Superseded(voter_id, made.epoch)) ++count;
  }
  return count >= quorum.majority();
}

bool Proposer::HearsMajority(Instant now) const {
  if (!elected()) return now < waiting_since_ + patience_ * kMajoritySilence;
  const auto heard = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.heard_at && now < *peer.heard_at + patience_ * kMajoritySilence;
  });
  return heard + 1 >= acceptor_.quorum().majority();
}

}  // namespace headwater::paxos
