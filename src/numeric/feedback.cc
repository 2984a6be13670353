// How much of a run's noise the next run takes back. journal/dither.md has the trials.
#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

#include "base/check.h"
#include "numeric/codec.h"
#include "numeric/dither_kernels.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

// In squares. The noise of a far larger run would drown this one's work. And where all work ends,
// so does noise.
constexpr double kMostOverWork = 2;
// An idle block's noise is taken back until it is this far below the tile's work.
constexpr double kLeastOfWork = 0x1p-14;
constexpr std::size_t kLeastIdleBlocks = 4;
// From here on there is too little noise to feed on itself, whatever sites make of it.
constexpr double kHarmlessBits = 4;
constexpr double kUnfedBits = 5;

// Noise that is coded again makes new noise, of D times its squares. So the least stays in all if a
// run takes back 1 / (1 + D) of it, and leaves the remainder to the next ones. This is that share
// for the dither's measured D.
double ShareAtOnce(double bits) { return 1 - 1.5 * std::exp2(-2 * std::max(bits, kDitherBitsMin)); }

// The idle blocks that only keep their noise this time. A block takes as many bits for noise as for
// work, so there is a turn for only one idle block to two busy ones, and the loudest go first.
std::vector<Range> WaitingBlocks(std::span<const float> work, double least, std::span<float> rest) {
  std::vector<std::pair<double, std::size_t>> idle;
  std::size_t busy = 0;
  for (Range block{0, kBlockValues}; block.first < work.size(); block.first = block.end()) {
    if (work[block.first] != 0 || SumOfSquares(block.Of(work)) > 0) {
      ++busy;
    } else if (const double squares = SumOfSquares(block.Of(rest)); squares > least) {
      idle.emplace_back(squares, block.first);
    } else {
      std::ranges::fill(block.Of(rest), 0.0F);
    }
  }
  if (busy == 0) return {};
  std::ranges::sort(idle, std::greater());
  std::vector<Range> waiting;
  for (std::size_t at = std::max(kLeastIdleBlocks, busy / 2); at < idle.size(); ++at) {
    waiting.push_back({idle[at].second, kBlockValues});
  }
  return waiting;
}

void Swap(std::span<const Range> blocks, std::span<float> values, std::span<float> aside) {
  for (std::size_t at = 0; at < blocks.size(); ++at) {
    std::ranges::swap_ranges(blocks[at].Of(values), aside.subspan(at * kBlockValues));
  }
}

}  // namespace

Bytes EncodeWithFeedback(Codec codec, std::span<const float> work, std::span<float> rest,
                         Seams seams, Bytes* unfed) {
  HW_CHECK(work.size() == rest.size() && work.size() <= kTileValues);
  HW_CHECK(codec.dither || codec.bits == kLossless.bits);
  const double work_squares = SumOfSquares(work);
  const double of_block = work_squares * kBlockValues / static_cast<double>(work.size());
  const std::vector<Range> waiting =
      WaitingBlocks(work, kLeastOfWork * kLeastOfWork * of_block, rest);
  const TileScratch aside(waiting.size() * kBlockValues);
  Swap(waiting, rest, *aside);

  if (unfed != nullptr && work_squares != 0) *unfed = {};
  const TileScratch later(work.size());
  if (const double squares = SumOfSquares(rest); squares > 0 && std::isfinite(squares)) {
    const double share = std::min(1.0, std::sqrt(kMostOverWork * work_squares / squares));
    if (unfed != nullptr && share < 1) {
      const TileScratch left(rest);
      Scale(static_cast<float>(1 - share), *left);
      *unfed = EncodeTensors({kUnfedBits}, *left, seams);
    }
    const bool halved = codec.half_feedback && codec.bits < kHarmlessBits;
    const double taken = halved ? share / 2 : share;
    const double now = taken * ShareAtOnce(codec.bits);
    AddScaled(rest, static_cast<float>(taken - now), *later);
    dither::FeedBack(work, static_cast<float>(now), rest);
  } else {
    std::ranges::copy(work, rest.begin());
  }
  Bytes encoded = EncodeTensors(codec, rest, seams);
  if (codec.bits != kLossless.bits) dither::KeepRest(work, *later, rest);
  Swap(waiting, rest, *aside);
  return encoded;
}

}  // namespace headwater
