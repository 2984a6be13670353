#include "work/evidence.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>
#include <vector>

#include "base/median.h"

namespace headwater::judging {
namespace {

constexpr std::array kAll{Stint::kNeighbours, Stint::kTurns, Stint::kOtherRegions};

// The recent stints cover at least so much of the site's own work.
constexpr double kRecentSteps = 28;
constexpr std::size_t kRecentStints = 4;
constexpr double kPastStints = 50;

constexpr std::size_t kLossesKept = 24;
// A loss climbs if it rises for so many stints, none of which makes over this share of the rise,
// and still grows by this factor in the last few.
constexpr std::ptrdiff_t kRisingStints = 5;
constexpr double kMostOfRise = 0.4;
constexpr double kStillRising = 1.1;
// Of the root of the others' agreement among themselves.
constexpr double kStronglyOpposed = -0.3;
// How far above its own earlier loss and the others' it must climb if they oppose it so, or less.
constexpr double kFarLoss = 2;
constexpr double kVeryFarLoss = 3;
// Such a site runs off in one direction, where a passing spike swings to and fro.
constexpr double kRunawayCourse = 0.6;
// A site that its neighbours hold in place is their mirror, by this much of that root, and has
// their loss, within this factor.
constexpr double kMirror = -0.6;
constexpr double kSameLoss = 1.25;
// Neighbours that agree more have no noise, so they are one witness, and not training on samples.
constexpr double kIdentical = 0.995;
// Withholding a wrong sign lowers the site's loss to under this share.
constexpr double kRelieved = 0.75;

// These are in deviations by chance of one stint. Momentum makes a mean of stints little surer.
constexpr double kClear = 4;
constexpr double kNothing = 2;
// Peers are witnesses only if they agree this well.
constexpr double kLeastDue = 0.06;
// Steady agreement has a root mean square of at most so many times its mean.
constexpr double kSteady = 1.06;

// Of the peers' agreement. Less is worth a note in `status`.
constexpr double kLow = 0.2;

// The most of its direction that an optimizer's momentum alone keeps from step to step.
constexpr double kMomentum = 0.92;
// Closer stints agree by momentum, whatever their gradients are.
constexpr double kCourseSteps = 20;
// Less may be luck or weight decay.
constexpr double kLeastCourse = 0.08;
// Noise comes at once, while a course fades slowly as the model learns the site's data.
constexpr double kSudden = 3;  // Times the recent stints.
// As in Direction::GrainBeside.
constexpr double kNoGrain = 1.2;
constexpr double kClearGrain = 1.5;
constexpr std::size_t kGrainsKept = 4;

using Stints = std::pair<std::deque<Stint>::const_iterator, std::deque<Stint>::const_iterator>;

// Empty unless most of the stints have such a reading.
std::optional<Reading> MeanOf(const Stints& stints, Stint::With with, bool of_squares = false) {
  Reading sum;
  double count = 0;
  for (auto stint = stints.first; stint != stints.second; ++stint) {
    const std::optional<Reading>& one = stint->readings.at(with);
    if (!one) continue;
    sum.own += one->own * (of_squares ? one->own : 1);
    sum.peers += one->peers * (of_squares ? one->peers : 1);
    sum.chance += one->chance;
    ++count;
  }
  if (2 * count <= static_cast<double>(stints.second - stints.first)) return std::nullopt;
  return Reading{sum.own / count, sum.peers / count, sum.chance / count};
}

// The loss from which these have climbed to the last, if they have. A version pulls a region back a
// little, so each is compared with the last but one.
std::optional<double> FootOfClimb(const std::vector<double>& losses) {
  auto foot = std::prev(losses.end());
  while (foot != losses.begin() &&
         (foot[-1] < *foot || (foot - losses.begin() > 1 && foot[-2] < *foot)))
    --foot;
  if (losses.end() - foot <= kRisingStints) return std::nullopt;
  const auto is_jump = [&](double from, double to) {
    return to - from > kMostOfRise * (losses.back() - *foot);
  };
  // A ratio means nothing for a loss that comes near zero.
  const bool climbs = 2 * std::ranges::min(losses) > std::abs(*foot) &&
                      losses.back() > kStillRising * *(losses.end() - kRecentStints) &&
                      std::adjacent_find(foot, losses.end(), is_jump) == losses.end();
  return climbs ? std::optional(*foot) : std::nullopt;
}

// Whether the last few of these losses are over `factor` times the first few. Requires one.
bool HasRisen(const std::vector<double>& losses, double factor) {
  const auto few = static_cast<std::ptrdiff_t>(std::min(losses.size(), kRecentStints - 1));
  return LowerMedian(std::vector(losses.end() - few, losses.end())) >
         factor * LowerMedian(std::vector(losses.begin(), losses.begin() + few));
}

// The lowest of these losses, if the last ones are all far above it and still rise. The start of a
// climb may hide in one long update, but after a jump to harder data the loss would fall.
std::optional<double> FootOfHiddenClimb(const std::vector<double>& losses) {
  const double best = std::ranges::min(losses);
  const auto near = std::find_if(losses.rbegin(), losses.rend(),
                                 [best](double loss) { return loss <= kFarLoss * best; });
  const std::vector far(near.base(), losses.end());
  const bool climbs = best > 0 && std::ssize(far) > kRisingStints && HasRisen(far, kSameLoss);
  return climbs ? std::optional(best) : std::nullopt;
}

// Whether the site was compared with others, and went against none of them.
bool IsUnopposed(const Stint& stint) {
  const std::optional<Reading>& near = stint.readings[Stint::kNeighbours];
  const std::optional<Reading>& far = stint.readings[Stint::kOtherRegions];
  return (near || far) && near.value_or(Reading()).own >= 0 && far.value_or(Reading()).own >= 0;
}

// Whether the site agreed with its neighbours, and has turned into their mirror. New data on either
// side would have shown in the losses. Requires kRecentStints.
bool HasTurnedRound(const std::deque<Stint>& stints) {
  const auto near = [](const Stint& stint) {
    return stint.readings[Stint::kNeighbours].value_or(Reading());
  };
  const auto has_their_loss = [&](const Stint& stint) {
    const double own = stint.loss.value_or(0);
    const double theirs = near(stint).loss.value_or(0);
    return own < kSameLoss * theirs && theirs < kSameLoss * own;
  };
  const auto mirrors = [&](const Stint& stint) {
    const Reading reading = near(stint);
    // If the other regions agree with the site, its neighbours are the ones that have turned.
    const Reading far = stint.readings[Stint::kOtherRegions].value_or(Reading());
    if (far.own > kNothing * far.chance) return false;
    return reading.peers > kLeastDue && reading.peers < kIdentical &&
           reading.own < kMirror * std::sqrt(reading.peers);
  };
  const auto agrees = [&](const Stint& stint) {
    return near(stint).own > std::max(near(stint).peers / 2, kLeastDue);
  };
  return std::ranges::all_of(stints, has_their_loss) &&
         std::all_of(stints.end() - (kRecentStints - 1), stints.end(), mirrors) &&
         std::ranges::any_of(stints, agrees);
}

}  // namespace

Fault Evidence::Accuses(Stint stint) {
  // A wrong sign turns against its peers before its loss rises, and new data only afterwards. So a
  // climb counts only from the last loss after which nobody opposed the site.
  if (IsUnopposed(stint)) {
    for (Losses& earlier : losses_) {
      if (earlier.own > 0) earlier.own = std::max(earlier.own, losses_.back().own);
    }
  }
  Add(std::move(stint));
  if (full() && Course(/*unknown=*/0) > kLeastCourse) had_course_at_ = stints_.back().own_step;
  had_grain_ = had_grain_ || Grain() > kClearGrain;
  found_at_loss_ = RunsAway() ? std::optional(losses_.back().own) : std::nullopt;
  if (found_at_loss_ || (full() && HasTurnedRound(stints_))) return Fault::kOpposite;
  if (!IsNoise()) return Fault::kNone;
  // It may be found again after any release, until it has had a course again.
  had_course_at_ = INFINITY;
  return Fault::kNoise;
}

void Evidence::Watch(Stint stint) {
  const auto past = past_;
  Add(std::move(stint));
  past_ = past;
}

bool Evidence::Clears(Stint stint) {
  double sum = 0;
  double count = 0;
  for (const auto with : {Stint::kNeighbours, Stint::kOtherRegions}) {
    const std::optional<Reading>& reading = stint.readings.at(with);
    if (!reading) continue;
    // Neighbours with the same fault must not outweigh the other regions.
    sum += std::clamp(reading->own / reading->chance, -2 * kClear, kClear);
    ++count;
  }
  if (found_at_loss_ && stint.loss && *stint.loss < kRelieved * *found_at_loss_)
    found_at_loss_.reset();
  Watch(std::move(stint));
  // Its loss is as high without its work, so that was not the cause.
  if (found_at_loss_ && full() && losses_.size() >= kRecentStints) return true;
  if (count == 0) return false;
  recovery_ = std::lerp(recovery_, sum / std::sqrt(count), 1.0 / 6);
  slow_recovery_ = std::max(0.0, std::lerp(slow_recovery_, sum / std::sqrt(count), 1.0 / 128));
  if (recovery_ > 0.75 * kClear || slow_recovery_ > 0.25 * kClear) return true;
  return HasOtherData();
}

// Once its peers no longer undo its work, a site with other data is against none of them. Nor is
// one with a wrong sign whose few steps have taken it far away, but its loss shows that.
bool Evidence::HasOtherData() const {
  const auto speaks_against = [this](Stint::With with) {
    const auto is_far_off = [with](const Losses& each) {
      return each.own > kFarLoss * each.others.at(with).value_or(INFINITY) && each.own > 0;
    };
    const std::optional<Reading> mean = Mean(with);
    return (mean && mean->own < -kNothing * mean->chance) ||
           std::ranges::any_of(losses_, is_far_off);
  };
  return full() && agreement() && Course(/*unknown=*/0) > kLeastCourse &&
         std::ranges::none_of(kAll, speaks_against);
}

void Evidence::Reopen() {
  stints_.clear();
  losses_.clear();
  grains_.clear();
  recovery_ = slow_recovery_ = 0;
}

std::optional<Reading> Evidence::agreement() const {
  const std::optional<Reading> near = Mean(Stint::kNeighbours);
  const std::optional<Reading> far = Mean(Stint::kOtherRegions);
  if (far && far->peers > kLeastDue && far->own < kLow * far->peers) return far;
  return near && (!far || near->peers > far->peers / 2) ? near : far;
}

bool Evidence::is_low() const {
  const std::optional<Reading> mean = agreement();
  if (!mean || !full()) return false;
  const double due = mean->peers * stints_.back().handicap;
  return due > kClear * mean->chance && mean->own < kLow * due;
}

void Evidence::Add(Stint stint) {
  if (stint.loss) {
    Losses& losses = losses_.emplace_back(Losses{*stint.loss});
    for (const auto with : kAll)
      losses.others.at(with) = stint.readings.at(with).value_or(Reading()).loss;
    if (losses_.size() > kLossesKept) losses_.pop_front();
  }
  if (const auto grain =
          full() ? stint.direction.GrainBeside(stints_.front().direction) : std::nullopt) {
    grains_.push_back(*grain);
    if (grains_.size() > kGrainsKept) grains_.pop_front();
  }
  stints_.push_back(std::move(stint));
  while (stints_.size() > kRecentStints &&
         stints_.back().own_step - stints_[1].own_step >= kRecentSteps) {
    for (const auto with : kAll) {
      const std::optional<Reading>& old = stints_.front().readings.at(with);
      if (old) past_.at(with).Add(old->own, old->peers * stints_.front().handicap);
    }
    stints_.pop_front();
  }
}

std::optional<Reading> Evidence::Mean(Stint::With with, bool of_squares) const {
  return MeanOf({stints_.begin(), stints_.end()}, with, of_squares);
}

bool Evidence::full() const {
  return stints_.size() >= kRecentStints &&
         stints_.back().own_step - stints_.front().own_step >= kRecentSteps;
}

// How much more its distant stints agree with each other than those of noise can. Requires full().
// Stints that moved too few of the same values count as agreeing by `unknown`.
double Evidence::Course(double unknown) const {
  double excess = 0;
  double pairs = 0;
  for (auto later = stints_.begin(); later != stints_.end(); ++later) {
    for (auto earlier = stints_.begin(); earlier != later; ++earlier) {
      const double steps = later->own_step - earlier->own_step;
      if (steps < kCourseSteps) break;
      excess += later->direction.AgreementWith(earlier->direction).value_or(unknown) -
                std::max(std::pow(kMomentum, steps), kLeastCourse);
      ++pairs;
    }
  }
  return excess / pairs;
}

std::optional<double> Evidence::Grain() const {
  if (grains_.size() < kGrainsKept) return std::nullopt;
  return std::reduce(grains_.begin(), grains_.end()) / kGrainsKept;
}

bool Evidence::IsNoise() const {
  // Data that the model already fits has no course either, and agrees with nobody. But it keeps its
  // grain, and it loses no course when the peers' data changes.
  if (!full() || Grain().value_or(INFINITY) > kNoGrain) return false;
  const double now = stints_.back().own_step;
  if (!had_grain_ && had_course_at_ < now - kSudden * (now - stints_.front().own_step))
    return false;
  double steady_due = 0;
  for (const auto with : kAll) {
    const std::optional<Reading> mean = Mean(with);
    if (!mean) continue;
    // A site that has always agreed less than its peers would reach zero by chance some day.
    const double usual = past_.at(with).ratio();
    const double due =
        usual * std::ranges::min_element(stints_, {}, &Stint::handicap)->handicap * mean->peers;
    // Real gradients have most of their noise in a few directions, so their agreement swings widely
    // even where its mean is zero.
    const Reading swing = Mean(with, /*of_squares=*/true).value();
    if (std::sqrt(swing.own) > std::max(kNothing * mean->chance, due / 7)) return false;
    const bool is_steady = std::sqrt(swing.peers) < kSteady * mean->peers;
    if (is_steady) steady_due = std::max(steady_due, due);
  }
  return steady_due > kLeastDue && Course(/*unknown=*/1) < 0;
}

// Harder data raises a loss too. But peers oppose such a site only once the model is learning its
// data, and then that loss falls. And if the peers' data changes, their loss rises too.
bool Evidence::RunsAway() const {
  if (!stints_.back().loss || stints_.size() < kRecentStints) return false;
  std::vector<double> own;
  for (const Losses& each : losses_) own.push_back(each.own);
  std::optional<double> foot = FootOfClimb(own);
  if (!foot) foot = FootOfHiddenClimb(own);
  const auto earlier = stints_.end() - kRecentStints;
  if (!foot || stints_.back().direction.AgreementWith(earlier->direction) < kRunawayCourse)
    return false;

  const auto shows_it = [&](Stint::With with) {
    std::vector<double> others;
    for (const Losses& each : losses_) {
      if (const std::optional<double> loss = each.others.at(with)) others.push_back(*loss);
    }
    if (others.empty() || HasRisen(others, kSameLoss)) return false;
    const double theirs = std::ranges::max(others);
    const std::optional<Reading> lately = MeanOf({std::next(earlier), stints_.end()}, with);
    if (theirs <= 0 || !lately || lately->own > -kNothing * lately->chance) return false;
    const bool strongly =
        lately->peers > kLeastDue && lately->own < kStronglyOpposed * std::sqrt(lately->peers);
    return own.back() > (strongly ? kFarLoss : kVeryFarLoss) * std::max(theirs, *foot);
  };
  return shows_it(Stint::kNeighbours) || shows_it(Stint::kOtherRegions);
}

void Evidence::Past::Add(double its, double theirs) {
  stints = std::min(stints + 1, kPastStints);
  own = std::lerp(own, its, 1 / stints);
  peers = std::lerp(peers, std::max(0.0, theirs), 1 / stints);
}

// A short past counts for little, or a site that is broken from its start would excuse itself.
double Evidence::Past::ratio() const {
  return peers > 0 ? std::lerp(1, std::clamp(own / peers, 0.0, 1.0), stints / kPastStints) : 1;
}

}  // namespace headwater::judging
