// Bounds what one member can do to the model, by the size of its peers' work and of its own before.
#pragma once

#include <cstdint>
#include <span>

namespace headwater {

// The size of some steps, in a form that compares with other numbers of steps. Steps that agree add
// up with their number, and steps of noise with its root.
struct StepSize {
  double if_agreeing = 0;
  double if_noise = 0;

  static StepSize Of(double size, double steps);
  // The larger of the two sizes that so many such steps could have.
  [[nodiscard]] double For(double steps) const;
};

// The lower median of those that aren't zero. So of two members the smaller sets the size, and a
// change that all make in one round limits nobody.
StepSize UsualSize(std::span<const StepSize> members);

// What the size of a model's weights is taken to be, at least. It may begin as zeros.
inline constexpr double kLeastWeights = 0.02;

// One member's.
class SizeLimit {
 public:
  // Of two members that differ from the start, either may be wrong. Returns what to Judge this work
  // by: the `usual` size, times the lead that this member had when they met. That is unless their
  // steps are so large beside the `weights` that the smaller is the more likely to be right.
  StepSize BesideOnePeer(double size, double steps, const StepSize& usual, const SizeLimit& peer,
                         double weights);
  // Call before Judge if the member has peers. A member that began alone, or passed once by luck,
  // has a past that proves nothing. Its past is proven once it has worked at its peers' size.
  void CompareWithPeers(double size, double steps, const StepSize& usual);
  // What to multiply this work by: 1, unless it is far larger than both its peers' and its own
  // recent work. Then it is cut to the larger of those. `usual` counts this work too.
  double Judge(double size, double steps, const StepSize& usual);
  // Takes earlier work, which another process judged and multiplied by `limit`, as its past.
  void Recall(double size, double steps, double limit);
  // Whether the last work was cut.
  [[nodiscard]] bool was_limited() const { return limited_steps_ > 0; }

 private:
  StepSize past_;
  double lead_ = 1;
  std::uint64_t passed_ = 0;
  std::uint64_t like_peers_ = 0;  // Pieces in a row, until the past is proven.
  double peers_peak_ = 0;
  bool doubted_ = false;
  double limited_steps_ = 0;  // Of the last work, if it was cut.
};

}  // namespace headwater
