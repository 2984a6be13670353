// A rank uploads to all stripes at once. Each connection takes the site's link for its own, so
// together they overfill its queue, and a lost packet holds the round up. This spreads an upload
// over most of the time that it must take anyway. journal/cost-of-stripes.md has the measurements.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>

#include "base/time.h"

namespace headwater {

// It goes by the quickest upload so far. So its own limit never lowers the pace, and an upload that
// keeps the pace raises it.
class UploadPacer {
 public:
  // `took` is the time of the slowest connection, less its round trips.
  void OnUploaded(std::uint64_t bytes, Duration took) {
    if (bytes == 0) return;
    ++uploads_;
    least_s_per_byte_ = std::min(least_s_per_byte_, ToSeconds(took) / static_cast<double>(bytes));
  }

  // The limit, in bytes a second, of a connection that carries `part` of an upload's `bytes`.
  [[nodiscard]] std::optional<double> RateFor(std::uint64_t part, std::uint64_t bytes) const {
    if (uploads_ < kFreeUploads) return std::nullopt;
    const double least_s = least_s_per_byte_ * static_cast<double>(bytes);
    if (least_s < kShortestPacedS) return std::nullopt;
    return std::max(kLeastBytesPerS, static_cast<double>(part) / (kSpread * least_s));
  }

 private:
  // The first may share the link with other sites' whole models.
  static constexpr std::uint64_t kFreeUploads = 3;
  // A quicker upload's time may be that of the scheduler, or of a delayed acknowledgement.
  static constexpr double kShortestPacedS = 0.08;
  static constexpr double kSpread = 0.8;
  static constexpr double kLeastBytesPerS = 64 << 10;

  std::uint64_t uploads_ = 0;
  double least_s_per_byte_ = std::numeric_limits<double>::infinity();
};

}  // namespace headwater
