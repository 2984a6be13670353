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

// One member's.
class SizeLimit {
 public:
  // What to multiply this work by: 1, unless it is far larger than both its peers' and its own
  // recent work. Then it is cut to the larger of those. `usual` counts this work too.
  double Judge(double size, double steps, const StepSize& usual);
  // Whether the last work was cut.
  [[nodiscard]] bool was_limited() const { return limited_steps_ > 0; }

 private:
  StepSize past_;
  std::uint64_t passed_ = 0;
  double limited_steps_ = 0;  // Of the last work, if it was cut.
};

}  // namespace headwater
