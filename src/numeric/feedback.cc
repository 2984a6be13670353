// How much of a run's noise the next run takes back. journal/dither.md has the trials.
#include <algorithm>
#include <cmath>

#include "base/check.h"
#include "numeric/codec.h"
#include "numeric/dither_frame.h"
#include "numeric/dither_kernels.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// The noise of a far larger run would drown this one's work. And where work ends, so does noise.
constexpr double kMostOverWork = 2;
// Sites that converge within a period undo the noise themselves. To take it all back as well would
// overshoot, and ring.
constexpr double kShareIfUndone = 0.5;
// Noise that is coded again comes back at a quarter of the coarseness times its size. Above this
// coarseness, at about 1.1 bits, only a part is fed back, so that it still dies out.
constexpr float kCoarsenessFedInFull = 3;
// An idle block's noise is taken back until it is this far below the tile's work.
constexpr double kLeastOfWork = 0x1p-8;

}  // namespace

Bytes EncodeWithFeedback(Codec codec, std::span<const float> work, std::span<float> rest,
                         Seams seams) {
  HW_CHECK(work.size() == rest.size() && work.size() <= kTileValues);
  const double work_squares = SumOfSquares(work);
  const double rest_squares = SumOfSquares(rest);
  if (!(rest_squares > 0 && std::isfinite(rest_squares))) {
    std::ranges::copy(work, rest.begin());
  } else {
    const double share = std::min(1.0, std::sqrt(kMostOverWork * work_squares / rest_squares));
    dither::FeedBack(work, static_cast<float>(codec.least_error ? kShareIfUndone * share : share),
                     rest);
  }
  Bytes encoded = EncodeTensors(codec, rest, seams);
  if (codec.bits == kLossless.bits) return encoded;
  HW_CHECK(codec.dither.has_value());
  const float coarseness = dither::Coarseness(ByteView(encoded).subspan(1));
  const double least = kLeastOfWork * std::sqrt(work_squares / static_cast<double>(work.size()));
  dither::Fade(work, std::min(1.0F, kCoarsenessFedInFull / coarseness), static_cast<float>(least),
               rest);
  return encoded;
}

}  // namespace headwater
