// Finds loads in a loop whose weights are seen only once a step, so that a load and the step after
// it come as one change. Edits is for loops that show more.
//
// A load is a jump: far larger than the steps before it, and of most of what they change. One that
// lands near earlier weights is a load at once. A site's first step, and one that lands far from
// all weights so far, is in doubt for a while: it is a load if the next steps are far smaller. So a
// rate that rises costs no work.
//
// Training can jump in just these ways, so the guess is never made twice: a jump that was undone
// counts among the loop's steps from then on, and the next of its size is work.
#pragma once

#include <algorithm>
#include <deque>
#include <string>
#include <vector>

#include "client/site/sample.h"
#include "headwater/site.h"

namespace headwater {

class Jumps {
 public:
  Jumps() = default;
  // The tensors' memory must outlive it.
  Jumps(const std::vector<Tensor>& tensors, bool run_is_new);

  // Not empty: a warning of a load, which must be undone with all work that hasn't been sent. After
  // a failure every call fails, and nothing more may be sent.
  Result<std::string> AfterStep();
  // Nothing may be sent meanwhile.
  [[nodiscard]] bool in_doubt() const { return doubted_ > 0 || must_recur_ > 0; }
  // The library has overwritten the weights.
  void AfterReset() { latest_ = Take(); }
  // It has added other sites' work. A loop that has converged takes that back with its next steps.
  void AfterMerge();
  // Fails if the weights were loaded after the last step.
  [[nodiscard]] Status CheckAtEnd() const;

 private:
  [[nodiscard]] Sample Take() const;
  // Of the change since the latest sample. Zero unless it is finite, and of most that steps move.
  [[nodiscard]] double SizeOf(const Sample& now) const;
  [[nodiscard]] bool HasReturned(const Sample& now) const;
  [[nodiscard]] std::string NameOfChange(const Sample& now) const;
  [[nodiscard]] double usual() const { return std::max(largest_, merged_); }
  std::string OnLoad(double size);
  void Learn(const Sample& now);

  std::vector<Tensor> parameters_;
  Sample latest_;
  std::vector<bool> moving_;    // The places that steps have changed.
  std::deque<Sample> history_;  // Oldest first, and sparser the older.
  std::string jumped_;          // A parameter that the last jump changed.
  Status failure_;
  double largest_ = 0;  // Of the steps. It fades slowly.
  double merged_ = 0;   // The largest of the recent merges.
  // A new run's first step, which was undone. Training makes it again, and a load doesn't.
  double must_recur_ = 0;
  double doubted_ = 0;  // The size of the step that is in doubt.
  std::uint64_t doubted_step_ = 0;
  bool run_is_new_ = false;
  std::uint64_t steps_ = 0;
};

}  // namespace headwater
