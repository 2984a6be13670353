// Gives each member a say in the model that is its share of the tokens.
//
// A member's work is a sum of steps, so more steps already give it more say. What is left to weigh
// is one step, by the tokens in it. journal/say.md has the reasons for the rest.
#pragma once

#include <span>

namespace headwater {

// How a site or a region trains. All but `noise` are positive.
struct Stride {
  double step_tokens = 1;
  double step_s = 1;
  // An optimizer such as Adam divides the gradient by its size. As far as that size is noise, the
  // step of a larger batch already follows the true gradient further, by the root of the batch.
  double batch = 1;  // The tokens behind one such division.
  double noise = 0;  // The share of the divisor that is noise. Zero for SGD.
};

class Say {
 public:
  // `members` are all who work now, also those that deliver only in some rounds. Requires one.
  Say(std::span<const Stride> members, double noise);

  // A member's work is multiplied by Claim x Cap x scale. Only the claim is its own affair.
  [[nodiscard]] double Claim(const Stride& member) const;
  // Below 1 for a member so slow that its full weight would be unsafe.
  [[nodiscard]] double Cap(const Stride& member) const { return very_slow(member) ? cap_ : 1; }
  [[nodiscard]] double scale() const { return scale_; }
  // The members as one, whose `batch` is that of a typical member.
  [[nodiscard]] const Stride& together() const { return together_; }

 private:
  [[nodiscard]] bool very_slow(const Stride& member) const;

  double noise_;
  double fastest_step_s_;
  double cap_ = 1;
  double scale_ = 1;
  Stride together_;
};

}  // namespace headwater
