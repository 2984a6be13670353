// When a hub that was asked to stop may end.
#pragma once

#include <optional>

#include "base/time.h"

namespace headwater {

class Departure {
 public:
  // `took_part` is false if no leader has ever counted on this hub, or granted it anything.
  void Begin(Instant now, bool took_part) { end_at_ = took_part ? now + kLeaderWait : now; }

  // `may_go` is the word of the leader's newest agenda. `owes` is as in done.
  void Note(Instant now, bool has_leader, bool may_go, bool owes) {
    if (!end_at_ || done(now, owes)) return;
    if (may_go && !released_) end_at_ = now + kLinger;
    if (!may_go && (has_leader || released_)) end_at_ = now + kLeaderWait;
    released_ = may_go;
  }

  [[nodiscard]] bool begun() const { return end_at_.has_value(); }
  // A hub that owes its sites a verdict waits for a leader without end. Its process has the limit.
  [[nodiscard]] bool done(Instant now, bool owes) const {
    return end_at_ && !owes && now >= *end_at_;
  }

 private:
  // Longer than an election, since a new leader may need this hub's shards and vote.
  static constexpr Duration kLeaderWait = std::chrono::seconds(4);
  // For the last verdicts and agendas to leave the machine.
  static constexpr Duration kLinger = std::chrono::milliseconds(300);

  std::optional<Instant> end_at_;
  bool released_ = false;
};

}  // namespace headwater
