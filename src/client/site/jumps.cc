#include "client/site/jumps.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/dtypes.h"
#include "base/median.h"
#include "base/try.h"
#include "client/site/edits.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// Steps on small batches vary severalfold. A false alarm costs a round, but in a new run the site.
constexpr double kTimesUsual = 4;
constexpr double kTimesIfFatal = 20;
// A rate of 1/t has fallen to a quarter when the first step is made again.
constexpr double kTimesIfRecurring = 8;
// Spikes and restarts of the rate may be hundreds of steps apart.
constexpr double kLargestFading = 0.999;
constexpr std::uint64_t kStepsInDoubt = 2;
// With fewer, a step may land near earlier weights by chance.
constexpr std::size_t kFewestChanged = 32;
// Of the weights. Others that have nothing in common with them are 1.4 away.
constexpr double kFar = 0.75;
// Of the jump. An average of a random walk lands about 0.6 of it from the walk's middle.
constexpr double kNear = 0.7;
// Weights that grow by more have blown up, which the hub deals with.
constexpr double kMostGrowth = 2;
// The history has this many samples for each doubling of their age.
constexpr std::uint64_t kKeptPerDoubling = 2;

}  // namespace

Jumps::Jumps(const std::vector<Tensor>& tensors, bool run_is_new) : run_is_new_(run_is_new) {
  std::ranges::copy_if(tensors, std::back_inserter(parameters_),
                       [](const Tensor& tensor) { return !tensor.spec.buffer; });
  latest_ = Take();
  moving_.resize(latest_.size());
}

Result<std::string> Jumps::AfterStep() {
  HW_TRY(failure_);
  Sample now = Take();
  const double size = SizeOf(now);
  if (must_recur_ > kTimesIfRecurring * size) return (failure_ = LoadedIntoNewRun(jumped_)).error();
  must_recur_ = 0;
  if (doubted_ > 0) {
    const bool is_fatal = run_is_new_ && doubted_step_ == 0;
    if (size == 0 || doubted_ < (is_fatal ? kTimesIfFatal : kTimesUsual) * size) {
      largest_ = std::max(largest_, std::exchange(doubted_, 0));
    } else if (steps_ >= doubted_step_ + kStepsInDoubt) {
      if (is_fatal) must_recur_ = doubted_;
      return OnLoad(std::exchange(doubted_, 0));
    }
  }
  if (doubted_ == 0 && (steps_ == 0 || usual() > 0) && size > kTimesUsual * usual()) {
    jumped_ = NameOfChange(now);
    if (HasReturned(now)) return OnLoad(size);
    const double weights = Norm(latest_);
    const bool is_far = Distance(now, latest_) > kFar * weights;
    if (steps_ == 0 || (is_far && Norm(now) <= kMostGrowth * weights)) {
      doubted_ = size;
      doubted_step_ = steps_;
    }
  }
  const bool is_doubted = doubted_ > 0 && doubted_step_ == steps_;
  if (!is_doubted && size > 0) {
    largest_ = std::max(kLargestFading * largest_, size);
    merged_ *= kFading;
  }
  Learn(now);
  latest_ = std::move(now);
  return std::string();
}

void Jumps::AfterMerge() {
  Sample now = Take();
  if (largest_ > 0) merged_ = std::max(merged_, SizeOf(now));
  latest_ = std::move(now);
}

std::string Jumps::OnLoad(double size) {
  largest_ = std::max(largest_, size);
  return LoadWasUndone(jumped_) + ". If such a jump soon comes again, it counts as training";
}

// A change of a step's size may be an update whose Step never came, as after a signal.
Status Jumps::CheckAtEnd() const {
  if (must_recur_ > 0) return LoadedIntoNewRun(jumped_);
  if (in_doubt() && steps_ > doubted_step_ + 1) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("'{}' was replaced two steps ago, so they can't be sent", jumped_)};
  }
  const Sample now = Take();
  if (SizeOf(now) <= kTimesUsual * std::max(usual(), doubted_)) return {};
  return Error{ErrorCode::kInvalid,
               fmt::format("'{}' was replaced after the last step, so the steps that hadn't been "
                           "sent yet are lost; leave before loading weights",
                           NameOfChange(now))};
}

Sample Jumps::Take() const {
  Sample sample;
  sample.reserve(latest_.size());
  for (const Tensor& tensor : parameters_) {
    const std::uint64_t stride = SampleStride(tensor.count);
    const std::uint64_t bytes = FactsOf(tensor.spec.dtype).bytes;
    for (std::uint64_t at = 0; at < tensor.count; at += stride) {
      float value = 0;
      Widen(tensor.spec.dtype, static_cast<const std::byte*>(tensor.data) + at * bytes,
            {&value, 1});
      sample.push_back(value);
    }
  }
  return sample;
}

// It is a median, since a step may move a few values very far, as in a rare word's row.
double Jumps::SizeOf(const Sample& now) const {
  std::size_t moving = 0;
  std::vector<double> changes;
  for (std::size_t at = 0; at < now.size(); ++at) {
    if (!std::isfinite(now[at] - latest_[at])) return 0;
    moving += steps_ == 0 || moving_[at] ? 1 : 0;
    if (now[at] != latest_[at]) changes.push_back(std::abs(now[at] - latest_[at]));
  }
  const bool is_broad = changes.size() >= kFewestChanged && 2 * changes.size() >= moving;
  return is_broad ? LowerMedian(std::move(changes)) : 0;
}

bool Jumps::HasReturned(const Sample& now) const {
  const double near = kNear * Distance(now, latest_);
  return std::ranges::any_of(history_,
                             [&](const Sample& earlier) { return Distance(now, earlier) < near; });
}

std::string Jumps::NameOfChange(const Sample& now) const {
  Range places;
  for (const Tensor& tensor : parameters_) {
    const std::uint64_t stride = SampleStride(tensor.count);
    places = {places.end(), (tensor.count + stride - 1) / stride};
    if (Distance(places.Of(latest_), places.Of(now)) > 0) return tensor.spec.name;
  }
  return {};
}

void Jumps::Learn(const Sample& now) {
  for (std::size_t at = 0; at < now.size(); ++at) {
    if (!IsSame(now[at], latest_[at])) moving_[at] = true;
  }
  history_.push_back(latest_);
  // As in counting in binary, each step drops one sample, and seldom an old one.
  const std::uint64_t age = kKeptPerDoubling * (std::countr_zero(++steps_) + 1);
  if (age + 1 < history_.size()) history_.erase(history_.end() - 1 - static_cast<int>(age));
}

}  // namespace headwater
