#include "client/site/host_arithmetic.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/dead_zone.h"
#include "numeric/kernels.h"
#include "numeric/prefetch.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

constexpr std::size_t kValuesPerThread = std::size_t{4} << 20;
constexpr std::size_t kMaxThreads = 8;

void AddChanges(const Changes& changes, std::size_t run, std::span<float> sum) {
  for (const auto& update : changes.updates) AddDecoded(update->run(run), -1, sum);
  for (const auto& model : changes.models) AddDecoded(model->run(run), 1, sum);
}

}  // namespace

HostArithmetic::HostArithmetic(LocalTensors tensors)
    : tensors_(std::move(tensors)), model_(tensors_.values()) {
  tensors_.Read(tensors_.here(), tensors_.here().Of(model_));
}

std::optional<Digest> HostArithmetic::DigestOfModel(const Layout& layout) const {
  if (waiting_ || model_.size() != layout.values()) return std::nullopt;
  return layout.DigestOfModel(model_);
}

// The next Seal reads P anyway, so the difference waits for it, which saves a trip through memory.
// It doesn't if the loop waits for seals, or if it is lossless, since Weights writes to those.
void HostArithmetic::AddToModel(const std::shared_ptr<const CodedVector>& difference) {
  AddWaiting();
  waiting_ = difference;
  if (loop_waits_ || difference->lossless()) AddWaiting();
}

void HostArithmetic::AddWaiting() {
  const std::shared_ptr<const CodedVector> difference = std::exchange(waiting_, nullptr);
  for (std::size_t index = 0; difference && index < difference->runs(); ++index) {
    difference->Apply(index, difference->range(index).Of(model_));
  }
}

void HostArithmetic::ReplaceModel(CodedVector& model) {
  AddWaiting();
  ForEach(model.runs(), /*hurry=*/true, [&](std::size_t index) {
    const std::span<float> held = model.range(index).Of(model_);
    const TileScratch values(held.size());
    AddDecoded(model.run(index), 1, *values);
    Subtract(*values, held, held);
    std::ranges::swap_ranges(*values, held);
    model.Set(index, *values);
  });
}

void HostArithmetic::CopyModel(const Range& runs, CodedVector& copy) {
  AddWaiting();
  ForEach(runs.count, /*hurry=*/true, [&](std::size_t at) {
    const std::size_t index = runs.first + at;
    const TileScratch values(copy.range(index).Of(model_));
    tensors_.ZeroOthers(copy.range(index), *values);
    EncodeRun(index, *values, copy);
  });
}

void HostArithmetic::Seal(const Changes& known, bool hurry, CodedVector& update) {
  loop_waits_ = hurry;
  const std::shared_ptr<const CodedVector> difference = std::exchange(waiting_, nullptr);
  ForEach(update.runs(), hurry, [&](std::size_t index) {
    const Range range = update.range(index);
    const bool is_here = range.first >= tensors_.here().first;
    if (is_here) Upcoming::Name(tensors_.InPlace(range));
    if (difference) difference->Apply(index, range.Of(model_));
    if (!is_here) return;
    const TileScratch work(range.count, TileScratch::kUnset);
    tensors_.ZeroOthers(range, *work);
    if (update.holds_buffers(index)) {
      tensors_.Read(range, *work);
      return EncodeRun(index, *work, update);
    }
    tensors_.ReadMinus(range, range.Of(model_), *work);
    tensors_.AddShares(range, growth_, *work);
    AddChanges(known, index, *work);
    if (!known.models.empty()) tensors_.ZeroOthers(range, *work);
    if (index + 1 < update.runs()) Upcoming::Name(update.range(index + 1).Of(model_));
    EncodeRun(index, *work, update);
  });
}

void HostArithmetic::BeginSeal(Codec /*codec*/, std::span<const float> growth) {
  tensors_.SnapshotBuffers();
  growth_.assign(growth.begin(), growth.end());
}

void HostArithmetic::Merge(const Changes& changes, std::span<const float> growth) {
  const CodedVector& any = *changes.models.front();
  ForEach(any.runs(), /*hurry=*/true, [&](std::size_t index) {
    const Range range = any.range(index);
    if (range.first < tensors_.here().first || range.first >= tensors_.buffers().first) return;
    if (const std::span<float> weights = tensors_.InPlace(range); !weights.empty()) {
      tensors_.AddShares(range, growth, weights);
      AddChanges(changes, index, weights);
      return;
    }
    const TileScratch change(range.count);
    tensors_.AddShares(range, growth, *change);
    AddChanges(changes, index, *change);
    tensors_.Add(range, *change);
  });
}

void HostArithmetic::Reset() {
  AddWaiting();
  not_finite_at_ = kNowhere;
  const Range here = tensors_.here();
  ForEach((here.count + kRunValues - 1) / kRunValues, /*hurry=*/true, [&](std::size_t index) {
    const std::uint64_t first = here.first + index * kRunValues;
    const Range range{first, std::min(kRunValues, model_.size() - first)};
    tensors_.Write(range, range.Of(model_));
  });
  tensors_.CopyBuffersOut();
}

Sample HostArithmetic::TakeSample() const {
  const std::uint64_t first = tensors_.here().first;
  const std::uint64_t stride = SampleStride(tensors_.buffers().first - first);
  Sample sample;
  for (std::uint64_t at = first; at < tensors_.buffers().first; at += stride) {
    float value = 0;
    tensors_.Read({at, 1}, {&value, 1});
    sample.push_back(value);
  }
  return sample;
}

std::optional<std::uint64_t> HostArithmetic::not_finite_at() const {
  const std::uint64_t at = not_finite_at_;
  return at == kNowhere ? std::nullopt : std::optional(at);
}

void HostArithmetic::ForEach(std::size_t runs, bool hurry,
                             const std::function<void(std::size_t)>& work) const {
  ParallelFor(hurry ? std::min(1 + model_.size() / kValuesPerThread, kMaxThreads) : 1, runs, work);
}

void HostArithmetic::EncodeRun(std::size_t index, std::span<float> values, CodedVector& codes) {
  if (not_finite_at_ == kNowhere && !std::isfinite(entropy::LargestMagnitude(values))) {
    const auto bad = std::ranges::find_if(values, [](float each) { return !std::isfinite(each); });
    not_finite_at_ = codes.range(index).first + (bad - values.begin());
  }
  codes.Set(index, values);
}

}  // namespace headwater
