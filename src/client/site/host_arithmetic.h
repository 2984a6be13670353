// The passes over weights that are in this process's memory.
#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/floats.h"
#include "client/site/arithmetic.h"
#include "client/site/local_tensors.h"

namespace headwater {

// It stores all of P, as fp32. Its passes over x leave out the values that aren't here.
class HostArithmetic : public Arithmetic {
 public:
  explicit HostArithmetic(LocalTensors tensors);

  [[nodiscard]] std::optional<Digest> DigestOfModel(const Layout& layout) const override;
  void AddToModel(const std::shared_ptr<const CodedVector>& difference) override;
  void ReplaceModel(CodedVector& model) override;
  void CopyModel(const Range& runs, CodedVector& copy) override;
  void Seal(const Changes& known, bool hurry, CodedVector& update) override;
  void BeginSeal(Codec codec, std::span<const float> growth) override;
  void Merge(const Changes& changes, std::span<const float> growth) override;
  void Reset() override;
  [[nodiscard]] Sample TakeSample() const override;
  [[nodiscard]] std::optional<std::uint64_t> not_finite_at() const override;

 protected:
  [[nodiscard]] const LocalTensors& tensors() const { return tensors_; }
  [[nodiscard]] std::span<float> model() { return model_; }

  // A long pass that somebody waits for takes several threads.
  void ForEach(std::size_t runs, bool hurry, const std::function<void(std::size_t)>& work) const;
  // Uses up `values`.
  void EncodeRun(std::size_t index, std::span<float> values, CodedVector& codes);

 private:
  static constexpr std::uint64_t kNowhere = Layout::kMaxValues;

  void AddWaiting();

  LocalTensors tensors_;
  Floats model_;  // P, less `waiting_`.
  std::shared_ptr<const CodedVector> waiting_;
  std::vector<float> growth_;  // For the next Seal.
  bool loop_waits_ = true;     // For the last Seal.
  std::atomic<std::uint64_t> not_finite_at_ = kNowhere;
};

}  // namespace headwater
