// The entropy encoder's choices: a step that meets the target size, and a model for each block.
#pragma once

#include <span>

#include "numeric/dead_zone.h"

namespace headwater::entropy {

struct Choice {
  int model = kEmptyModel;
  float bits = 0;  // Estimated, with the change of model.
};

Choice ChooseModel(const QuantizedBlock& block, int previous);

// Comes within about 1% of `target_bits` for the frame. Where equal values make that impossible,
// it takes the finer step: the caller then leaves blocks out, but something is always sent.
DeadZone ChooseQuantizer(std::span<const float> values, float largest, double target_bits);

}  // namespace headwater::entropy
