#include "work/evidence.h"

#include <algorithm>
#include <cmath>

namespace headwater::judging {
namespace {

constexpr std::array kAll{Stint::kNeighbours, Stint::kTurns, Stint::kOtherRegions};

// The recent stints cover at least so much of the site's own work.
constexpr double kRecentSteps = 28;
constexpr std::size_t kRecentStints = 4;
constexpr double kPastStints = 50;

// The cosine with what the neighbours have in common. Part of that is their undoing of the
// dissenters' work, so other data comes closer to it the larger the dissenters' share is.
double MirrorAt(double share) { return std::clamp(-0.18 - 1.5 * share, -0.8, -0.28); }
constexpr int kMirrorStints = 3;
// A flipped site soon runs off in a direction of its own, so its last stint needs only so much.
constexpr double kFadedMirror = 0.6;
// Neighbours that agree more have no noise, so they are one witness, and not training on samples.
constexpr double kIdentical = 0.995;
// Of the other regions' agreement among themselves. Their work is whitened, so it mirrors nothing.
constexpr double kAgainstRegions = -0.4;
constexpr double kLeastAgainstRegions = -0.07;
// The other regions' figures take two versions to come, and may yet show that they are the broken.
constexpr std::uint64_t kVersionsAgainstRegions = 4;
// A flipped region may have run off in a direction of its own by then, so this much is remembered.
constexpr double kFarAgainstRegions = -0.2;
// A wrong sign shows as soon as the optimizer's momentum has turned. A tug between data builds up.
constexpr double kSuddenSteps = 20;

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
// Where peers agree this strongly, other data holds a strong course too.
constexpr double kStrongDue = 0.45;
constexpr double kStrongCourse = 0.12;

}  // namespace

Evidence::Evidence(bool is_new) {
  if (!is_new) against_neighbours_.lukewarm_steps = against_regions_.lukewarm_steps = INFINITY;
}

Fault Evidence::Accuses(Stint stint) {
  Add(std::move(stint));
  const bool mirrors = MirrorsNeighbours();
  if (OpposesOtherRegions() || mirrors) return Fault::kOpposite;
  return IsNoise() ? Fault::kNoise : Fault::kNone;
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
  const auto past = past_;
  Add(std::move(stint));
  past_ = past;
  if (count == 0) return false;
  recovery_ = std::lerp(recovery_, sum / std::sqrt(count), 1.0 / 6);
  slow_recovery_ = std::max(0.0, std::lerp(slow_recovery_, sum / std::sqrt(count), 1.0 / 128));
  if (recovery_ > 0.75 * kClear || slow_recovery_ > 0.25 * kClear) return true;
  // Once its peers no longer undo its work, a site with other data is against none of them.
  const auto is_against = [this](Stint::With with) {
    const std::optional<Reading> mean = Mean(with);
    return mean && mean->own < -kNothing * mean->chance;
  };
  has_other_data_ = full() && agreement() && Course(/*unknown=*/0) > kLeastCourse &&
                    std::ranges::none_of(kAll, is_against);
  return has_other_data_;
}

void Evidence::Reopen() {
  stints_.clear();
  against_neighbours_ = against_regions_ = {};
  // The tug that it was mistaken by will come back at once.
  if (std::exchange(has_other_data_, false))
    against_neighbours_.lukewarm_steps = against_regions_.lukewarm_steps = INFINITY;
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
  stint_steps_ = stints_.empty() ? 0 : stint.step - stints_.back().step;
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
  Reading sum;
  double count = 0;
  for (const Stint& stint : stints_) {
    const std::optional<Reading>& one = stint.readings.at(with);
    if (!one) continue;
    sum.own += one->own * (of_squares ? one->own : 1);
    sum.peers += one->peers * (of_squares ? one->peers : 1);
    sum.chance += one->chance;
    ++count;
  }
  if (2 * count <= static_cast<double>(stints_.size())) return std::nullopt;
  return Reading{sum.own / count, sum.peers / count, sum.chance / count};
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

bool Evidence::IsNoise() const {
  if (!full()) return false;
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
  return steady_due > kLeastDue &&
         Course(/*unknown=*/1) < (steady_due > kStrongDue ? kStrongCourse : 0);
}

bool Evidence::MirrorsNeighbours() {
  const Stint& stint = stints_.back();
  const std::optional<Reading>& reading = stint.readings[Stint::kNeighbours];
  if (!reading) return false;
  const double mirror = MirrorAt(stint.dissent) *
                        (against_neighbours_.stints + 1 == kMirrorStints ? kFadedMirror : 1);
  against_neighbours_.Note(
      stint, stint_steps_, *reading,
      reading->peers > kLeastDue && reading->peers < kIdentical &&
          reading->own < std::min(mirror * std::sqrt(reading->peers), -2 * kLeastDue));
  if (against_neighbours_.stints < kMirrorStints || stint.backed) return false;
  // A site that pulls the other way for its data's sake still follows the model's swings.
  double along = 0;
  std::for_each(stints_.end() - kMirrorStints, stints_.end(), [&](const Stint& each) {
    const Reading turn = each.readings[Stint::kTurns].value_or(Reading());
    along += turn.own - std::max(turn.peers / 2, turn.chance);
  });
  return along <= 0;
}

bool Evidence::OpposesOtherRegions() {
  const Stint& stint = stints_.back();
  const std::optional<Reading>& reading = stint.readings[Stint::kOtherRegions];
  if (!reading) return false;
  // A broken region lowers the others' figures too, since those are of their agreement with all.
  double peers = 0;
  for (const Stint& each : stints_) {
    peers = std::max(peers, each.readings[Stint::kOtherRegions].value_or(Reading()).peers);
  }
  if (reading->own < kFarAgainstRegions)
    far_against_until_ = stint.version + 2 * kVersionsAgainstRegions;
  if (reading->peers > 0 && reading->own > reading->peers / 3) far_against_until_ = 0;
  const bool is_against = reading->own < std::min(kAgainstRegions * peers, kLeastAgainstRegions);
  against_regions_.Note(stint, stint_steps_, *reading,
                        is_against || stint.version < far_against_until_);
  return against_regions_.stints >= kVersionsAgainstRegions &&
         stint.version + 1 >= against_regions_.first_version + kVersionsAgainstRegions &&
         reading->peers > (is_against ? reading->own / 3 : 2 * kLeastDue);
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

void Evidence::Streak::Note(const Stint& stint, double steps, const Reading& reading,
                            bool is_against) {
  if (stints == 0) first_version = stint.version;
  stints = is_against && (stints > 0 || lukewarm_steps <= kSuddenSteps) ? stints + 1 : 0;
  const bool agrees = reading.own > std::max(reading.peers / 3, kLeastDue);
  lukewarm_steps = agrees ? 0 : lukewarm_steps + steps;
}

}  // namespace headwater::judging
