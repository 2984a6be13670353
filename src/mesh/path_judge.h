// Tells a path that loses so many packets that a relay would be quicker.
#pragma once

#include <cmath>
#include <cstdint>

#include "base/time.h"
#include "mesh/tcp_socket.h"

namespace headwater {

class PathJudge {
 public:
  // `use` is of the connections to one peer, since the last call.
  void Note(const WireUse& use, Duration elapsed, Instant now) {
    const double kept = std::exp(-ToSeconds(elapsed) / kMemoryS);
    sent_bytes_ = kept * sent_bytes_ + static_cast<double>(use.stream_bytes_out);
    resent_bytes_ = kept * resent_bytes_ + static_cast<double>(use.retransmitted_bytes);
    if (resent_bytes_ <= kChanceBytes + kMostResent * sent_bytes_) {
      sound_at_ = now;
      losses_ = 0;
    } else if (use.retransmitted_bytes > 0 && ++losses_ >= kLosses && now - sound_at_ >= kLasting) {
      lossy_until_ = now + kTryAgainAfter;
    }
  }

  // What a session lost at its end says nothing of the next one.
  void OnClosed() { sent_bytes_ = resent_bytes_ = 0; }

  [[nodiscard]] bool lossy(Instant now) const { return now < lossy_until_; }

 private:
  static constexpr double kMemoryS = 5;
  // BBR keeps its rate up to about this share.
  static constexpr double kMostResent = 0.12;
  static constexpr double kChanceBytes = 3000;
  // Longer than a session outlasts a cut, in which everything is sent again.
  static constexpr Duration kLasting = std::chrono::seconds(3);
  // The share that a burst leaves stays while the path idles, so this many calls must bring losses.
  static constexpr std::uint64_t kLosses = 10;
  // A path that isn't used can't show that it has mended.
  static constexpr Duration kTryAgainAfter = std::chrono::seconds(60);

  double sent_bytes_ = 0;
  double resent_bytes_ = 0;
  Instant sound_at_;
  std::uint64_t losses_ = 0;  // Since then.
  Instant lossy_until_;
};

}  // namespace headwater
