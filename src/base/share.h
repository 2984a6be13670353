// Which values of a vector one rank holds.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <span>
#include <vector>

#include "base/layout.h"

namespace headwater {

// `times` ranges of `count` values, which begin `stride` apart. Some columns of a matrix are one.
struct StridedRange {
  std::uint64_t first = 0;
  std::uint64_t count = 0;
  std::uint64_t stride = 0;
  std::uint64_t times = 1;

  [[nodiscard]] std::uint64_t end() const { return first + (times - 1) * stride + count; }
};

// Ascending ranges that don't overlap. Those that repeat at even distances take the room of one.
class Share {
 public:
  // Bounds the time that a hub spends on a rank's hello. A 13B model has 0.4M rows to cut.
  static constexpr std::uint64_t kMaxRanges = std::uint64_t{1} << 24;
  static constexpr Range kEverything{0, UINT64_MAX};

  Share() = default;
  Share(std::initializer_list<Range> ranges);

  // It must not begin before end().
  void Append(const Range& range);

  [[nodiscard]] bool empty() const { return parts_.empty(); }
  [[nodiscard]] std::uint64_t end() const { return empty() ? 0 : parts_.back().end(); }
  [[nodiscard]] std::span<const StridedRange> parts() const { return parts_; }
  // The checksums of shares add up to that of their union if, and but for a chance of 2^-64 only
  // if, no two overlap.
  [[nodiscard]] std::uint64_t checksum() const { return checksum_; }

  [[nodiscard]] Share Within(const Range& bounds) const;

  // Calls visit(range) in order.
  template <typename Visit>
  void ForEach(const Visit& visit, const Range& bounds = kEverything) const {
    auto part = std::ranges::upper_bound(parts_, bounds.first, {}, &StridedRange::end);
    for (; part != parts_.end() && part->first < bounds.end(); ++part) {
      for (std::uint64_t index = 0; index < part->times; ++index) {
        const std::uint64_t at = part->first + index * part->stride;
        const std::uint64_t first = std::max(at, bounds.first);
        const std::uint64_t end = std::min(at + part->count, bounds.end());
        if (first < end) visit(Range{first, end - first});
      }
    }
  }

 private:
  std::vector<StridedRange> parts_;
  std::uint64_t checksum_ = 0;
};

}  // namespace headwater
