#include "work/evidence.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace headwater::judging {
namespace {

constexpr std::array kAll{Stint::kNeighbours, Stint::kTurns, Stint::kOtherRegions};

// The recent stints cover at least so much of the site's own work.
constexpr double kRecentSteps = 28;
constexpr std::size_t kRecentStints = 4;
constexpr double kPastStints = 50;

constexpr std::size_t kLossesKept = 24;
// A loss is far above the others' from this factor on, and is the same within the next.
constexpr double kFarLoss = 2;
constexpr double kSameLoss = 1.25;
constexpr double kFreeRide = 4.0 / 3;  // The factor by which such a ride must lower a loss.
// A wrong sign pushes on in one direction, where noise or a passing spike swings to and fro.
constexpr double kRunawayCourse = 0.6;

// These are in deviations by chance of one stint. Momentum makes a mean of stints little surer.
constexpr double kClear = 4;
constexpr double kNothing = 2;
// Peers are witnesses only if they agree this well.
constexpr double kLeastDue = 0.06;
// Steady agreement has a root mean square of at most so many times its mean.
constexpr double kSteady = 1.06;

// Of the peers' agreement. Less is worth a note in `status`.
constexpr double kLow = 0.2;
// Noise has no more of it than this.
constexpr double kTrace = 1.0 / 7;

// The most of its direction that an optimizer's momentum alone keeps from step to step.
constexpr double kMomentum = 0.92;
// Closer stints agree by momentum, whatever their gradients are.
constexpr double kCourseSteps = 20;
// Less may be luck or weight decay.
constexpr double kLeastCourse = 0.08;
// As in Direction::GrainBeside.
constexpr double kNoGrain = 1.2;
constexpr double kClearGrain = 1.5;
constexpr double kUsualGrainStints = 25;
constexpr std::size_t kGrainsKept = 4;
// As in Direction::Unevenness.
constexpr double kUneven = 1.25;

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

}  // namespace

bool Evidence::ShowsNoise(Stint stint) {
  Add(std::move(stint));
  if (!full()) return false;
  NoteGrain();
  NoteFreeRide();
  return IsNoise();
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
  Watch(std::move(stint));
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
    const auto is_far_off = [with](const Losses& each) { return each.IsFarOff(with); };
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
  riding_for_ = 0;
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

// Some optimizers, such as Muon, leave little grain after a run's first steps.
void Evidence::NoteGrain() {
  if (grains_.empty()) return;
  const double grain = grains_.back();
  const auto agrees = [this](Stint::With with) {
    const std::optional<Reading>& newest = stints_.back().readings.at(with);
    return newest && newest->own > kClear * newest->chance;
  };
  if (grain < kClearGrain && !agrees(Stint::kNeighbours) && !agrees(Stint::kOtherRegions) &&
      Course(/*unknown=*/0) < kLeastCourse)
    return;
  grain_stints_ = std::min(grain_stints_ + 1, kUsualGrainStints);
  usual_grain_ = std::lerp(usual_grain_, grain, 1 / grain_stints_);
}

// If its neighbours' work lowers a site's loss as it does their own, its true gradients agree with
// that work. Data that the model already fits doesn't get such a free ride.
void Evidence::NoteFreeRide() {
  const std::optional<Reading> near = Mean(Stint::kNeighbours);
  if (!near || !stints_.back().loss) return;
  const bool rides = std::abs(near->own) < std::max(kNothing * near->chance, kTrace * near->peers);
  riding_for_ = rides ? std::max(riding_for_ + 1, stints_.size()) : 0;
  const Losses& now = losses_.back();
  for (std::size_t back = 1; back <= std::min(riding_for_, losses_.size()); ++back) {
    const Losses& then = losses_[losses_.size() - back];
    const double theirs = then.others[Stint::kNeighbours].value_or(0);
    if (then.own >= kSameLoss * theirs || theirs >= kSameLoss * then.own) return;
    had_free_ride_ |= then.own > kFreeRide * now.own &&
                      theirs > kFreeRide * now.others[Stint::kNeighbours].value_or(0);
  }
}

// Noise that a site adds, as for privacy, hides the sizes of its gradients along with their signs.
// Only broken gradients keep the one and lose the other. Requires full().
bool Evidence::IsUneven() const {
  return std::all_of(stints_.end() - kRecentStints, stints_.end(),
                     [](const Stint& stint) { return stint.unevenness > kUneven; });
}

// Requires full().
bool Evidence::IsNoise() const {
  // Other data may have no course either, and agree with nobody. But it keeps what grain it had.
  if (Grain().value_or(INFINITY) > kNoGrain || !IsUneven()) return false;
  if (usual_grain_ < kClearGrain && !had_free_ride_) return false;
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
    if (std::sqrt(swing.own) > std::max(kNothing * mean->chance, kTrace * due)) return false;
    const bool is_steady = std::sqrt(swing.peers) < kSteady * mean->peers;
    if (is_steady) steady_due = std::max(steady_due, due);
  }
  return steady_due > kLeastDue && Course(/*unknown=*/1) < 0;
}

bool Evidence::is_suspect() const {
  if (losses_.empty() || stints_.size() < kRecentStints) return false;
  const auto earlier = stints_.end() - kRecentStints;
  const auto is_apart = [&](Stint::With with) {
    const std::optional<Reading> lately = MeanOf({std::next(earlier), stints_.end()}, with);
    return (lately && lately->own < -kNothing * lately->chance) || losses_.back().IsFarOff(with);
  };
  return (is_apart(Stint::kNeighbours) || is_apart(Stint::kOtherRegions)) &&
         stints_.back().direction.AgreementWith(earlier->direction) > kRunawayCourse;
}

bool Evidence::Losses::IsFarOff(Stint::With with) const {
  return own > 0 && own > kFarLoss * others.at(with).value_or(INFINITY);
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
