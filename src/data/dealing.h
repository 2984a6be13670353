// How many places each taker should hold. The leader deals to regions by this rule, and each hub to
// its sites. A poor deal costs waiting or repeats, and never P9.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "data/positions.h"

namespace headwater::data {

// Tier 0 is the first pass that is not over, which is shared fairly so that all finish it together.
// Tier 1 is the later passes, of which a taker gets only enough to go on without a break.
inline constexpr std::size_t kTiers = 2;
using ByTier = std::array<std::uint64_t, kTiers>;

[[nodiscard]] std::array<Span, kTiers> TiersOf(const SetPositions& set);

// Seconds of work at a taker's pace.
struct Reach {
  double least_s = 0;  // Ample to get more in. Only a fair share of what is left is ever less.
  double most_s = 0;
};

struct Taker {
  double samples_s = 0;
  std::uint64_t batch = 0;  // It is given multiples of this.
  ByTier unused{};
  bool in_doubt = false;  // Its figures are from before the last change, so it is left as it is.

  ByTier due{};  // The answer: what `unused` should become.
};

// What it adds never exceeds `free`.
void Deal(std::span<Taker> takers, ByTier free, const Reach& reach);

}  // namespace headwater::data
