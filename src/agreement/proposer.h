// One ballot, from its owner's side: gathers promises, settles what it inherits, then proposes.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "agreement/acceptor.h"

namespace headwater::paxos {

class Proposer {
 public:
  // It waits `patience` times as long as usual.
  Proposer(Acceptor& acceptor, Ballot ballot, int patience, Instant now);

  void OnPromise(VoterId from, const Message& message, Instant now);
  void OnAck(RegionId from, const Message& message, Instant now);
  // Requires can_propose(), and a manifest that the ledger admits.
  void Propose(const proto::Manifest& manifest, Instant now);
  // Does for this hub's own round of Confirmations what heartbeats do for the others'.
  [[nodiscard]] bool ConfirmsOwn(std::uint64_t round);
  // Returns false once the ballot is of no more use.
  [[nodiscard]] bool Advance(Instant now);

  [[nodiscard]] bool HearsMajority(Instant now) const;
  [[nodiscard]] Ballot ballot() const { return ballot_; }
  [[nodiscard]] bool elected() const { return stage_ != Stage::kPreparing; }
  [[nodiscard]] bool leading() const { return stage_ == Stage::kLeading; }
  [[nodiscard]] bool can_propose() const { return leading() && !open_; }

 private:
  enum class Stage {
    kPreparing,    // Fewer than a majority have promised.
    kCatchingUp,   // Their ledgers may be longer, and what they accepted may be missing here.
    kReproposing,  // An inherited manifest is open.
    kLeading,
  };
  // The highest pulse or index that a replica has vouched for. It lapses if the replica restarts.
  struct Claim {
    std::uint64_t number = 0;
    std::uint64_t epoch = 0;
  };
  struct Peer {
    Claim pulse;
    Claim vote;
    std::optional<Instant> heard_at;
    std::uint64_t offered_at_pulse = 0;
    std::uint64_t confirm = 0;  // The round that waits for a majority to answer `confirm_pulse`.
    std::uint64_t confirm_pulse = 0;
  };

  void Inherit(Instant now);
  void Open(const std::string& manifest, Instant now);
  void Offer(RegionId to);
  void TryToChoose();
  // Returns false if the ledger has grown by anything but the open manifest.
  bool Close();
  void Pulse();
  void AskForPromises();

  void NoteRound(Peer& peer, std::uint64_t round) const;
  [[nodiscard]] bool Confirms(const Peer& peer) const;
  [[nodiscard]] bool MajorityClaims(Claim Peer::*claim, std::uint64_t number) const;

  Acceptor& acceptor_;
  Ballot ballot_;
  int patience_;
  Stage stage_ = Stage::kPreparing;
  Instant waiting_since_;  // For the current stage, or the open manifest.
  Instant pulse_at_;
  std::uint64_t pulse_ = 0;
  std::map<VoterId, Report> promises_;
  std::vector<Peer> peers_;  // For each region, this one too.
  std::optional<proto::Proposal> open_;
  proto::Manifest open_manifest_;
  std::uint64_t settled_size_ = 0;  // The ledger's, as far as this ballot accounts for it.
};

}  // namespace headwater::paxos
