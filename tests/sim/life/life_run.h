// Runs the life cycle of one hub's machines through faults.
#pragma once

#include "sim/world.h"

namespace headwater::sim {

// Throws Violation.
void RunLife(World& world);

}  // namespace headwater::sim
