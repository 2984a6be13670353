// Decides when a replica takes a new ballot. It first asks a majority whether they too miss a
// leader (the pre-vote), so a replica that was merely cut off or paused disturbs nobody.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "agreement/acceptor.h"
#include "agreement/follower.h"

namespace headwater::paxos {

class Campaign {
 public:
  Campaign(Acceptor& acceptor, const Follower& follower);

  // Takes every message, since the next ballot must be above its sender's promise.
  void OnMessage(std::optional<VoterId> from, const Message& message, Instant now);
  // It counts only for the next Advance, and only if that ballot is still the one followed.
  void OnHandover(Ballot ballot);
  // Support from the old voters no longer counts. The hub that `led` them asks for none.
  void OnVotersChanged(bool led);
  void ForgetHandover() { invited_ = false; }
  // The ballot to take, once a majority supports it. Requires a voter that is not leading.
  std::optional<Ballot> Advance(Instant now);
  // How many replicas must support it.
  [[nodiscard]] std::uint32_t needs() const;

 private:
  [[nodiscard]] bool Due(Instant now);
  void Stop();
  Ballot Win();

  Acceptor& acceptor_;
  const Follower& follower_;
  Ballot highest_promise_ = 0;
  bool invited_ = false;
  std::optional<Instant> began_to_vote_at_;
  std::optional<Instant> due_since_;
  std::uint64_t id_ = 0;  // Zero while there is no campaign.
  Instant canvass_at_;
  std::map<VoterId, Instant> supported_at_;
};

}  // namespace headwater::paxos
