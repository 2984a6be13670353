// The update rule of every hub of a run, in virtual time, with the product's codec.
#pragma once

#include <deque>
#include <functional>
#include <span>
#include <vector>

#include "base/floats.h"
#include "base/layout.h"
#include "study/settings.h"

namespace headwater::lab {

class UpdateRule {
 public:
  // `shares` are the regions' parts of all tokens, and sum to 1.
  UpdateRule(const RuleSettings& settings, const Floats& weights, const std::vector<float>& shares,
             std::size_t threads);

  // Takes a round's mean step of `region`, for the values of `run`, and uses it up.
  void Fold(std::size_t region, Range run, std::span<float> step);
  // Seals and adopts whatever is due at `now`.
  void AdvanceTo(double now);

  // Calls `work` for every run of the model, on several threads.
  void ForEachRun(const std::function<void(Range)>& work) const;

  [[nodiscard]] const Floats& regional(std::size_t region) const {
    return regions_[region].weights;
  }
  [[nodiscard]] const Floats& global() const { return global_; }
  // When the newest version was acknowledged.
  [[nodiscard]] double acknowledged_at() const { return acknowledged_at_; }

 private:
  struct Region {
    float share = 0;
    Floats weights;
    Floats unsealed;
    Floats velocity;
  };
  // A fragment's step, on its way. The vectors are as long as the model.
  struct Pending {
    double due = 0;
    std::size_t fragment = 0;
    Floats step;
    std::vector<Floats> deltas;
  };

  void ForEachRunOf(std::size_t fragment, const std::function<void(Range)>& work) const;
  void Seal(Pending& pending, Range run);
  void Adopt(const Pending& pending, Range run);

  RuleSettings settings_;
  std::size_t threads_;
  std::vector<Range> runs_;
  std::vector<Region> regions_;
  Floats global_;
  Floats velocity_;
  Floats uncombined_;  // What the steps' codec has missed so far.
  std::deque<Pending> pending_;
  std::size_t seals_ = 0;
  double acknowledged_at_ = 0;
};

}  // namespace headwater::lab
