#include "data/dealing.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "data/order.h"

namespace headwater::data {
namespace {

constexpr double kRefillBelow = 0.6;
constexpr double kLeastBatches = 4;

double BatchOf(const Taker& taker) { return std::max(1.0, static_cast<double>(taker.batch)); }

// One taker's part in one tier.
struct Want {
  double has = 0;
  double earlier = 0;  // What it has in the tier before.
  double least = 0;
  double wish = 0;
  double exact = 0;      // What it can have of that,
  double target = 0;     // and the same in whole batches.
  bool is_last = false;  // The target is its whole share.

  [[nodiscard]] bool refills() const {
    return has < target && (is_last || has + earlier < kRefillBelow * (target + earlier));
  }
};

double PartOf(double all, double part, double parts) { return part > 0 ? all * (part / parts) : 0; }

std::vector<Want> WantsOf(std::span<const Taker> takers, std::size_t tier, std::uint64_t free,
                          const Reach& reach) {
  auto left = static_cast<double>(free);
  double sound_s = 0;
  double yielding_s = 0;
  for (const Taker& taker : takers) {
    left += static_cast<double>(taker.unused.at(tier));
    sound_s += taker.sound_samples_s();
    yielding_s += taker.yielding_samples_s;
  }
  std::vector<Want> wants;
  double spare = left;
  for (const Taker& taker : takers) {
    Want& want = wants.emplace_back(Want{.has = static_cast<double>(taker.unused.at(tier))});
    if (!(taker.samples_s > 0)) continue;
    want.least = std::max(reach.least_s * taker.samples_s, kLeastBatches * BatchOf(taker));
    want.earlier = tier == 0 ? 0 : static_cast<double>(taker.due[0]);
    // Half of a share leaves the rest for those who come later, or turn out to be faster.
    const double half = PartOf(left, taker.samples_s, sound_s + yielding_s) / 2;
    want.wish = tier == 0 ? std::max(want.least, std::min(reach.most_s * taker.samples_s, half))
                          : std::max(0.0, want.least - want.earlier);
    const double wish = PartOf(want.wish, taker.sound_samples_s(), taker.samples_s);
    // It comes first only with what it needs soon. A few batches may be hours of files.
    const double soon = std::max(reach.least_s * taker.sound_samples_s(), BatchOf(taker));
    const double share =
        std::min(PartOf(left, taker.sound_samples_s(), sound_s), std::max(soon, 2 * half));
    want.is_last = taker.is_sound() && wish >= share;
    want.target = std::min(wish, share);
    spare -= want.target;
  }
  spare = std::max(0.0, std::round(spare));
  for (std::size_t at = 0; at < takers.size(); ++at) {
    const Taker& taker = takers[at];
    Want& want = wants[at];
    want.target += std::min(PartOf(want.wish, taker.yielding_samples_s, taker.samples_s),
                            PartOf(spare, taker.yielding_samples_s, yielding_s));
    want.exact = std::min(want.target, static_cast<double>(kLargestSet));
    want.target = std::ceil(want.exact / BatchOf(taker)) * BatchOf(taker);
  }
  return wants;
}

// Returns who waits for much of its share, which others have been asked to give back.
std::vector<bool> DealTier(std::span<Taker> takers, std::size_t tier, std::uint64_t& free,
                           const Reach& reach, const std::vector<bool>& gets_none) {
  const std::vector<Want> wants = WantsOf(takers, tier, free, reach);
  bool some_are_short = false;
  bool sound_are_short = false;
  for (const bool sound : {true, false}) {
    for (std::size_t at = 0; at < takers.size(); ++at) {
      Taker& taker = takers[at];
      if (taker.is_sound() != sound) continue;
      const Want& want = wants[at];
      std::uint64_t& due = taker.due.at(tier) = taker.unused.at(tier);
      if (taker.rests) continue;
      if (want.refills() && !taker.in_doubt && !gets_none[at]) {
        const std::uint64_t more = std::min(free, static_cast<std::uint64_t>(want.target) - due);
        due += more;
        free -= more;
      }
      some_are_short |= free == 0 && static_cast<double>(due) < 0.75 * want.target;
    }
    if (sound) sound_are_short = some_are_short;
  }
  bool recalls = false;
  for (std::size_t at = 0; at < takers.size(); ++at) {
    Taker& taker = takers[at];
    const Want& want = wants[at];
    // Rounded up, one large batch could hold all that the sound ones lack.
    const double keeps = sound_are_short && !taker.is_sound()
                             ? std::floor(want.exact / BatchOf(taker)) * BatchOf(taker)
                             : want.target;
    if (want.has <= (some_are_short ? keeps : 2 * keeps + want.least)) continue;
    recalls = true;
    if (!taker.in_doubt) taker.due.at(tier) = static_cast<std::uint64_t>(keeps);
  }
  std::vector<bool> waits(takers.size());
  for (std::size_t at = 0; at < takers.size() && recalls; ++at) {
    const Taker& taker = takers[at];
    waits[at] = taker.unused[1] == 0 &&
                static_cast<double>(taker.due.at(tier) + taker.batch) < wants[at].target / 2;
  }
  return waits;
}

}  // namespace

std::array<Span, kTiers> TiersOf(const SetPositions& set) {
  const std::uint64_t border = (set.PassesOver() + 1) * set.spec.size();
  return {Span{0, border}, Span{border, kNoEnd}};
}

bool Deal(std::span<Taker> takers, ByTier free, const Reach& reach) {
  std::vector<std::size_t> order(takers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t at) { return takers[at].record.since; });
  std::vector<Taker> ranked;
  ranked.reserve(order.size());
  bool any_is_sound = false;
  for (const std::size_t at : order) {
    Taker& taker = ranked.emplace_back(takers[at]);
    if (!std::isfinite(taker.samples_s) || taker.samples_s < 0) taker.samples_s = 0;
    taker.yielding_samples_s = std::min(std::max(0.0, taker.yielding_samples_s), taker.samples_s);
    if (taker.record.has_failed && any_is_sound) taker.yielding_samples_s = taker.samples_s;
    any_is_sound |= taker.is_sound();
  }
  // A newcomer doesn't begin the next pass while the others are to give it a part of this one.
  std::vector<bool> waits(ranked.size());
  for (std::size_t tier = 0; tier < kTiers; ++tier) {
    waits = DealTier(ranked, tier, free.at(tier), reach, waits);
  }
  for (std::size_t at = 0; at < order.size(); ++at) takers[order[at]] = ranked[at];
  double lacking = 0;
  for (const Taker& taker : ranked) {
    if (!taker.is_sound()) continue;
    lacking += std::max(reach.least_s * taker.sound_samples_s(), 2 * BatchOf(taker)) -
               static_cast<double>(taker.due[0]);
  }
  return free[0] == 0 && lacking > 0;
}

}  // namespace headwater::data
