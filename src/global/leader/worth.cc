#include "global/leader/worth.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "global/leader/beat.h"
#include "numeric/codec.h"

namespace headwater {
namespace {

// The time to a loss grows in proportion to a version's optimizer steps plus this many,
constexpr double kStepsBesideThePeriod = 65;
// and falls by this share of the tokens that are added.
constexpr double kGainOfTokens = 0.25;
// A region may have data that no other has, however few its tokens. This share of a period costs
// the run under 4% of its time, and lets a link of half the usual rate follow.
constexpr double kAnyRegionsWorth = 1.0 / 3;
// Periods are a tenth longer than their bytes need anyway. Past that, coarser steps cost the loss
// as much as longer periods do, and keep versions frequent.
constexpr double kLongerPeriod = 1.1;
// The rest of a link is for messages, and for the error of its estimate.
constexpr double kUsableShare = 0.9;
// A hub that is left behind trains from sketches. If a step takes its link more periods than this,
// some of its work grows too old to count. The rest counts for about the share below.
constexpr double kMostPeriodsForAStep = 7;
constexpr double kShareOfOldWork = 0.3;

// A step's noise reaches every weight in full, and below this it is larger than the step's work. A
// longer period costs less. A delta's noise counts only at its share, and a sketch has none.
constexpr double kLeastStepBits = 0.9;
constexpr double kLeastSketchBits = 0.25;
constexpr double kMostEntropyBits = 3.5;
constexpr double kBitsApart = 0.05;

// A step's bytes at these bits, as a share of those at the usual ones.
double SizeAt(const UsualPace& usual, double bits) {
  return std::lerp(bits / usual.bits, 1.0, usual.exact_share);
}

// Bits above the fewest that the beat would pick are given up for nothing.
double ShareOfBitsThatCounts(const UsualPace& usual) {
  return usual.bits_are_fixed ? 1 : SizeAt(usual, std::min(usual.bits, kFewestBits));
}

// What it costs to follow a link that needs `step_s` for a step, as time added to each version.
double CostS(const UsualPace& usual, double step_s) {
  return std::max(0.0, ShareOfBitsThatCounts(usual) * step_s - usual.period_s);
}

double BitsWithin(const UsualPace& usual, double share, double least) {
  return std::clamp(std::floor(usual.bits * share / kBitsApart) * kBitsApart, least,
                    kMostEntropyBits);
}

double BitsToFit(const UsualPace& usual, double usual_s, double limit_s, double least) {
  if (usual.bits_are_fixed || usual_s <= limit_s) return usual.bits;
  return BitsWithin(usual, limit_s / usual_s, least);
}

}  // namespace

double WorthS(const UsualPace& usual, double tokens, double other_tokens) {
  constexpr double kMostOdds = 4;
  const double odds = tokens > 0 ? tokens / std::max(other_tokens, tokens / kMostOdds) : 0;
  return kGainOfTokens * odds * (usual.period_s + kStepsBesideThePeriod * usual.step_s);
}

double FollowS(double bytes, double link_bytes_per_s) {
  return bytes / (kUsableShare * link_bytes_per_s);
}

bool Outlasts(const UsualPace& usual, double bits, double usual_s, double period_s) {
  return kUsableShare * usual_s * SizeAt(usual, bits) > period_s;
}

double DeltaBits(const UsualPace& usual, double usual_s, double limit_s) {
  return BitsToFit(usual, usual_s, limit_s, kDitherBitsMin);
}

double SketchBits(const UsualPace& usual, double usual_s, double limit_s) {
  return BitsWithin(usual, limit_s / usual_s, kLeastSketchBits);
}

Concession Concede(const UsualPace& usual, std::span<const Follower> followers,
                   std::size_t majority) {
  std::vector<Follower> quickest(followers.begin(), followers.end());
  std::ranges::sort(quickest, {}, &Follower::step_s);

  // Those that follow anyway: for nothing, or because no version is made without them.
  double longest_s = 0;
  double tokens = 0;
  auto next = quickest.begin();
  for (; next != quickest.end() && (majority > 0 || CostS(usual, next->step_s) == 0); ++next) {
    if (next->votes && majority > 0) --majority;
    longest_s = next->step_s;
    tokens += next->tokens;
  }
  const double unavoidable_s = CostS(usual, longest_s);
  double more_tokens = 0;
  double best_gain_s = 0;
  for (; next != quickest.end(); ++next) {
    more_tokens += next->tokens;
    const double cost_s = CostS(usual, next->step_s) - unavoidable_s;
    const double gain_s = WorthS(usual, more_tokens, tokens) - cost_s;
    if (gain_s < best_gain_s && cost_s > kAnyRegionsWorth * usual.period_s) continue;
    best_gain_s = std::max(best_gain_s, gain_s);
    longest_s = next->step_s;
  }

  // Room to catch up is needed for a while, and gains the region's work for the rest of the run.
  double step_s = longest_s;
  double period_for_sketches_s = 0;
  for (const Follower& follower : quickest) {
    const double part_s = follower.step_s / kMostPeriodsForAStep;
    if (follower.step_s <= longest_s) {
      step_s = std::max(step_s, follower.catch_up_s);
    } else if (CostS(usual, part_s) < kShareOfOldWork * WorthS(usual, follower.tokens, tokens)) {
      period_for_sketches_s = ShareOfBitsThatCounts(usual) * part_s;
    }
  }
  const double bits = BitsToFit(usual, step_s, kLongerPeriod * usual.period_s, kLeastStepBits);
  return {.period_s = std::max(step_s * SizeAt(usual, bits), period_for_sketches_s),
          .step_bits = bits,
          .longest_step_s = longest_s};
}

}  // namespace headwater
