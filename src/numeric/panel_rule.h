// The regional half of the update rule: what a round's updates of one panel become.
// docs/internals/design.md explains it.
#pragma once

#include <span>

#include "base/panels.h"

namespace headwater {

// journal/whitening.md has the study behind these. Where sites agree, the step is plain + white -
// agreed times their update. Any more than 1 is a late push, and makes sites with momentum ring.
struct PanelRule {
  // How much of the mean update stays as it is, times the mean's squares over those of one site's
  // update. Few sites need that part to make a quick start, and many only lose by it.
  float plain = 0.6F;
  float white = 3.4F;   // The size of its whitened form, in units of one site's update,
  float agreed = 3.0F;  // less this many times the size of the mean.
  // A row's size at the sites is a mean over at least this share of them. If fewer moved it, the
  // others' zeros are left out, as data-parallel Adam would. See journal/rows-of-one-site.md.
  float movers = 0.5F;
};

// The sums over a round's updates d, each with its weight w, for the values of one panel.
struct RoundSums {
  [[nodiscard]] RoundSums Of(const Range& part) const {
    return {part.Of(values), part.Of(squares), part.Of(magnitudes), weight};
  }

  std::span<float> values;      // Of w d.
  std::span<float> squares;     // Of w d^2.
  std::span<float> magnitudes;  // Of w |d|.
  float weight = 0;             // Of w.
};

// Adds one update to the three vectors of `sums`.
void AddToSums(std::span<const float> update, float weight, const RoundSums& sums);

// Makes the round's step for one panel. It takes the sums part by part, so that only one vector of
// them need be as long as the panel. A thread may work on one at a time.
struct PanelStep {
  // The sums of the next values. Their `values` must be those of `step`.
  void Take(const RoundSums& sums);
  // Once all are taken. A value that no update moved gets no step.
  void Finish(const PanelRule& rule) const;

  Panel panel;
  std::span<float> step;

  std::size_t taken = 0;
};

// A PanelStep that takes all its sums at once.
void MakeStep(const PanelRule& rule, const Panel& panel, const RoundSums& sums);

}  // namespace headwater
