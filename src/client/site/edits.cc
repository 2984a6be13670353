#include "client/site/edits.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

#include "base/try.h"

namespace headwater {
namespace {

// Of the usual size of a step, at each step.
constexpr double kFading = 0.9;
// A clamp takes back at most what the step and the merge before it did.
constexpr double kTimesUsual = 1.5;
// An edit that comes at every step may vary this much in a single tensor.
constexpr double kTimesHabit = 30;
// Of a step. No checkpoint or average is this near to the weights.
constexpr double kSlight = 0.1;
// Of the weights. Adding a change and subtracting it again leaves this much.
constexpr double kRounding = 1e-6;
// Fewer could change alike by chance.
constexpr std::size_t kFewestPlaces = 8;
constexpr std::size_t kFewestPruned = 4;
// A habit that touches fewer of a tensor's places can't be mistaken for a load.
constexpr double kNarrowHabit = 0.125;
// After these, a change that keeps coming back is work.
constexpr int kMostDroppedSteps = 2;
constexpr int kMostWaitedSteps = 8;
constexpr int kMostUnexplainedLoads = 2;
constexpr std::uint64_t kMostLoadsWithNoStep = 8;

constexpr const char* kOnAnotherRank = "a parameter on another rank";

double FiniteOrZero(double size) { return std::isfinite(size) ? size : 0; }

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

std::string LoadWasUndone(const std::string& name) {
  return fmt::format(
      "'{}' was replaced outside an optimizer step. A load is not work, so this site goes on from "
      "the run's weights",
      name);
}

}  // namespace

Error LoadedIntoNewRun(const std::string& name) {
  return Invalid(fmt::format(
      "'{}' was loaded after joining, but this new run already has other weights as its version 0. "
      "Load the weights before joining, and start a new run",
      name));
}

// Of one tensor since the latest sample. The counts are of places.
struct Edits::Difference {
  double size = 0;
  double rounding = 0;
  std::size_t changed = 0;
  std::size_t zeroed = 0;
  std::size_t moving = 0;
  std::size_t changed_of_moving = 0;
  std::size_t moved = 0;  // By the last step.
  std::size_t changed_of_moved = 0;

  // No checkpoint has the values that the last step has only just made.
  [[nodiscard]] bool is_spared() const {
    return moved - changed_of_moved >= kFewestPlaces && changed == zeroed;
  }
};

Edits::Edits(std::vector<Parameter> parameters, Sample first)
    : latest_(std::move(first)),
      moved_(latest_.size()),
      moved_last_(latest_.size()),
      moving_(latest_.size()) {
  Range places;
  for (Parameter& parameter : parameters) {
    places = {places.end(), parameter.places};
    tensors_.push_back({std::move(parameter.name), places});
  }
}

void Edits::BeforeLoad(Sample now) {
  if (!before_load_) before_load_ = std::move(now);
}

void Edits::AfterLoad(std::vector<std::size_t> changed) { loaded_ = std::move(changed); }

void Edits::Look(Sample now) {
  if (!loaded_.empty() || !std::ranges::equal(now, latest_, IsSame)) {
    std::vector<Difference> found;
    found.reserve(tensors_.size());
    for (const Tensor& tensor : tensors_) found.push_back(Compare(tensor, now));
    Step judged = Judge(now, found);
    for (std::size_t index = 0; judged.change == Change::kNone && index < found.size(); ++index) {
      Tensor& tensor = tensors_[index];
      if (found[index].changed == 0) continue;
      tensor.edited = std::max(tensor.edited, static_cast<double>(found[index].changed) /
                                                  static_cast<double>(tensor.places.count));
      tensor.usual = std::max(tensor.usual, FiniteOrZero(found[index].size));
    }
    judged.is_back = now_.is_back;
    judged.had_a_hook = before_load_.has_value();
    if (judged.change > now_.change) now_ = std::move(judged);
  }
  before_load_.reset();
  loaded_.clear();
  latest_ = std::move(now);
}

void Edits::AfterStep(Sample now, std::span<const std::size_t> trained) {
  const Sample before = std::exchange(latest_, std::move(now));
  for (const std::size_t index : trained) tensors_.at(index).stepped = true;
  if (change() != Change::kNone) return;
  for (const std::size_t index : trained) {
    any_trained_ = tensors_[index].trained = true;
    tensors_[index].usual *= kFading;
  }
  for (std::size_t at = 0; at < before.size(); ++at) {
    if (!IsSame(before[at], latest_[at])) moved_[at] = moving_[at] = true;
  }
  for (Tensor& tensor : tensors_) {
    const double size = Distance(tensor.places.Of(before), tensor.places.Of(latest_));
    tensor.usual = std::max(tensor.usual, FiniteOrZero(size));
  }
}

void Edits::AfterWriting(Sample now) {
  const Sample before = std::exchange(latest_, std::move(now));
  for (Tensor& tensor : tensors_) {
    tensor.merged = FiniteOrZero(Distance(tensor.places.Of(before), tensor.places.Of(latest_)));
  }
}

Echo Edits::echo() const {
  if (now_.is_back) return Echo::kBack;
  return undone_ && undone_->had_a_step && !AnyStepped(undone_->step) ? Echo::kNotYet : Echo::kGone;
}

Result<Edits::Verdict> Edits::EndStep(Change change, Echo echo, bool run_is_new) {
  Undone next{std::exchange(now_, {}), steps_ == 0};
  next.step.change = change;
  next.had_a_step = AnyStepped(next.step);
  Result<Verdict> verdict = Verdict();
  if (undone_) {
    undone_->waited += echo == Echo::kNotYet ? 1 : 0;
    if (echo == Echo::kGone || undone_->waited > kMostWaitedSteps) {
      verdict = Settle(*undone_, run_is_new);
      HW_TRY(verdict);
      undone_.reset();
    } else if (echo == Echo::kBack && change == Change::kNone) {
      undone_.reset();
    }
  }
  if (change == Change::kAnnounced) {
    verdict = Settle(next, run_is_new);
    HW_TRY(verdict);
  } else if (change != Change::kNone) {
    if (!undone_) undone_ = std::move(next);
    ++undone_->dropped;
  }
  // The weights stay as they are until an edit has had its turn to come back.
  verdict->counts = change == Change::kNone && !undone_;
  if (verdict->counts) {
    ++steps_;
    moved_last_ = moved_;
  }
  moved_.assign(moved_.size(), false);
  for (Tensor& tensor : tensors_) {
    const bool sat_out = tensor.trained && !tensor.stepped;
    if (verdict->counts) tensor.habit = std::max(tensor.edited, sat_out ? tensor.habit : 0);
    tensor.edited = 0;
    tensor.stepped = false;
  }
  return verdict;
}

// One load with no step after it is a restart that had nothing left to do.
Status Edits::CheckStepsWereSeen(std::uint64_t announced_loads) const {
  if (steps_ > 0 || change() == Change::kNone) return {};
  if (change() == Change::kAnnounced && announced_loads <= kMostLoadsWithNoStep) return {};
  return Invalid(fmt::format(
      "'{}' changed, but no torch optimizer made a step with it, so nothing was sent; join with "
      "the model that optimizer.step() trains",
      NameIn(now_)));
}

Edits::Difference Edits::Compare(const Tensor& tensor, const Sample& now) const {
  Difference found{Distance(tensor.places.Of(now), tensor.places.Of(latest_)),
                   kRounding * FiniteOrZero(Norm(tensor.places.Of(now)))};
  for (std::size_t at = tensor.places.first; at < tensor.places.end(); ++at) {
    const std::size_t changed = IsSame(now[at], latest_[at]) ? 0 : 1;
    found.changed += changed;
    found.zeroed += now[at] == 0 ? changed : 0;
    found.moving += moving_[at] ? 1 : 0;
    found.changed_of_moving += moving_[at] ? changed : 0;
    found.moved += moved_last_[at] ? 1 : 0;
    found.changed_of_moved += moved_last_[at] ? changed : 0;
  }
  return found;
}

Edits::Step Edits::Judge(const Sample& now, std::span<const Difference> found) {
  Step loaded{.undone = std::vector<double>(found.size())};
  std::size_t undone = 0;
  std::size_t back = 0;
  for (std::size_t index = 0; index < found.size(); ++index) {
    const Tensor& tensor = tensors_[index];
    // Only a load of trained tensors is one of a checkpoint. A target network's is an edit.
    if (before_load_ && IsTrained(tensor)) {
      const bool shows = Distance(tensor.places.Of(now), tensor.places.Of(*before_load_)) > 0;
      const bool hides = found[index].size == 0 && std::ranges::binary_search(loaded_, index);
      if (shows ? found[index].size > 0 : hides) {
        loaded.change = Change::kAnnounced;
        loaded.undone[index] = std::max(found[index].size, std::numeric_limits<double>::min());
      }
    }
    // The weights were put back, so the same edit of them has about the same size again.
    if (undone_ && index < undone_->step.undone.size() && undone_->step.undone[index] > 0) {
      ++undone;
      back += found[index].size >= undone_->step.undone[index] / 4 ? 1 : 0;
    }
  }
  if (loaded.change != Change::kNone) return loaded;
  now_.is_back = now_.is_back || (undone > 0 && 4 * back >= 3 * undone);
  if (undone_ && undone_->dropped >= kMostDroppedSteps && (now_.is_back || undone == 0)) return {};
  Step step = JudgeBySize(found);
  if (step.change != Change::kNone || !CoversLastStep(found)) return step;
  std::ranges::transform(found, step.undone.begin(), &Difference::size);
  step.change = Change::kWhole;
  return step;
}

Edits::Step Edits::JudgeBySize(std::span<const Difference> found) const {
  Step step{.undone = std::vector<double>(found.size())};
  const auto usual = [](const Tensor& each) {
    return each.usual + (each.habit > 0 ? each.merged : 0);
  };
  const auto count_large = [&] {
    std::size_t large = 0;
    for (std::size_t index = 0; index < found.size(); ++index) {
      large += step.undone[index] > 0 && IsTrained(tensors_[index]) ? 1 : 0;
    }
    return large;
  };
  for (std::size_t index = 0; index < found.size(); ++index) {
    if (found[index].size > kTimesUsual * usual(tensors_[index]) + found[index].rounding) {
      step.undone[index] = found[index].size;
    }
  }
  const auto trained = static_cast<std::size_t>(
      std::ranges::count_if(tensors_, [this](const Tensor& each) { return IsTrained(each); }));
  if (2 * count_large() <= std::max<std::size_t>(trained, 2)) {
    for (std::size_t index = 0; index < found.size(); ++index) {
      const Difference& one = found[index];
      // Rows with no gradient, and values that bf16 holds still, are the same in a checkpoint.
      const bool most = 2 * one.changed >= tensors_[index].places.count ||
                        2 * one.changed_of_moving >= std::max(one.moving, kFewestPlaces);
      if (!most && one.zeroed < kFewestPruned) step.undone[index] = 0;
    }
    const bool all = count_large() == trained;
    for (std::size_t index = 0; !all && index < found.size(); ++index) {
      const Tensor& tensor = tensors_[index];
      if (tensor.habit > 0 && found[index].size <= kTimesHabit * usual(tensor)) {
        step.undone[index] = 0;
      }
    }
  }
  if (std::ranges::max(step.undone) == 0) return step;
  const bool is_part = count_large() == 0 || std::ranges::any_of(found, &Difference::is_spared);
  step.change = is_part ? Change::kPart : Change::kWhole;
  return step;
}

// Even a small load replaces what the last step made.
bool Edits::CoversLastStep(std::span<const Difference> found) const {
  std::size_t moved = 0;
  std::size_t replaced = 0;
  for (std::size_t index = 0; index < found.size(); ++index) {
    const Difference& one = found[index];
    if (one.is_spared()) return false;
    moved += one.moved;
    const Tensor& tensor = tensors_[index];
    if (one.size > std::max(one.rounding, kSlight * tensor.usual) && tensor.habit < kNarrowHabit) {
      replaced += one.changed_of_moved;
    }
  }
  return replaced >= kFewestPlaces && 4 * replaced >= 3 * moved;
}

// The change stays undone.
Result<Edits::Verdict> Edits::Settle(const Undone& undone, bool run_is_new) {
  const std::string name = NameIn(undone.step);
  if (undone.is_first && run_is_new) return LoadedIntoNewRun(name);
  if (!undone.is_first && undone.step.change == Change::kPart) {
    if (name == kOnAnotherRank) {
      return Invalid(
          "a parameter on another rank was changed outside an optimizer step, by more than the run "
          "can take. That rank's error names it, and says what to do");
    }
    return Invalid(fmt::format(
        "'{0}' was changed outside an optimizer step, by more than the run can take. Prune or "
        "reset a layer before headwater.join, in a new run. If the edit is a part of training, as "
        "QK-clip is, make it under `with site.editing():`. "
        "If no optimizer trains it, as in a target network, pass buffers=['{0}'], or its module's "
        "name, in a new run. If it is a load, use load_state_dict",
        name));
  }
  if (!undone.is_first && undone.step.change == Change::kWhole && !undone.step.had_a_hook &&
      ++unexplained_ > kMostUnexplainedLoads) {
    return Invalid(fmt::format(
        "the loop keeps replacing '{}' between steps, which is undone like a load. If it is part "
        "of training, do it under `with site.editing():`. If it is a load, use load_state_dict",
        name));
  }
  return Verdict{.warning = LoadWasUndone(name)};
}

bool Edits::IsTrained(const Tensor& tensor) const { return tensor.trained || !any_trained_; }

bool Edits::AnyStepped(const Step& step) const {
  for (std::size_t index = 0; index < step.undone.size(); ++index) {
    if (step.undone[index] > 0 && tensors_[index].stepped) return true;
  }
  return false;
}

std::string Edits::NameIn(const Step& step) const {
  for (std::size_t index = 0; index < step.undone.size(); ++index) {
    if (step.undone[index] > 0) return tensors_[index].name;
  }
  return kOnAnotherRank;
}

}  // namespace headwater
