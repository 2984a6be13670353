// How much of a run's noise the next runs take back. journal/dither.md has the trials.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "numeric/codec.h"

namespace headwater {

// No noise is taken back from before a region's last so many deltas.
inline constexpr std::uint64_t kRunsInRest = 8;
// From here on there is too little noise to feed on itself, whatever sites make of it.
inline constexpr double kHarmlessBits = 4;

// Encodes the runs of one tile, of deltas or of steps. Noise is weighed like the work that it came
// from, so this remembers how large that work was, and how much of it counted.
class Feedback {
 public:
  // The result is dithered or lossless, and decodes to `work` on average. `rest` is the noise of
  // the earlier runs, or zeros. This run takes that back, as far as is safe, and leaves its own
  // there. A rest holds no work, so it may be zeroed at any time.
  //
  // Work with a `sequence` awaits a verdict. Other work counts in full.
  Bytes Encode(Codec codec, std::span<const float> work, std::span<float> rest, Seams seams,
               std::uint64_t sequence = 0);
  // The work up to this sequence has its verdicts, which left at least `kept` of it.
  void Settle(std::uint64_t sequence, double kept);

 private:
  // Both are sums of squares.
  double counted_ = 0;
  std::map<std::uint64_t, double> unjudged_;
};

}  // namespace headwater
