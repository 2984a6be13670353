// From when the leader relies on a hub. A version that relies on a hub is made again if that hub
// fails, so a hub that fails again and again must stay up for longer each time.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace headwater {

class Probation {
 public:
  // `process` names the hub's process, which has run for `uptime`.
  void OnHeard(std::uint64_t process, Duration uptime, Instant now);
  void OnSilent() { heard_ = false; }
  // The hub has failed a version, and its probation begins anew.
  void Extend(Instant now) { Begin(now, now); }

  [[nodiscard]] Instant ends_at() const { return ends_at_; }
  // Whether it has just failed, soon after another failure.
  [[nodiscard]] bool relapsed(Instant now) const;

 private:
  void Begin(Instant failed_at, Instant now);

  std::uint64_t process_ = 0;
  bool heard_ = false;
  Instant heard_at_;
  Duration length_{};  // Zero until the first failure.
  Instant ends_at_;
};

}  // namespace headwater
