// The site's side of the update rule: every pass over the weights.
//
// With x the loop's weights and P the last regional model,
//   x = P - (changes that aren't merged yet) + (unsettled updates) + (work not sent yet).
// Only P is stored as fp32. The other terms stay in the codes that they travel in.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <vector>

#include "base/floats.h"
#include "client/coded_vector.h"
#include "client/local_tensors.h"

namespace headwater {

// The stripes that a rank exchanges values with. Stripe 0 is always the first.
struct StripeParts {
  std::vector<StripeId> stripes;
  std::vector<Range> values;  // All of each stripe's.
};

// Two threads use it. The training thread never calls it while a Seal is under way.
class Weights {
 public:
  // P starts as the loop's own weights.
  Weights(Layout layout, LocalTensors tensors);

  // Cuts the runs where the hub's stripes end. Call it before the background thread makes any use
  // of this. Fails if it was called with another number before.
  Status Divide(std::uint32_t stripes);
  [[nodiscard]] const StripeParts& parts() const { return parts_; }

  // From any thread.
  std::shared_ptr<CodedVector> RoomForModel(Codec codec) { return models_.Get(codec); }
  [[nodiscard]] bool can_merge() const { return can_merge_; }
  // Words to add to a refusal, if what was sent since the last Reset wasn't finite.
  [[nodiscard]] std::string NameWhatWasNotFinite() const;

  // For the background thread. A model settles the updates up to `settled`.
  void TakeDifference(std::shared_ptr<CodedVector> difference, std::uint64_t settled);
  void TakeWhole(std::shared_ptr<CodedVector> model, std::uint64_t settled);
  // Encodes the work not sent yet. `hurry` spends more threads on it.
  std::shared_ptr<const CodedVector> Seal(std::uint64_t update, Codec codec, bool hurry);
  // P, lossless.
  std::shared_ptr<const CodedVector> CopyOfModel();

  // For the training thread. Merge reads only x and codes, and never waits for the other thread.
  void Merge();
  // x = P, which drops all work that P doesn't hold.
  void Reset();
  // Comes before a Seal.
  void CaptureBuffers() { tensors_.CopyBuffersIn(); }
  // P, for a site that holds the whole vector, before the background thread starts.
  [[nodiscard]] std::span<const float> model() const { return model_; }

 private:
  // A run that the hub sends. Updates cover only the blocks of it that are held here.
  struct Run {
    Range range;
    Range in_model;
    std::size_t first_piece = 0;
    std::size_t end_piece = 0;
  };
  // What x lacks: the sum of `models`, less the sum of `updates`.
  struct Changes {
    std::vector<std::shared_ptr<CodedVector>> models;
    std::vector<std::shared_ptr<const CodedVector>> updates;
  };
  struct Unsettled {
    std::uint64_t update;
    std::shared_ptr<const CodedVector> codes;
  };

  // Each of `whole` lies in one of the present runs, and takes over that much of its place in P.
  void SetRuns(std::vector<Range> pieces, std::vector<Range> whole);
  // A pass that the training thread waits for, on several threads if it is long.
  void HurryThroughRuns(const std::function<void(std::size_t)>& work) const;
  [[nodiscard]] Range PieceInRun(std::size_t piece, const Run& run) const;
  void AddChanges(const Changes& changes, std::size_t index, std::span<float> sum) const;
  void Queue(std::shared_ptr<CodedVector> change, std::uint64_t settled);
  Changes TakeUnmerged();
  void Compact(Changes& changes);
  void NoteWhatIsNotFinite(Range run, std::span<const float> values);

  Layout layout_;
  LocalTensors tensors_;
  std::uint32_t stripes_ = 0;  // Zero until Divide.
  StripeParts parts_;
  CodedVectorPool updates_;
  CodedVectorPool models_;
  std::vector<Run> runs_;

  std::mutex model_mutex_;  // Held through each pass over P. Comes before unmerged_mutex_.
  Floats model_;
  std::deque<Unsettled> unsettled_;

  std::mutex unmerged_mutex_;  // Never held through a pass.
  Changes unmerged_;
  std::atomic<bool> can_merge_ = false;

  static constexpr std::uint64_t kNowhere = Layout::kMaxValues;
  std::atomic<std::uint64_t> not_finite_at_ = kNowhere;
};

}  // namespace headwater
