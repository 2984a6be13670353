// The regional half of the update rule: what a round's updates of one panel become.
// docs/update-rule.md explains it.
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
  float white = 2.3F;   // The size of its whitened form, in units of one site's update,
  float agreed = 1.9F;  // less this many times the size of the mean.
};

// The sums over a round's updates d, each with its weight w, for the values of one panel.
struct RoundSums {
  std::span<float> values;   // Of w d.
  std::span<float> squares;  // Of w d^2.
  float weight = 0;          // Of w.
  float decay = 0;           // Of w times the share of each value that the update's decay took.
};

// Adds one update to the sums of some values.
void AddToSums(std::span<const float> update, float weight, std::span<float> values,
               std::span<float> squares);

// Leaves the round's step in sums.values. `weights` is the regional model.
// `gain` is what the global tier will multiply the step by in the end, so the step holds that much
// less decay. A value that no update moved gets no step.
void MakeStep(const PanelRule& rule, const Panel& panel, std::span<const float> weights, float gain,
              const RoundSums& sums);

}  // namespace headwater
