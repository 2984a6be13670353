#include "work/sign_trial.h"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>
#include <utility>

namespace headwater::judging {
namespace {

// A trial has so many steps, and so many times those of a usual update.
constexpr double kSteps = 8;
constexpr double kTimesUsual = 4;
// Updates that may be on their way when the trial begins, and when its long update is taken off.
constexpr int kInFlight = 3;
constexpr std::size_t kFailuresToConvict = 3;
// Usual updates after a failure, which show how the loss varies by itself just now.
constexpr double kControls = 4;

// The loss must rise and fall back by this much,
constexpr double kLeastRise = 0.1;
// and fall by so many times the most that it has lately fallen without a trial.
constexpr double kTimesOtherFalls = 1.5;
constexpr std::size_t kFallsKept = 32;
constexpr std::ptrdiff_t kFewFalls = 16;
// Momentum can carry a sound site uphill too, but that slows it to under this share of its pace.
constexpr double kFullPace = 0.5;
// If it does that in several trials, the site keeps less than this from the first to the last. One
// that swings to and fro keeps less from one usual update to another.
constexpr double kLastingPace = 0.6;
// Its own noise can too, but in another direction each time.
constexpr double kSameCourse = 0.3;

// The rest between trials doubles within these bounds, and ends if the loss doubles.
constexpr double kShortestRest = 8;
constexpr double kLongestRest = 512;

double Product(const Swatch& left, const Swatch& right) {
  return std::inner_product(left.begin(), left.end(), right.begin(), 0.0);
}

double LengthOf(const Swatch& swatch) { return std::sqrt(Product(swatch, swatch)); }

}  // namespace

bool SignTrial::Hear(const Swatch& swatch, double steps, std::optional<double> loss,
                     std::uint64_t version) {
  const bool at_version = std::exchange(version_, version) != version;
  if (loss <= 0) loss.reset();
  if (loss) loss = std::log(*loss);
  if (stage_ != Stage::kIdle) ++heard_;
  if (stage_ == Stage::kWatching) {
    saw_version_ = saw_version_ || (at_version && heard_ > 1);
    Watch(swatch, steps, loss);
    return false;
  }
  if (stage_ == Stage::kAwaiting && steps > 2 * usual_steps_) {
    stage_ = Stage::kWatching;
    heard_ = 0;
    saw_version_ = false;
    peak_ = loss;
    step_ = swatch;
    for (float& value : step_) value /= static_cast<float>(steps);
    return true;
  }
  // A trial that was cut short may still have moved the loss.
  if (stage_ == Stage::kIdle) {
    if (loss && loss_) NoteFall(*loss_ - *loss, at_version);
    usual_steps_ = steps;
    pace_ = LengthOf(swatch) / steps;
    if (rested_ == 0) first_pace_ = pace_;
    rested_ += steps;
  } else if (heard_ > kInFlight + 1) {
    stage_ = Stage::kIdle;
  }
  if (loss) loss_ = loss;
  return false;
}

std::optional<double> SignTrial::Begin(bool is_suspect) {
  if (stage_ != Stage::kIdle || falls_.empty()) return std::nullopt;
  const bool is_due =
      rested_ >= rest_ || loss_ > passed_at_ + std::numbers::ln2 + ByChance(/*at_version=*/true);
  if (reliefs_.empty() ? !is_suspect || !is_due : rested_ < kControls * usual_steps_)
    return std::nullopt;
  if (rested_ > 2 * kLongestRest) rest_ = 0;
  stage_ = Stage::kAwaiting;
  heard_ = 0;
  return std::max(kSteps, kTimesUsual * usual_steps_);
}

void SignTrial::Drop() {
  stage_ = Stage::kIdle;
  reliefs_.clear();
  rest_ = 0;
}

bool SignTrial::convicts() const {
  return reliefs_.size() == kFailuresToConvict &&
         reliefs_.back().pace > kLastingPace * reliefs_.front().pace &&
         std::ranges::all_of(
             reliefs_, [this](const Fall& fall) { return fall.size > ByChance(fall.at_version); });
}

// A steady fall is no chance, and a steady rise must not hide any.
void SignTrial::NoteFall(double fall, bool at_version) {
  const double jolt = std::abs(fall - std::exchange(last_fall_, fall).value_or(fall));
  // The version may have come within the last update, and the next jolt is its doing too.
  if (at_version && usual_steps_ > 1 && !falls_.empty()) falls_.back().at_version = true;
  falls_.push_back(
      {std::clamp(fall, jolt / 2, jolt), std::exchange(was_at_version_, at_version) || at_version});
  if (falls_.size() > kFallsKept) falls_.pop_front();
}

// A version takes much of a lone site's work off its weights too. That explains only another such
// fall.
double SignTrial::ByChance(bool at_version) const {
  const bool are_few = std::ranges::count(falls_, false, &Fall::at_version) < kFewFalls;
  double most = 0;
  for (const Fall& fall : falls_) {
    if (at_version || are_few || !fall.at_version) most = std::max(most, fall.size);
  }
  return kTimesOtherFalls * most;
}

void SignTrial::Watch(const Swatch& swatch, double steps, std::optional<double> loss) {
  // The next update begins where the long one ended.
  if (heard_ == 1) {
    climbs_ = swatch.size() == step_.size() &&
              Product(swatch, step_) > kFullPace * steps * Product(step_, step_);
    // One hard batch is no climb.
    if (peak_)
      climbs_ = climbs_ && peak_ > loss_.value() + (loss.value_or(*peak_) - loss_.value()) / kSteps;
    if (loss) peak_ = loss;
    return;
  }
  if (!loss) return;
  const double relief = peak_.value_or(*loss) - *loss;
  const bool failed = climbs_ && peak_ > loss_.value() + kLeastRise &&
                      relief > std::max(kLeastRise, ByChance(saw_version_));
  if (!failed && heard_ <= kInFlight) return;
  loss_ = loss;
  stage_ = Stage::kIdle;
  if (peak_) End(failed ? std::optional(relief) : std::nullopt);
}

void SignTrial::End(std::optional<double> relief) {
  rested_ = 0;
  const double pace = LengthOf(step_);
  const Direction course(std::exchange(step_, {}));
  if (relief) {
    if (course.AgreementWith(course_) < kSameCourse || pace_ < kLastingPace * first_pace_)
      reliefs_.clear();
    if (reliefs_.empty()) course_ = course;
    reliefs_.push_back({*relief, saw_version_, pace});
    if (reliefs_.size() > kFailuresToConvict) reliefs_.pop_front();
    rest_ = 0;
  } else {
    if (!reliefs_.empty()) reliefs_.pop_front();
    rest_ = std::clamp(2 * rest_, kShortestRest, kLongestRest);
    passed_at_ = loss_.value();
  }
}

}  // namespace headwater::judging
