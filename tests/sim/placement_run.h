// The machines of one region, as they decide who holds which stripe.
#pragma once

#include "sim/world.h"

namespace headwater::sim {

// Takes the world's time and chance only. Throws a Violation if a rule is broken.
void RunPlacement(World& world);

}  // namespace headwater::sim
