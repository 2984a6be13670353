// Measures how fast a disk makes bytes durable while it has some to write.
#pragma once

#include <cstdint>
#include <mutex>

#include "base/time.h"

namespace headwater {

// Calls that overlap count once, so the rate is the disk's own, however many files share it, and
// however large they are. For any thread.
class DiskMeter {
 public:
  // What is this old counts half.
  static constexpr Duration kHalfLife = std::chrono::seconds(10);

  // Around each write and each sync.
  void OnCall(Instant now);
  void OnReturn(Instant now, std::uint64_t synced_bytes);

  // Zero until it has synced some.
  [[nodiscard]] double BytesPerS(Instant now);

 private:
  void Advance(Instant now);

  std::mutex mutex_;
  Instant at_;
  int calls_ = 0;
  double busy_s_ = 0;
  double bytes_ = 0;
};

}  // namespace headwater
