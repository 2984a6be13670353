#include "global/paxos/proposer.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/config.h"
#include "global/paxos/timing.h"

namespace headwater::paxos {

Proposer::Proposer(Acceptor& acceptor, std::uint64_t ballot, Instant now)
    : acceptor_(acceptor),
      ballot_(ballot),
      waiting_since_(now),
      beat_at_(now),
      peers_(kMaxRegions) {
  acceptor_.Promise(ballot);
  acceptor_.Save();
  promises_[acceptor_.rank()] = acceptor_.OwnReport();
}

void Proposer::OnPromise(Rank from, const Message& message, Instant now) {
  if (message.promise().ballot() != ballot_ || stage_ > Stage::kCatchingUp) return;
  if (acceptor_.Superseded(from, message.incarnation())) return;
  promises_[from] = {from, message.incarnation(), message.ledger_size(),
                     message.promise().accepted()};
  peers_[acceptor_.quorum().replicas()[from]].heard_at = now;
}

void Proposer::OnAck(RegionId from, const Message& message, Instant now) {
  const Message::Ack& ack = message.ack();
  if (ack.ballot() != ballot_ || ack.beat() > beat_ || !elected()) return;
  Peer& peer = peers_[from];
  NoteRound(peer, ack.confirm());
  if (!ack.voter() || !acceptor_.quorum().RankOf(from)) return;
  if (ack.beat() > peer.beat.number) {
    peer.beat = {ack.beat(), message.incarnation()};
    peer.heard_at = now;
  }
  if (!open_) return;
  const std::uint64_t index = open_->manifest().index();
  if (ack.offered_index() == index && ack.voted()) peer.vote = {index, message.incarnation()};
  // It has answered a beat that left after the proposal did, so the proposal was probably lost.
  if (ack.offered_index() < index && ack.beat() > peer.offered_at_beat) Offer(from);
}

void Proposer::Propose(proto::Manifest manifest, Instant now) {
  HW_CHECK(can_propose());
  HW_CHECK(acceptor_.ledger().Admits(manifest).ok());
  Open(std::move(manifest), now);
}

bool Proposer::Advance(Instant now) {
  if (!acceptor_.voter() || acceptor_.record().promised() > ballot_) return false;
  if (stage_ <= Stage::kCatchingUp) Inherit(now);
  if (stage_ >= Stage::kReproposing) {
    if (!Close()) return false;
    TryToChoose();
    if (!Close()) return false;
  }
  if (!HearsMajority(now) || (!can_propose() && now >= waiting_since_ + kStall)) return false;
  if (now >= beat_at_) {
    beat_at_ = now + kHeartbeat;
    if (stage_ <= Stage::kCatchingUp) AskForPromises();
    if (elected()) Beat();
  }
  return true;
}

void Proposer::Inherit(Instant now) {
  std::erase_if(promises_, [&](const auto& entry) {
    return acceptor_.Superseded(entry.first, entry.second.incarnation);
  });
  const std::uint32_t majority = acceptor_.quorum().majority();
  if (promises_.size() < majority) return;
  if (stage_ == Stage::kPreparing) {
    stage_ = Stage::kCatchingUp;
    waiting_since_ = beat_at_ = now;
  }
  std::vector<Report> reports;
  for (const auto& [rank, report] : promises_) reports.push_back(report);
  const std::vector<Report> usable = acceptor_.Usable(std::move(reports));
  if (usable.size() < majority) return;

  settled_size_ = acceptor_.ledger().size();
  const proto::Proposal& inherited = usable[majority - 1].accepted;
  if (inherited.ballot() == 0) {
    stage_ = Stage::kLeading;
  } else if (acceptor_.Holds(&inherited.manifest()) || now >= waiting_since_ + kInheritanceWait) {
    stage_ = Stage::kReproposing;
    Open(inherited.manifest(), now);
  }
}

void Proposer::Open(proto::Manifest manifest, Instant now) {
  open_.emplace();
  open_->set_ballot(ballot_);
  *open_->mutable_manifest() = std::move(manifest);
  waiting_since_ = now;
  for (const RegionId replica : acceptor_.quorum().replicas()) {
    if (replica != acceptor_.self()) Offer(replica);
  }
}

void Proposer::Offer(RegionId to) {
  if (!open_) return;
  peers_[to].offered_at_beat = beat_;
  Message message;
  *message.mutable_proposal() = *open_;
  acceptor_.Send(to, message);
}

void Proposer::TryToChoose() {
  if (!open_) return;
  const proto::Manifest& manifest = open_->manifest();
  Claim& own_vote = peers_[acceptor_.self()].vote;
  if (own_vote.number != manifest.index() && acceptor_.Holds(&manifest)) {
    acceptor_.Accept(*open_);
    acceptor_.Save();
    own_vote = {manifest.index(), acceptor_.record().incarnation()};
  }
  if (!MajorityClaims(&Peer::vote, manifest.index())) return;

  // The votes are what make it durable, so the news need not wait for this hub's disk.
  Message news;
  *news.mutable_entries()->add_manifests() = manifest;
  for (RegionId region = 0; region < acceptor_.regions(); ++region) {
    if (region != acceptor_.self()) acceptor_.Send(region, news);
  }
  acceptor_.Learn(news.entries().manifests());
}

bool Proposer::Close() {
  const Ledger& ledger = acceptor_.ledger();
  if (ledger.size() == settled_size_) return true;
  if (!open_ || ledger.head() != DigestOf(open_->manifest())) return false;
  settled_size_ = ledger.size();
  open_.reset();
  stage_ = Stage::kLeading;
  return true;
}

void Proposer::AskForPromises() {
  Message message;
  message.mutable_prepare()->set_ballot(ballot_);
  const Quorum& quorum = acceptor_.quorum();
  for (Rank rank = 0; rank < quorum.size(); ++rank) {
    const auto promise = promises_.find(rank);
    // A promise that claims a longer ledger is asked for again, as that ledger may since be lost.
    if (promise == promises_.end() || promise->second.ledger_size > acceptor_.ledger().size()) {
      acceptor_.Send(quorum.replicas()[rank], message);
    }
  }
}

void Proposer::Beat() {
  const bool to_all = beat_++ % kBeatsPerFollowerBeat == 0;
  peers_[acceptor_.self()].beat = {beat_, acceptor_.record().incarnation()};
  Message message;
  Message::Heartbeat& heartbeat = *message.mutable_heartbeat();
  heartbeat.set_ballot(ballot_);
  heartbeat.set_beat(beat_);
  for (RegionId region = 0; region < acceptor_.regions(); ++region) {
    const Peer& peer = peers_[region];
    if (region == acceptor_.self()) continue;
    if (!to_all && peer.confirm == 0 && !acceptor_.quorum().RankOf(region)) continue;
    heartbeat.set_confirmed(Confirms(peer) ? peer.confirm : 0);
    acceptor_.Send(region, message);
  }
}

bool Proposer::ConfirmsOwn(std::uint64_t round) {
  NoteRound(peers_[acceptor_.self()], round);
  return Confirms(peers_[acceptor_.self()]);
}

void Proposer::NoteRound(Peer& peer, std::uint64_t round) const {
  if (std::exchange(peer.confirm, round) != round) peer.confirm_beat = beat_ + 1;
}

bool Proposer::Confirms(const Peer& peer) const {
  return peer.confirm != 0 && leading() && MajorityClaims(&Peer::beat, peer.confirm_beat);
}

bool Proposer::MajorityClaims(Claim Peer::*claim, std::uint64_t number) const {
  const Quorum& quorum = acceptor_.quorum();
  std::uint32_t count = 0;
  for (Rank rank = 0; rank < quorum.size(); ++rank) {
    const Claim& made = peers_[quorum.replicas()[rank]].*claim;
    if (made.number >= number && !acceptor_.Superseded(rank, made.incarnation)) ++count;
  }
  return count >= quorum.majority();
}

bool Proposer::HearsMajority(Instant now) const {
  if (!elected()) return now < waiting_since_ + kMajoritySilence;
  const auto heard = std::ranges::count_if(peers_, [&](const Peer& peer) {
    return peer.heard_at && now < *peer.heard_at + kMajoritySilence;
  });
  return heard + 1 >= acceptor_.quorum().majority();
}

}  // namespace headwater::paxos
