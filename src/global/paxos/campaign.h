// Decides when a replica takes a new ballot. It first asks a majority whether they too miss a
// leader (the pre-vote), so a replica that was merely cut off or paused disturbs nobody.
#pragma once

#include <cstdint>
#include <optional>
#include <set>

#include "global/paxos/acceptor.h"
#include "global/paxos/follower.h"

namespace headwater::paxos {

class Campaign {
 public:
  Campaign(Acceptor& acceptor, const Follower& follower);

  // Takes every message, since the next ballot must be above its sender's promise.
  void OnMessage(std::optional<Rank> from, const Message& message);
  // It counts only for the next Advance, and only if that ballot is still the one followed.
  void OnHandover(std::uint64_t ballot);
  void ForgetHandover() { invited_ = false; }
  // The ballot to take, once a majority supports it. Requires a voter that is not leading.
  std::optional<std::uint64_t> Advance(Instant now);

 private:
  [[nodiscard]] bool Due(Instant now);
  void Stop();
  std::uint64_t Win();

  Acceptor& acceptor_;
  const Follower& follower_;
  std::uint64_t highest_promise_ = 0;
  bool invited_ = false;
  std::optional<Instant> began_to_vote_at_;
  std::optional<Instant> due_since_;
  std::uint64_t id_ = 0;  // Zero while there is no campaign.
  Instant began_at_;
  Instant canvass_at_;
  std::set<Rank> supporters_;
};

}  // namespace headwater::paxos
