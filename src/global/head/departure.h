// When a hub that was asked to stop may end.
#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace headwater {

class Departure {
 public:
  // What a residual that hasn't arrived adds to the backlog: time to find a route and ask for it.
  static constexpr double kHandoverS = 3;

  // `took_part` is false if no leader has ever counted on this hub, or granted it anything.
  void Begin(Instant now, bool took_part) { end_at_ = took_part ? now + kLeaderWait : now; }

  // `may_go` is the word of the leader's newest agenda. `backlog_s` is how long the hub needs to
  // send what it has queued, such as the residuals of the shards that it has given up.
  void Note(Instant now, bool has_leader, bool may_go, double backlog_s) {
    if (!end_at_ || done(now)) return;
    if (may_go && !released_) {
      end_at_ = now + kLinger;
      released_at_ = now;
    }
    if (may_go && backlog_s > 0) {
      // Some of it may be for a hub that is gone.
      most_backlog_s_ = std::max(most_backlog_s_, backlog_s);
      end_at_ = std::min(now, released_at_ + FromSeconds(kSlack * most_backlog_s_)) + kLinger;
    }
    if (!may_go && (has_leader || released_)) end_at_ = now + kLeaderWait;
    released_ = may_go;
  }

  [[nodiscard]] bool begun() const { return end_at_.has_value(); }
  [[nodiscard]] bool done(Instant now) const { return end_at_ && now >= *end_at_; }

 private:
  // Longer than an election. Without a majority, nothing can be judged.
  static constexpr Duration kLeaderWait = std::chrono::seconds(4);
  // For the last verdicts and agendas to leave the machine.
  static constexpr Duration kLinger = std::chrono::milliseconds(300);
  static constexpr double kSlack = 3;

  std::optional<Instant> end_at_;
  Instant released_at_;
  double most_backlog_s_ = 0;
  bool released_ = false;
};

}  // namespace headwater
