// Reads a stripe's payloads back from the disk, round and round, so that damage is found while
// other hubs have good copies. journal/disk-damage.md has the costs.
#pragma once

#include <optional>

#include "global/stripe/archive.h"

namespace headwater {

class Scrubber {
 public:
  // A pass goes at this rate, or at the one that ends it in time.
  static constexpr double kLeastBytesPerS = 8e6;
  static constexpr Duration kLongestPass = std::chrono::hours(6);
  static constexpr Duration kRestBetweenPasses = std::chrono::seconds(10);

  Scrubber(const StripeContext& context, Archive& archive);

  void Advance();

 private:
  void OnScrubbed(const Result<Scrubbed>& scrubbed, Instant began);
  [[nodiscard]] double bytes_per_s() const;

  const StripeContext& context_;
  Archive& archive_;
  std::vector<Digest> left_;  // Of this pass. The last is being read.
  std::uint64_t generation_ = 0;
  std::uint64_t from_ = 0;
  bool busy_ = false;
  Instant read_at_;
};

}  // namespace headwater
