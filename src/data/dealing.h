// How many places each taker should hold. The leader deals to regions by this rule, and each hub to
// its sites. A poor deal costs waiting or repeats, and never P9.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/time.h"
#include "data/positions.h"

namespace headwater::data {

// Tier 0 is the first pass that is not over, which is shared fairly so that all finish it together.
// Tier 1 is the later passes, of which a taker gets only enough to go on without a break.
inline constexpr std::size_t kTiers = 2;
using ByTier = std::array<std::uint64_t, kTiers>;

// A loop that pauses may still hand in the steps that it made before.
inline constexpr Duration kLongestPause = std::chrono::minutes(5);

[[nodiscard]] std::array<Span, kTiers> TiersOf(const SetPositions& set);

// Seconds of work at a taker's pace.
struct Reach {
  double least_s = 0;  // Ample to get more in. Only a fair share of what is left is ever less.
  double most_s = 0;
};

// One that has let the run down yields until it delivers. But the taker with the oldest record gets
// another chance, and is served first. So among any number of broken ones, a sound one has its
// turn.
struct Record {
  Duration since{};  // When it came, or last failed.
  bool has_failed = false;
  Duration wasted{};  // For which it has held places since then, and delivered none.

  void Fail(Duration now) { *this = {now, true}; }
  void Deliver() { *this = {since}; }
  // It has held places for some more `time`. A sound one would deliver within `turn`.
  void Hold(Duration time, Duration turn, Duration now) {
    if ((wasted += time) > turn) Fail(now);
  }
};

struct Taker {
  double samples_s = 0;
  std::uint64_t batch = 0;  // It is given multiples of this.
  ByTier unused{};
  bool in_doubt = false;  // Its figures are from before the last change, so it is left as it is.
  // The part of its pace that can't be counted on. That gets only what the sound parts can spare.
  double yielding_samples_s = 0;
  bool rests = false;  // It gets no more.
  Record record{};

  ByTier due{};  // The answer: what `unused` should become.

  [[nodiscard]] double sound_samples_s() const { return samples_s - yielding_samples_s; }
  [[nodiscard]] bool is_sound() const { return sound_samples_s() > 0; }
};

// What it adds never exceeds `free`. Returns whether the sound takers are about to run
// out of tier 0. Only then are a silent holder's places worth the repeats that they may cost.
bool Deal(std::span<Taker> takers, ByTier free, const Reach& reach);

}  // namespace headwater::data
