// A hub's side of its dealings with leaders and candidates: it promises, votes and answers pulses.
#pragma once

#include <cstdint>
#include <optional>

#include "agreement/acceptor.h"
#include "agreement/confirmations.h"

namespace headwater::paxos {

class Follower {
 public:
  Follower(Acceptor& acceptor, Instant now);

  void OnCanvass(VoterId from, const Message::Canvass& canvass, Instant now);
  void OnPrepare(RegionId from, Ballot ballot, Instant now);
  void OnHeartbeat(RegionId from, const Message& message, Instant now);
  void OnProposal(RegionId from, const proto::Proposal& proposal, Instant now);
  void Advance(Instant now);

  // Another hub that has led lately, and the highest ballot that any has been heard to lead under.
  [[nodiscard]] std::optional<RegionId> leader() const { return leader_; }
  [[nodiscard]] Ballot ballot() const { return ballot_; }
  // When a leader, or a candidate that this hub promised, was last heard.
  [[nodiscard]] Instant quiet_since() const { return quiet_since_; }
  // Whether the ledger has caught up with a leader that was current after this process started.
  [[nodiscard]] bool confirmed() const;
  // Why it will never vote for the leader's open proposal. Empty if it may.
  [[nodiscard]] std::string objection() const;
  [[nodiscard]] Confirmations& confirmations() { return confirmations_; }

 private:
  // The newest proposal of the leader that is followed. It waits here until it can be held.
  struct Offer {
    proto::Proposal proposal;
    proto::Manifest manifest;
    std::optional<Status> admitted;  // Known once the ledger has reached it.
    bool voted = false;
  };

  // Whether `ballot` is still worth following. If not, its owner is told.
  bool Follow(RegionId from, Ballot ballot, Instant now);
  bool TryToVote();
  void Acknowledge();
  void Reject(RegionId to);

  Acceptor& acceptor_;
  Confirmations confirmations_;
  std::optional<RegionId> leader_;
  Ballot ballot_ = 0;
  std::uint64_t pulse_ = 0;
  Instant quiet_since_;
  std::optional<Offer> offer_;
};

}  // namespace headwater::paxos
