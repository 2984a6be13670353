// The site's side of the update rule: which codes each pass over the weights gets.
//
// With x the loop's weights and P the last regional model,
//   x = P - (changes that aren't merged yet) + (unsettled updates) + (work not sent yet)
//         - (weight decay since the last merge).
// Arithmetic holds x and P. The other terms stay in the codes that they travel in.
#pragma once

#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <vector>

#include "base/ids.h"
#include "client/site/arithmetic.h"
#include "client/site/coded_vector.h"
#include "client/site/decay.h"
#include "client/site/packing.h"

namespace headwater {

// The stripes that a rank exchanges values with. Stripe 0 is always the first.
struct StripeParts {
  std::vector<StripeId> stripes;
  std::vector<Range> values;  // All of each stripe's.
};

// Two threads use it. The training thread never calls it while a Seal is under way.
class Weights {
 public:
  Weights(Layout layout, Packing packing, std::unique_ptr<Arithmetic> arithmetic);

  // Cuts the runs where the hub's stripes end. Call it before any call that takes or gives
  // codes. Fails if it was called with another number before.
  Status Divide(std::uint32_t stripes);
  [[nodiscard]] const StripeParts& parts() const { return parts_; }
  [[nodiscard]] const Share& held() const { return packing_.held(); }

  // From any thread.
  std::shared_ptr<CodedVector> RoomForModel(Codec codec) { return models_.Get(codec); }
  // Whether a model waits, and the updates up to `settled` are in it or refused.
  [[nodiscard]] bool can_merge(std::uint64_t settled = 0) const {
    return settled_ >= settled && can_merge_;
  }
  // Words to add to a refusal, if what was sent since the last Reset wasn't finite.
  [[nodiscard]] std::string NameWhatWasNotFinite() const;

  // For the background thread. A model settles the updates up to `settled`.
  void TakeDifference(std::shared_ptr<CodedVector> difference, std::uint64_t settled);
  void TakeWhole(std::shared_ptr<CodedVector> model, std::uint64_t settled);
  // Encodes the work not sent yet. `hurry` spends more threads on it.
  std::shared_ptr<const CodedVector> Seal(std::uint64_t update, Codec codec, bool hurry);
  // P, lossless: all of it, or some runs.
  std::shared_ptr<const CodedVector> CopyOfModel();
  void CopyModel(const Range& runs, CodedVector& copy);

  // For the training thread. Merge reads only x and codes, and never waits for the other thread.
  void Merge();
  // x = P, which drops all work that P doesn't hold.
  void Reset();
  // Comes before a Seal.
  void BeginSeal(Codec codec) { arithmetic_->BeginSeal(codec, decay_.Growth()); }
  // As Decay::Report, in the order in which the site lists its tensors.
  std::vector<float> ReportDecay(std::span<const float> shares,
                                 Rounding rounding = Rounding::kNearest) {
    return decay_.Report(shares, rounding);
  }
  // Only before the background thread starts.
  [[nodiscard]] std::optional<Digest> DigestOfModel() const {
    return arithmetic_->DigestOfModel(layout_);
  }

 private:
  struct Unsettled {
    std::uint64_t update;
    std::shared_ptr<const CodedVector> codes;
  };

  void Queue(std::shared_ptr<CodedVector> change, std::uint64_t settled);
  Changes TakeUnmerged();
  void Compact(Changes& changes);

  Layout layout_;
  Packing packing_;
  std::uint32_t stripes_ = 0;  // Zero until Divide.
  StripeParts parts_;
  CodedVectorPool updates_;
  CodedVectorPool models_;
  std::unique_ptr<Arithmetic> arithmetic_;
  Decay decay_;  // Only for the training thread.

  std::mutex model_mutex_;  // Held through each pass over P. Comes before unmerged_mutex_.
  std::deque<Unsettled> unsettled_;

  std::mutex unmerged_mutex_;  // Never held through a pass.
  Changes unmerged_;           // What x lacks.
  std::atomic<bool> can_merge_ = false;
  std::atomic<std::uint64_t> settled_ = 0;
};

}  // namespace headwater
