// For a wrapper that keeps its own copy of the weights, and so can seal while its loop is
// elsewhere.
#pragma once

#include "headwater/site.h"

namespace headwater {

// Whether another rank has offered an update, as it does when it leaves, and this one has no part
// of it.
bool IsAwaited(const Site& site);
// Seals its steps, if so. The site stays. No Step may be under way.
void SealIfAwaited(Site& site);

}  // namespace headwater
