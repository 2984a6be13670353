// Where the weights have been, for a loop that shows them only once a step.
//
// A load and the step after it are then one change, which training could have made too. So it takes
// two signs: a jump far beyond the recent steps, and that it lands where the weights were before. A
// site's first change has neither to go by, so it is measured against the next few.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <vector>

#include "client/site/sample.h"
#include "headwater/site.h"

namespace headwater {

class Trail {
 public:
  // Starts at the weights as they are. Only a run that has versions can have checkpoints.
  Trail(const std::vector<Tensor>& tensors, bool run_is_new);

  // Takes in what the loop has changed. True if the weights now hold a load, which must be undone.
  [[nodiscard]] bool Look();
  // A step that changed nothing ends any doubt, since no more changes may come.
  void EndStep();
  // The library has changed the weights.
  void AfterMerge();
  void AfterReset();

  // Whether the first change may yet prove to be a load, and so must not be sent.
  [[nodiscard]] bool in_doubt() const { return doubted_ > 0; }
  // Ends that doubt, as when the change has been sent.
  void Trust();
  // Whether the weights are as the last of the calls above found them.
  [[nodiscard]] bool is_current() const;
  // For each tensor, the weight decay that its values without gradient have shown since the last
  // call. Empty if there was none.
  [[nodiscard]] std::vector<float> TakeDecay();

 private:
  // Of a sample. Sketches lie about as far apart as their samples.
  using Sketch = std::array<double, 64>;

  [[nodiscard]] Sample Take() const;
  [[nodiscard]] bool IsReturn(const Sample& now, double size) const;
  void NoteDecay(const Sample& now);
  void Remember();
  static Sketch SketchOf(const Sample& sample);

  std::vector<Tensor> tensors_;
  std::vector<Range> places_;  // Of each, in a sample. A buffer has none.
  bool run_is_new_;
  Sample latest_;
  std::deque<Sketch> history_;  // Ever sparser towards its start.
  std::uint64_t changes_ = 0;
  std::uint64_t changes_before_step_ = 0;
  std::uint64_t next_load_from_ = 0;  // A jump that comes again before this change is training.
  double largest_step_ = 0;
  double largest_merge_ = 0;
  double doubted_ = 0;  // The size of the first change.
  std::vector<float> decay_;
};

}  // namespace headwater
