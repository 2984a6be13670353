#include "client/site/weights.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/runs.h"
#include "base/try.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

// A loop that makes no steps, as during an evaluation, merges nothing while models keep coming.
// Past this many they are summed into one, which bounds the memory.
constexpr std::size_t kMaxUnmergedModels = 3;

}  // namespace

Weights::Weights(Layout layout, Packing packing, std::unique_ptr<Arithmetic> arithmetic)
    : layout_(std::move(layout)),
      packing_(std::move(packing)),
      updates_(layout_.parameter_values(), packing_.seams()),
      models_(layout_.parameter_values(), packing_.seams()),
      arithmetic_(std::move(arithmetic)) {
  for (std::size_t index = 0; index < packing_.tensors(); ++index) {
    decay_.AddTensor(layout_.tensors()[packing_.index_in_layout(index)]);
  }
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
  std::vector<Range> runs;
  for (StripeId stripe = 0; stripe < stripes; ++stripe) {
    const Range values = layout_.StripeValues(stripe, stripes);
    const Share own = packing_.held().Within(values);
    if (own.empty() && stripe != 0) continue;
    parts_.stripes.push_back(stripe);
    parts_.values.push_back(values);
    for (const HeldRun& run : HeldRunsOf(own, layout_.parameter_values())) {
      runs.push_back({run.range.first, run.values()});
    }
  }
  updates_.set_runs(runs);
  models_.set_runs(std::move(runs));
  return {};
}

void Weights::TakeDifference(std::shared_ptr<CodedVector> difference, std::uint64_t settled) {
  const std::scoped_lock lock(model_mutex_);
  arithmetic_->AddToModel(difference);
  Queue(std::move(difference), settled);
}

void Weights::TakeWhole(std::shared_ptr<CodedVector> model, std::uint64_t settled) {
  const std::scoped_lock lock(model_mutex_);
  arithmetic_->ReplaceModel(*model);
  Queue(std::move(model), settled);
}

std::shared_ptr<const CodedVector> Weights::Seal(std::uint64_t update, Codec codec, bool hurry) {
  const std::scoped_lock lock(model_mutex_);
  Changes known = unmerged_;  // Neither thread can be changing it.
  for (const Unsettled& earlier : unsettled_) known.updates.push_back(earlier.codes);

  std::shared_ptr<CodedVector> codes = updates_.Get(codec);
  arithmetic_->Seal(known, hurry, *codes);
  unsettled_.push_back({update, codes});
  return codes;
}

std::shared_ptr<const CodedVector> Weights::CopyOfModel() {
  const std::shared_ptr<CodedVector> codes = updates_.Get(kLossless);
  CopyModel({0, codes->runs()}, *codes);
  return codes;
}

void Weights::CopyModel(const Range& runs, CodedVector& copy) {
  const std::scoped_lock lock(model_mutex_);
  arithmetic_->CopyModel(runs, copy);
}

void Weights::Merge() {
  const Changes changes = TakeUnmerged();
  if (changes.models.empty()) return;
  arithmetic_->Merge(changes, decay_.Growth());
  decay_.Clear();
}

void Weights::Reset() {
  const std::scoped_lock lock(model_mutex_);
  TakeUnmerged();
  unsettled_.clear();
  decay_.Clear();
  arithmetic_->Reset();
}

std::string Weights::NameWhatWasNotFinite() const {
  const std::optional<std::uint64_t> at = arithmetic_->not_finite_at();
  const std::optional<std::size_t> index = at ? packing_.TensorAt(*at) : std::nullopt;
  if (!index) return {};
  const TensorSpec& tensor = layout_.tensors()[*index];
  return fmt::format("; tensor \"{}\" isn't finite{}", tensor.name,
                     tensor.buffer ? ", or has become huge" : "");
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
  settled_ = settled;
}

Changes Weights::TakeUnmerged() {
  const std::scoped_lock lock(unmerged_mutex_);
  can_merge_ = false;
  return std::exchange(unmerged_, {});
}

void Weights::Compact(Changes& changes) {
  const auto lossless = std::ranges::find_if(changes.models, &CodedVector::lossless);
  const auto total = lossless != changes.models.end() ? *lossless : models_.Get(kLossless);
  // Updates stay apart, since a refused one may not be finite.
  const auto models = std::exchange(changes.models, {total});
  for (std::size_t index = 0; index < total->runs(); ++index) {
    const TileScratch sum(total->range(index).count);
    for (const auto& model : models) AddDecoded(model->run(index), 1, *sum);
    total->Set(index, *sum);
  }
}

}  // namespace headwater
