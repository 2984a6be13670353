// Whether the others make room for a hub that is behind. Room slows the run, so it comes in stints,
// and a hub that gained nothing in one must wait for the next. No hub waits for ever.
#pragma once

#include <cstdint>

#include "base/ids.h"

namespace headwater {

// A pure state machine, which counts time in versions.
class CatchUpRoom {
 public:
  // Enough for a checkpoint and the steps after it.
  static constexpr std::uint64_t kStint = 200;
  static constexpr std::uint64_t kRest = 4 * kStint;

  // Begins a stint. `applied` is the version that the hub holds.
  CatchUpRoom(VersionNumber next_version, VersionNumber applied)
      : began_at_(next_version), applied_then_(applied) {}

  void Follow(VersionNumber next_version, VersionNumber applied);

  [[nodiscard]] bool granted() const { return granted_; }

 private:
  std::uint64_t began_at_;
  std::uint64_t applied_then_;
  bool granted_ = true;
  bool stood_still_ = false;  // All through the stint.
};

}  // namespace headwater
