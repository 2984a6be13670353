#include "client/site/trail.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>
#include <utility>

#include "base/dtypes.h"
#include "client/site/decay.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// Steps on small batches vary severalfold.
constexpr double kTimesLargestStep = 4;
// A site that has converged on its own data takes each merge back.
constexpr double kTimesLargestMerge = 1.5;
constexpr double kTimesNextSteps = 8;
constexpr std::uint64_t kNextSteps = 3;
// At each step, and each merge. Spikes and restarts of the rate may be hundreds of steps apart.
constexpr double kStepFading = 0.999;
constexpr double kMergeFading = 0.9;
// Of the jump.
constexpr double kNear = 1.0 / 3;
constexpr double kFewestPlaces = 8;
constexpr std::uint64_t kChangesToComeAgain = 8;
// The history has this many sketches for each doubling of their age.
constexpr std::uint64_t kKeptPerDoubling = 32;

// A step may move a few values very far, as in a rare word's row.
bool IsBroad(const Sample& before, const Sample& now) {
  double squares = 0;
  double fourths = 0;
  for (std::size_t at = 0; at < now.size(); ++at) {
    const double square = (now[at] - before[at]) * (now[at] - before[at]);
    squares += square;
    fourths += square * square;
  }
  return squares * squares >= kFewestPlaces * fourths;
}

}  // namespace

Trail::Trail(const std::vector<Tensor>& tensors, bool run_is_new)
    : tensors_(tensors), run_is_new_(run_is_new) {
  Range places;
  for (const Tensor& tensor : tensors) {
    const std::uint64_t stride = SampleStride(tensor.count);
    places = {places.end(), tensor.spec.buffer ? 0 : (tensor.count + stride - 1) / stride};
    places_.push_back(places);
  }
  latest_ = Take();
}

bool Trail::Look() {
  Sample now = Take();
  const double size = Distance(now, latest_);
  bool is_load = false;
  if (size > 0 && std::isfinite(size)) {  // The hub refuses weights that aren't finite.
    if (doubted_ <= kTimesNextSteps * size) Trust();
    is_load = (in_doubt() && changes_ == kNextSteps) || IsReturn(now, size);
    if (is_load) {
      doubted_ = 0;
      next_load_from_ = changes_ + kChangesToComeAgain;
    } else if (changes_ == 0 && !run_is_new_ && IsBroad(latest_, now)) {
      doubted_ = size;
    } else {
      largest_step_ = std::max(kStepFading * largest_step_, size);
    }
    NoteDecay(now);
    Remember();
  }
  latest_ = std::move(now);
  return is_load;
}

void Trail::EndStep() {
  if (std::exchange(changes_before_step_, changes_) == changes_) Trust();
}

void Trail::AfterMerge() {
  const Sample before = std::exchange(latest_, Take());
  const double size = Distance(before, latest_);
  if (std::isfinite(size)) largest_merge_ = std::max(kMergeFading * largest_merge_, size);
}

void Trail::AfterReset() {
  latest_ = Take();
  doubted_ = 0;
}

void Trail::Trust() { largest_step_ = std::max(largest_step_, std::exchange(doubted_, 0)); }

bool Trail::is_current() const { return std::ranges::equal(Take(), latest_, IsSame); }

std::vector<float> Trail::TakeDecay() { return std::exchange(decay_, {}); }

Sample Trail::Take() const {
  Sample sample;
  sample.reserve(latest_.size());
  for (std::size_t index = 0; index < tensors_.size(); ++index) {
    const Tensor& tensor = tensors_[index];
    const std::uint64_t bytes = SampleStride(tensor.count) * FactsOf(tensor.spec.dtype).bytes;
    for (std::uint64_t place = 0; place < places_[index].count; ++place) {
      float value = 0;
      Widen(tensor.spec.dtype, static_cast<const std::byte*>(tensor.data) + place * bytes,
            {&value, 1});
      sample.push_back(value);
    }
  }
  return sample;
}

bool Trail::IsReturn(const Sample& now, double size) const {
  const double usual = kTimesLargestStep * largest_step_ + kTimesLargestMerge * largest_merge_;
  if (size <= usual || changes_ < next_load_from_ || !IsBroad(latest_, now)) return false;
  const Sketch sketch = SketchOf(now);
  const double near = kNear * Distance(sketch, SketchOf(latest_));
  return std::ranges::any_of(
      history_, [&](const Sketch& earlier) { return Distance(sketch, earlier) < near; });
}

void Trail::NoteDecay(const Sample& now) {
  for (std::size_t index = 0; index < tensors_.size(); ++index) {
    if (tensors_[index].spec.dtype != DType::kFloat32) continue;
    const float share = DecayShownBy(places_[index].Of(latest_), places_[index].Of(now));
    if (share == 0) continue;
    decay_.resize(tensors_.size());
    decay_[index] += share * (1 - decay_[index]);
  }
}

// As in counting in binary, each change drops one sketch, and seldom an old one.
void Trail::Remember() {
  history_.push_back(SketchOf(latest_));
  const std::uint64_t age = kKeptPerDoubling * (std::countr_zero(++changes_) + 1);
  if (age + 1 < history_.size()) history_.erase(history_.end() - 1 - static_cast<int>(age));
}

Trail::Sketch Trail::SketchOf(const Sample& sample) {
  Sketch sketch{};
  std::minstd_rand signs;  // NOLINT(cert-msc*): every sketch needs the same.
  for (std::size_t at = 0; at < sample.size(); ++at) {
    sketch[at % sketch.size()] += signs() % 2 == 0 ? sample[at] : -sample[at];
  }
  return sketch;
}

}  // namespace headwater
