#include "numeric/feedback.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <vector>

#include "base/check.h"
#include "numeric/dither_kernels.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

// In squares. More noise than this came from work that didn't count, and would drown work that
// does.
constexpr double kMostOverWork = 2;
// Each run leaves less than this share of an earlier run's noise, in squares.
constexpr double kFading = 0.5;
// An idle block's noise is taken back until it is this far below the tile's work.
constexpr double kLeastOfWork = 0x1p-14;
constexpr std::size_t kLeastIdleBlocks = 4;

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

Bytes Feedback::Encode(Codec codec, std::span<const float> work, std::span<float> rest, Seams seams,
                       std::uint64_t sequence) {
  HW_CHECK(work.size() == rest.size() && work.size() <= kTileValues);
  HW_CHECK(codec.dither || codec.bits == kLossless.bits);
  const double work_squares = SumOfSquares(work);
  const double of_block = work_squares * kBlockValues / static_cast<double>(work.size());
  const std::vector<Range> waiting =
      WaitingBlocks(work, kLeastOfWork * kLeastOfWork * of_block, rest);
  const TileScratch aside(waiting.size() * kBlockValues);
  Swap(waiting, rest, *aside);

  std::erase_if(unjudged_, [&](const auto& run) { return run.first + kRunsInRest <= sequence; });
  const TileScratch later(work.size());
  if (const double squares = SumOfSquares(rest); squares > 0 && std::isfinite(squares)) {
    const auto share_beside = [squares](double other) {
      return std::min(1.0, std::sqrt(kMostOverWork * other / squares));
    };
    const double trusted = std::max(work_squares, counted_);
    const auto is_far_larger = [&](const auto& run) {
      return run.second > kMostOverWork * trusted;
    };
    const bool awaits_verdict =
        share_beside(trusted) < 1 && std::ranges::any_of(unjudged_, is_far_larger);
    // Sites can't have undone more noise than their work is large.
    const bool halved = codec.half_feedback && codec.bits < kHarmlessBits;
    const double undone = halved ? share_beside(work_squares) / 2 : 0;
    const double taken = (awaits_verdict ? 1 : share_beside(trusted)) - undone;
    // Where all work ends, so does noise.
    const double now = awaits_verdict || work_squares == 0 ? 0 : taken * ShareAtOnce(codec.bits);
    AddScaled(rest, static_cast<float>(taken - now), *later);
    dither::FeedBack(work, static_cast<float>(now), rest);
  } else {
    std::ranges::copy(work, rest.begin());
  }
  Bytes encoded = EncodeTensors(codec, rest, seams);
  if (codec.bits != kLossless.bits) dither::KeepRest(work, *later, rest);
  Swap(waiting, rest, *aside);

  if (work_squares > 0 && std::isfinite(work_squares)) {
    counted_ *= kFading;
    unjudged_[sequence] = work_squares;
    if (sequence == 0) Settle(0, 1);
  }
  return encoded;
}

void Feedback::Settle(std::uint64_t sequence, double kept) {
  while (!unjudged_.empty() && unjudged_.begin()->first <= sequence) {
    counted_ = std::max(counted_, kept * kept * unjudged_.extract(unjudged_.begin()).mapped());
  }
}

}  // namespace headwater
