// What a hub knows of the session that carries its data to one peer: its credit, and whether the
// peer answers.
#pragma once

#include <algorithm>
#include <utility>

#include "mesh/item.h"
#include "mesh/link_estimator.h"
#include "mesh/packing.h"
#include "mesh/watchdog.h"

namespace headwater {

// A frame's bytes in the TCP stream.
std::uint64_t StreamBytes(const wire::Frame& frame, std::size_t body_bytes);

class OutboundSession {
 public:
  explicit OutboundSession(std::uint32_t number) : number_(number) {}

  // Writes the credit that is spent and wanted into the frame, and returns the frame's bytes.
  std::uint64_t Spend(wire::Frame& frame, std::size_t body_bytes, Instant now);
  void Want(std::uint64_t bytes) { wanted_bytes_ = bytes; }
  // Returns false for a grant that a later one has overtaken.
  bool OnGrant(std::uint64_t granted_bytes);
  // The receiver can't see what was lost on the way in, so that is spent too.
  void Meter(std::uint64_t retransmitted_bytes, Duration elapsed);
  // Whether a Reach that was sent then is the newest. Replies take several connections.
  bool TakesReach(std::uint64_t sent_ms) {
    return std::exchange(reach_ms_, std::max(reach_ms_, sent_ms)) <= sent_ms;
  }

  [[nodiscard]] bool HasCredit(std::uint64_t bytes) const {
    return spent_bytes_ + bytes <= granted_bytes_;
  }
  // Small messages may run ahead of their credit, so that they don't wait for a grant.
  [[nodiscard]] bool MayOverdraw(std::uint64_t by, std::uint64_t bytes) const {
    return spent_bytes_ + bytes < granted_bytes_ + by;
  }
  // Whether what it has asked for so far would let so many more bytes go.
  [[nodiscard]] bool HasAskedFor(std::uint64_t bytes) const {
    return spent_bytes_ + bytes <= told_limit_bytes_;
  }
  [[nodiscard]] bool unused() const { return spent_bytes_ == 0; }
  [[nodiscard]] std::uint32_t number() const { return number_; }
  [[nodiscard]] double recent_bytes_per_s() const { return recent_bytes_per_s_; }
  [[nodiscard]] Instant sent_at() const { return sent_at_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_.value(); }
  void OnRoundTrip(Instant now, Duration round_trip) { round_trip_.Add(now, round_trip); }
  [[nodiscard]] Watchdog& watchdog() { return watchdog_; }
  [[nodiscard]] Packer& packer() { return packer_; }

 private:
  std::uint32_t number_;
  std::uint64_t spent_bytes_ = 0;
  std::uint64_t granted_bytes_ = 0;
  std::uint64_t wanted_bytes_ = 0;
  std::uint64_t told_limit_bytes_ = 0;  // The last spent + wanted that was sent.
  std::uint64_t metered_bytes_ = 0;
  double recent_bytes_per_s_ = 0;
  Instant sent_at_;
  DelayFloor round_trip_;
  Watchdog watchdog_;
  std::uint64_t reach_ms_ = 0;
  Packer packer_;
};

}  // namespace headwater
