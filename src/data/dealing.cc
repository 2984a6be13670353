#include "data/dealing.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "data/order.h"

namespace headwater::data {
namespace {

constexpr double kRefillBelow = 0.6;
constexpr double kLeastBatches = 4;

// One taker's part in one tier.
struct Want {
  double has = 0;
  double earlier = 0;  // What it has in the tier before.
  double least = 0;
  double target = 0;
  bool is_last = false;  // The target is its whole share.

  [[nodiscard]] bool refills() const {
    return has < target && (is_last || has + earlier < kRefillBelow * (target + earlier));
  }
};

Want WantOf(const Taker& taker, std::size_t tier, double share, const Reach& reach) {
  Want want{.has = static_cast<double>(taker.unused.at(tier))};
  if (!(taker.samples_s > 0)) return want;
  const double batch = std::max(1.0, static_cast<double>(taker.batch));
  want.least = std::max(reach.least_s * taker.samples_s, kLeastBatches * batch);
  want.earlier = tier == 0 ? 0 : static_cast<double>(taker.due[0]);
  // Half of a share leaves the rest for those who come later, or turn out to be faster.
  const double wish =
      tier == 0 ? std::max(want.least, std::min(reach.most_s * taker.samples_s, share / 2))
                : std::max(0.0, want.least - want.earlier);
  want.is_last = wish >= share;
  want.target =
      std::min(std::ceil(std::min(wish, share) / batch) * batch, static_cast<double>(kLargestSet));
  return want;
}

// Returns who still waits for much of its share.
std::vector<bool> DealTier(std::span<Taker> takers, std::size_t tier, std::uint64_t free,
                           const Reach& reach, const std::vector<bool>& gets_none) {
  auto left = static_cast<double>(free);
  double samples_s = 0;
  for (const Taker& taker : takers) {
    left += static_cast<double>(taker.unused.at(tier));
    samples_s += taker.samples_s;
  }
  std::vector<Want> wants;
  std::vector<bool> waits;
  bool some_are_short = false;
  for (Taker& taker : takers) {
    const Want want = WantOf(taker, tier, left * (taker.samples_s / samples_s), reach);
    std::uint64_t& due = taker.due.at(tier) = taker.unused.at(tier);
    if (want.refills() && !taker.in_doubt && !gets_none[wants.size()]) {
      const std::uint64_t more = std::min(free, static_cast<std::uint64_t>(want.target) - due);
      due += more;
      free -= more;
    }
    some_are_short |= free == 0 && static_cast<double>(due) < 0.75 * want.target;
    waits.push_back(static_cast<double>(due + taker.batch) < want.target / 2);
    wants.push_back(want);
  }
  for (std::size_t at = 0; at < takers.size(); ++at) {
    const Want& want = wants[at];
    const double most = some_are_short ? want.target : 2 * want.target + want.least;
    if (want.has > most && !takers[at].in_doubt) {
      takers[at].due.at(tier) = static_cast<std::uint64_t>(want.target);
    }
  }
  return waits;
}

}  // namespace

std::array<Span, kTiers> TiersOf(const SetPositions& set) {
  const std::uint64_t border = (set.PassesOver() + 1) * set.spec.size();
  return {Span{0, border}, Span{border, kNoEnd}};
}

void Deal(std::span<Taker> takers, ByTier free, const Reach& reach) {
  for (Taker& taker : takers) {
    if (!std::isfinite(taker.samples_s) || taker.samples_s < 0) taker.samples_s = 0;
  }
  // A newcomer doesn't begin the next pass while the others are to give it a part of this one.
  std::vector<bool> waits(takers.size());
  for (std::size_t tier = 0; tier < kTiers; ++tier) {
    waits = DealTier(takers, tier, free.at(tier), reach, waits);
  }
}

}  // namespace headwater::data
