// The faults that the runner can order a site to have.
#pragma once

#include <span>
#include <string>

#include "headwater/result.h"

namespace headwater::lab {

enum class Poison { kNone, kNan, kHuge };
// What is wrong with its gradients, or for the last, with its text.
enum class Break { kNone, kFlip, kRandom, kCorrupt, kGarbage };

struct Control {
  double slow = 1;
  Poison poison = Poison::kNone;
  Break broken = Break::kNone;
};

// A missing file orders nothing.
Result<Control> ReadControl(const std::string& file);

// Spoils a few of the last values, so that a hub has to look at all of an update to notice.
void Spoil(Poison poison, std::span<float> weights);

}  // namespace headwater::lab
