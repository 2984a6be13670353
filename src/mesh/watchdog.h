// Notices that a session's peer has stopped answering. An idle session costs nothing.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace headwater {

// A receiver acknowledges every frame within this time.
inline constexpr Duration kAcknowledgeDelay = std::chrono::milliseconds(200);

// It counts what the peer's process acknowledges, since a paused peer's kernel goes on answering.
// Its times are an AwakeClock's.
class Watchdog {
 public:
  enum class Advice {
    kNothing,
    kPoke,  // Ping on another connection, so that a few lost packets don't end the session.
    kGiveUp,
  };

  void OnSent(Duration now) {
    if (sent_++ == acknowledged_) progress_at_ = now;
    sent_at_ = now;
  }

  void OnAcknowledged(Duration now, std::uint64_t frames) {
    if (frames <= acknowledged_ || frames > sent_) return;
    acknowledged_ = frames;
    progress_at_ = now;
  }

  [[nodiscard]] bool Overdue(Duration now, Duration round_trip) const {
    return sent_ > acknowledged_ && now - progress_at_ >= round_trip + 2 * kAcknowledgeDelay;
  }

  // `backlog`: the session has more to send, and may be waiting for credit.
  [[nodiscard]] Advice Check(Duration now, Duration round_trip, bool backlog) const {
    const bool may_poke = now - sent_at_ >= kPokeGap;
    if (sent_ == acknowledged_) return backlog && may_poke ? Advice::kPoke : Advice::kNothing;
    const Duration silence = now - progress_at_;
    if (silence >= std::max(kPatience, kPatientRoundTrips * round_trip)) return Advice::kGiveUp;
    return Overdue(now, round_trip) && may_poke ? Advice::kPoke : Advice::kNothing;
  }

 private:
  static constexpr Duration kPatience = std::chrono::seconds(2);
  static constexpr int kPatientRoundTrips = 6;
  static constexpr Duration kPokeGap = std::chrono::milliseconds(300);

  std::uint64_t sent_ = 0;
  std::uint64_t acknowledged_ = 0;
  Duration sent_at_ = -kPokeGap;
  Duration progress_at_{};
};

}  // namespace headwater
