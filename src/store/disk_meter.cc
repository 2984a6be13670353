#include "store/disk_meter.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace headwater {

void DiskMeter::OnCall(Instant now) {
  const std::scoped_lock lock(mutex_);
  Advance(now);
  ++calls_;
}

void DiskMeter::OnReturn(Instant now, std::uint64_t synced_bytes) {
  const std::scoped_lock lock(mutex_);
  Advance(now);
  --calls_;
  bytes_ += static_cast<double>(synced_bytes);
}

double DiskMeter::BytesPerS(Instant now) {
  const std::scoped_lock lock(mutex_);
  Advance(now);
  return busy_s_ > 0 ? bytes_ / busy_s_ : 0;
}

void DiskMeter::Advance(Instant now) {
  now = std::max(now, at_);
  const double kept = std::exp2(-ToSeconds(now - at_) / ToSeconds(kHalfLife));
  at_ = now;
  bytes_ *= kept;
  busy_s_ *= kept;
  if (calls_ > 0) busy_s_ += (1 - kept) * ToSeconds(kHalfLife) / std::numbers::ln2;
}

}  // namespace headwater
