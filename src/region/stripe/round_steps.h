// Turns the updates of a round into its step, for one stripe's parameters.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/floats.h"
#include "numeric/panel_rule.h"
#include "region/stripe/run_finder.h"
#include "region/update.h"

namespace headwater::regional {

// `values` is that `stripe` of the whole vector.
void Decode(const WeightedUpdate& update, const Range& stripe, std::span<float> values);

// It works band by band, so that a panel is summed and whitened while it is in the cache. Ranges
// have the offsets of the whole vector.
class RoundSteps {
 public:
  // Finishes one band of the step, given that band of R.
  using Step = std::function<std::span<const float>(std::span<const float> regional)>;
  using Taker = std::function<void(const Range& values, const Step& step)>;

  // With no `rule`, the step is the updates' weighted sum.
  RoundSteps(const Layout& layout, const Range& stripe, const std::optional<PanelRule>& rule);

  // Adds to sums that the next Make takes in, so that the updates' memory can be freed.
  void Gather(std::span<const WeightedUpdate> updates);

  // Hands each band of the step to `take`, on several threads. The weights of what was gathered are
  // multiplied by `gathered_weight`. The step also takes the share `decay` off each tensor
  // of R and of the updates, as far as there are shares.
  void Make(std::span<const WeightedUpdate> updates, float gathered_weight,
            std::span<const float> decay, const Taker& take);

 private:
  // Consecutive panels, with any padding around them.
  struct Band {
    Range values;
    std::vector<Panel> panels;
  };
  // Over the updates that the rule reshapes, and over the others. Sums that no update needs are
  // empty.
  struct Sums {
    RoundSums reshaped;
    std::span<float> plain;
  };
  struct Vectors {
    [[nodiscard]] Sums Of(const Range& part);

    Floats values;
    Floats squares;
    Floats magnitudes;
    Floats plain;
  };
  struct Totals {
    float weight = 0;
    bool any_plain = false;
  };
  struct Round {
    std::span<const WeightedUpdate> updates;
    float gathered_weight;
    const Totals& totals;
  };

  std::span<float> MakeBand(const Band& band, const Round& round);
  [[nodiscard]] bool IsPlain(const WeightedUpdate& update) const { return !rule_ || update.plain; }
  void Count(std::span<const WeightedUpdate> updates, Totals& totals) const;
  // `piece` is whole blocks of one run, and comes after those that `runs` has given.
  void Sum(RunFinder& runs, const Range& piece, const Sums& sums) const;

  Range stripe_;
  std::optional<PanelRule> rule_;
  std::vector<Band> bands_;
  // Only a region with more sites than credit gathers.
  Vectors gathered_;
  std::optional<Totals> gathered_totals_;
};

}  // namespace headwater::regional
