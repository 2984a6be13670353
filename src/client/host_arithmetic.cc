#include "client/host_arithmetic.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <functional>
#include <utility>

#include "base/floats.h"
#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

constexpr std::size_t kValuesPerThread = std::size_t{4} << 20;
constexpr std::size_t kMaxThreads = 8;
constexpr std::uint64_t kNowhere = Layout::kMaxValues;

// Calls visit(its index in an update, its part of `values`) for each of the run's pieces.
template <typename Visit>
void ForEachPiece(const HeldRun& run, std::span<float> values, const Visit& visit) {
  std::size_t index = run.first_piece;
  for (const Range& piece : run.pieces) {
    visit(index++, values.subspan(piece.first - run.range.first, piece.count));
  }
}

class HostArithmetic final : public Arithmetic {
 public:
  explicit HostArithmetic(LocalTensors tensors) : tensors_(std::move(tensors)) {}

  [[nodiscard]] std::vector<Range> held() const override { return tensors_.ranges(); }

  void SetRuns(std::vector<HeldRun> runs) override {
    const std::vector<HeldRun> old_runs = std::exchange(runs_, std::move(runs));
    const std::vector<std::uint64_t> old_places = std::exchange(places_, {});
    if (old_runs.empty()) return ReadFirstModel();
    std::size_t old = 0;
    for (const HeldRun& run : runs_) {
      while (old_runs[old].range.end() <= run.range.first) ++old;
      places_.push_back(old_places[old] + (run.range.first - old_runs[old].range.first));
    }
  }

  [[nodiscard]] std::optional<Digest> DigestOfModel(const Layout& layout) const override {
    if (model_.size() != layout.values()) return std::nullopt;
    return layout.DigestOfModel(model_);
  }

  void AddToModel(const CodedVector& difference) override {
    for (std::size_t index = 0; index < runs_.size(); ++index) {
      AddDecoded(difference.run(index), 1, ModelOf(index));
    }
  }

  void ReplaceModel(CodedVector& model) override {
    for (std::size_t index = 0; index < runs_.size(); ++index) {
      const std::span<float> held = ModelOf(index);
      const TileScratch values(held.size());
      AddDecoded(model.run(index), 1, *values);
      Subtract(*values, held, held);
      std::ranges::swap_ranges(*values, held);
      model.Set(index, *values);
    }
  }

  void CopyModel(CodedVector& copy) override {
    for (std::size_t index = 0; index < runs_.size(); ++index) {
      const TileScratch values(ModelOf(index));
      tensors_.ZeroOthers(runs_[index].range, *values);
      EncodeRun(runs_[index], *values, copy);
    }
  }

  void Seal(const Changes& known, bool hurry, CodedVector& update) override {
    ForEachRun(hurry, [&](std::size_t index) {
      const Range range = runs_[index].range;
      const TileScratch work(range.count);
      tensors_.ReadMinus(range, ModelOf(index), *work);
      AddChanges(known, index, *work);
      if (!known.models.empty()) tensors_.ZeroOthers(range, *work);
      EncodeRun(runs_[index], *work, update);
    });
  }

  void CaptureBuffers() override { tensors_.CopyBuffersIn(); }

  void Merge(const Changes& changes) override {
    tensors_.CopyBuffersIn();
    ForEachRun(/*hurry=*/true, [&](std::size_t index) {
      const Range range = runs_[index].range;
      if (const std::span<float> weights = tensors_.InPlace(range); !weights.empty()) {
        AddChanges(changes, index, weights);
        return;
      }
      const TileScratch change(range.count);
      AddChanges(changes, index, *change);
      tensors_.Add(range, *change);
    });
    tensors_.CopyBuffersOut();
  }

  void Reset() override {
    not_finite_at_ = kNowhere;
    ForEachRun(/*hurry=*/true,
               [&](std::size_t index) { tensors_.Write(runs_[index].range, ModelOf(index)); });
    tensors_.CopyBuffersOut();
  }

  [[nodiscard]] std::optional<std::uint64_t> not_finite_at() const override {
    const std::uint64_t at = not_finite_at_;
    return at == kNowhere ? std::nullopt : std::optional(at);
  }

 private:
  std::span<float> ModelOf(std::size_t index) {
    return std::span(model_).subspan(places_[index], runs_[index].range.count);
  }

  void ReadFirstModel() {
    std::uint64_t values = 0;
    for (const HeldRun& run : runs_)
      places_.push_back(std::exchange(values, values + run.range.count));
    model_.resize(values);
    for (std::size_t index = 0; index < runs_.size(); ++index) {
      tensors_.Read(runs_[index].range, ModelOf(index));
    }
  }

  // A long pass that the training thread waits for takes several threads.
  void ForEachRun(bool hurry, const std::function<void(std::size_t)>& work) const {
    ParallelFor(hurry ? std::min(1 + model_.size() / kValuesPerThread, kMaxThreads) : 1,
                runs_.size(), work);
  }

  void AddChanges(const Changes& changes, std::size_t index, std::span<float> sum) const {
    for (const auto& update : changes.updates) {
      ForEachPiece(runs_[index], sum, [&](std::size_t piece, std::span<float> part) {
        AddDecoded(update->run(piece), -1, part);
      });
    }
    for (const auto& model : changes.models) AddDecoded(model->run(index), 1, sum);
  }

  // Uses up `values`.
  void EncodeRun(const HeldRun& run, std::span<float> values, CodedVector& codes) {
    if (not_finite_at_ == kNowhere && !std::isfinite(SumOfSquares(values))) {
      const auto bad =
          std::ranges::find_if(values, [](float each) { return !std::isfinite(each); });
      not_finite_at_ = run.range.first + (bad - values.begin());
    }
    ForEachPiece(run, values,
                 [&](std::size_t piece, std::span<float> part) { codes.Set(piece, part); });
  }

  LocalTensors tensors_;
  std::vector<HeldRun> runs_;
  Floats model_;                       // P.
  std::vector<std::uint64_t> places_;  // Where each run begins in it.
  std::atomic<std::uint64_t> not_finite_at_ = kNowhere;
};

}  // namespace

std::unique_ptr<Arithmetic> MakeHostArithmetic(LocalTensors tensors) {
  return std::make_unique<HostArithmetic>(std::move(tensors));
}

}  // namespace headwater
