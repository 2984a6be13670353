#include "client/weights.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/parallel.h"
#include "base/runs.h"
#include "base/try.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// A loop that makes no steps, as during an evaluation, merges nothing while models keep coming.
// Past this many they are summed into one, which bounds the memory.
constexpr std::size_t kMaxUnmergedModels = 3;
constexpr std::size_t kValuesPerThread = std::size_t{4} << 20;
constexpr std::size_t kMaxThreads = 8;

// The calling thread's own, and valid until its next call.
std::span<float> Zeros(std::size_t count) {
  thread_local Floats scratch(kRunValues);
  std::fill_n(scratch.begin(), count, 0.0F);
  return std::span(scratch).first(count);
}

// The runs of a stripe with these `values` that intersect `pieces`.
std::vector<Range> WholeRuns(const Layout& layout, Range values, const std::vector<Range>& pieces) {
  std::vector<Range> runs;
  for (const Range& piece : pieces) {
    if (!runs.empty() && piece.first < runs.back().end()) continue;
    const std::uint64_t part =
        piece.first < layout.parameter_values() ? 0 : layout.parameter_values();
    const std::uint64_t first =
        std::max({part, values.first, piece.first / kRunValues * kRunValues});
    runs.push_back({first, std::min(values.end(), RunLimit(layout, first)) - first});
  }
  return runs;
}

std::size_t CountValues(const std::vector<Range>& runs) {
  std::size_t values = 0;
  for (const Range& run : runs) values += run.count;
  return values;
}

}  // namespace

Weights::Weights(Layout layout, LocalTensors tensors)
    : layout_(std::move(layout)),
      tensors_(std::move(tensors)),
      updates_(layout_.parameter_values()),
      models_(layout_.parameter_values()) {
  std::vector<Range> pieces = RunsOf(layout_, tensors_.ranges());
  std::vector<Range> whole = WholeRuns(layout_, {0, layout_.values()}, pieces);
  model_.resize(CountValues(whole));
  Range in_model;
  for (const Range& range : whole) {
    in_model = {in_model.end(), range.count};
    runs_.push_back({range, in_model});
    tensors_.Read(range, in_model.Of(model_));
  }
  SetRuns(std::move(pieces), std::move(whole));
}

Status Weights::Divide(std::uint32_t stripes) {
  if (stripes_ == stripes) return {};
  if (stripes_ != 0) {
    return Error{ErrorCode::kRefused,
                 fmt::format("the hub had {} stripes and now has {}; start this site again",
                             stripes_, stripes)};
  }
  HW_TRY(layout_.FitsStripes(stripes));
  stripes_ = stripes;
  const std::vector<Range> held = tensors_.ranges();
  std::vector<Range> pieces;
  std::vector<Range> whole;
  for (StripeId stripe = 0; stripe < stripes; ++stripe) {
    const Range values = layout_.StripeValues(stripe, stripes);
    const std::vector<Range> own = RunsOf(layout_, Clip(held, values));
    if (own.empty() && stripe != 0) continue;
    parts_.stripes.push_back(stripe);
    parts_.values.push_back(values);
    std::ranges::copy(own, std::back_inserter(pieces));
    std::ranges::copy(WholeRuns(layout_, values, own), std::back_inserter(whole));
  }
  SetRuns(std::move(pieces), std::move(whole));
  return {};
}

void Weights::SetRuns(std::vector<Range> pieces, std::vector<Range> whole) {
  const std::vector<Run> old_runs = std::exchange(runs_, {});
  auto old = old_runs.begin();
  Run run;
  for (const Range& range : whole) {
    while (old->range.end() <= range.first) ++old;
    const Range in_model{old->in_model.first + (range.first - old->range.first), range.count};
    run = {range, in_model, run.end_piece, run.end_piece};
    while (run.end_piece < pieces.size() && pieces[run.end_piece].first < range.end()) {
      ++run.end_piece;
    }
    runs_.push_back(run);
  }
  updates_.set_runs(std::move(pieces));
  models_.set_runs(std::move(whole));
}

void Weights::TakeDifference(std::shared_ptr<CodedVector> difference, std::uint64_t settled) {
  const std::scoped_lock lock(model_mutex_);
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    AddDecoded(difference->run(index), 1, runs_[index].in_model.Of(model_));
  }
  Queue(std::move(difference), settled);
}

void Weights::TakeWhole(std::shared_ptr<CodedVector> model, std::uint64_t settled) {
  const std::scoped_lock lock(model_mutex_);
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    const std::span<float> held = runs_[index].in_model.Of(model_);
    const std::span<float> values = Zeros(held.size());
    AddDecoded(model->run(index), 1, values);
    Subtract(values, held, held);
    std::ranges::swap_ranges(values, held);
    model->Set(index, values);  // It becomes the difference.
  }
  Queue(std::move(model), settled);
}

std::shared_ptr<const CodedVector> Weights::Seal(std::uint64_t update, Codec codec, bool hurry) {
  const std::scoped_lock lock(model_mutex_);
  Changes known = unmerged_;  // Neither thread can be changing it.
  for (const Unsettled& earlier : unsettled_) known.updates.push_back(earlier.codes);

  const std::shared_ptr<CodedVector> codes = updates_.Get(codec);
  const auto seal_run = [&](std::size_t index) {
    const Run& run = runs_[index];
    const std::span<float> work = Zeros(run.range.count);
    tensors_.ReadMinus(run.range, run.in_model.Of(model_), work);
    AddChanges(known, index, work);
    if (!known.models.empty()) tensors_.ZeroOthers(run.range, work);
    NoteWhatIsNotFinite(run.range, work);
    for (std::size_t piece = run.first_piece; piece < run.end_piece; ++piece) {
      codes->Set(piece, PieceInRun(piece, run).Of(work));
    }
  };
  if (hurry) {
    HurryThroughRuns(seal_run);
  } else {
    for (std::size_t index = 0; index < runs_.size(); ++index) seal_run(index);
  }
  unsettled_.push_back({update, codes});
  return codes;
}

std::shared_ptr<const CodedVector> Weights::CopyOfModel() {
  const std::scoped_lock lock(model_mutex_);
  const std::shared_ptr<CodedVector> codes = updates_.Get(kLossless);
  for (const Run& run : runs_) {
    const std::span<float> values = Zeros(run.range.count);
    std::ranges::copy(run.in_model.Of(model_), values.begin());
    tensors_.ZeroOthers(run.range, values);
    NoteWhatIsNotFinite(run.range, values);
    for (std::size_t piece = run.first_piece; piece < run.end_piece; ++piece) {
      codes->Set(piece, PieceInRun(piece, run).Of(values));
    }
  }
  return codes;
}

void Weights::Merge() {
  const Changes changes = TakeUnmerged();
  if (changes.models.empty()) return;
  tensors_.CopyBuffersIn();
  HurryThroughRuns([&](std::size_t index) {
    const Range range = runs_[index].range;
    if (const std::span<float> weights = tensors_.InPlace(range); !weights.empty()) {
      AddChanges(changes, index, weights);
      return;
    }
    const std::span<float> change = Zeros(range.count);
    AddChanges(changes, index, change);
    tensors_.Add(range, change);
  });
  tensors_.CopyBuffersOut();
}

void Weights::Reset() {
  const std::scoped_lock lock(model_mutex_);
  TakeUnmerged();
  unsettled_.clear();
  not_finite_at_ = kNowhere;
  HurryThroughRuns([&](std::size_t index) {
    tensors_.Write(runs_[index].range, runs_[index].in_model.Of(model_));
  });
  tensors_.CopyBuffersOut();
}

void Weights::NoteWhatIsNotFinite(Range run, std::span<const float> values) {
  if (not_finite_at_ != kNowhere || std::isfinite(SumOfSquares(values))) return;
  const auto bad = std::ranges::find_if(values, [](float value) { return !std::isfinite(value); });
  not_finite_at_ = run.first + (bad - values.begin());
}

std::string Weights::NameWhatWasNotFinite() const {
  const std::uint64_t at = not_finite_at_;
  for (std::size_t index = 0; index < layout_.tensors().size(); ++index) {
    if (const Range tensor = layout_.tensor(index); tensor.first <= at && at < tensor.end()) {
      return fmt::format("; tensor \"{}\" isn't finite", layout_.tensors()[index].name);
    }
  }
  return {};
}

void Weights::HurryThroughRuns(const std::function<void(std::size_t)>& work) const {
  ParallelFor(std::min(1 + model_.size() / kValuesPerThread, kMaxThreads), runs_.size(), work);
}

Range Weights::PieceInRun(std::size_t piece, const Run& run) const {
  const Range range = updates_.runs()[piece];
  return {range.first - run.range.first, range.count};
}

void Weights::AddChanges(const Changes& changes, std::size_t index, std::span<float> sum) const {
  const Run& run = runs_[index];
  for (const auto& update : changes.updates) {
    for (std::size_t piece = run.first_piece; piece < run.end_piece; ++piece) {
      AddDecoded(update->run(piece), -1, PieceInRun(piece, run).Of(sum));
    }
  }
  for (const auto& model : changes.models) AddDecoded(model->run(index), 1, sum);
}

void Weights::Queue(std::shared_ptr<CodedVector> change, std::uint64_t settled) {
  Changes changes = TakeUnmerged();
  changes.models.push_back(std::move(change));
  for (; !unsettled_.empty() && unsettled_.front().update <= settled; unsettled_.pop_front()) {
    changes.updates.push_back(std::move(unsettled_.front().codes));
  }
  const auto lossless = std::ranges::count_if(changes.models, &CodedVector::lossless);
  if (changes.models.size() > kMaxUnmergedModels || lossless > 1) Compact(changes);

  const std::scoped_lock lock(unmerged_mutex_);
  unmerged_ = std::move(changes);
  can_merge_ = true;
}

Weights::Changes Weights::TakeUnmerged() {
  const std::scoped_lock lock(unmerged_mutex_);
  can_merge_ = false;
  return std::exchange(unmerged_, {});
}

void Weights::Compact(Changes& changes) {
  const auto lossless = std::ranges::find_if(changes.models, &CodedVector::lossless);
  const auto total = lossless != changes.models.end() ? *lossless : models_.Get(kLossless);
  // Updates stay apart, since a refused one may not be finite.
  const Changes models{.models = std::exchange(changes.models, {total})};
  for (std::size_t index = 0; index < runs_.size(); ++index) {
    const std::span<float> sum = Zeros(runs_[index].range.count);
    AddChanges(models, index, sum);
    total->Set(index, sum);
  }
}

}  // namespace headwater
