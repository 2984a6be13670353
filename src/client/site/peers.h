// For wrappers. One that keeps its own copy of the weights can seal while its loop is elsewhere.
#pragma once

#include "headwater/site.h"

namespace headwater {

// Whether another rank has offered an update, as it does when it leaves, and this one has no part
// of it.
bool IsAwaited(const Site& site);
// Seals its steps, if so. The site stays. No Step may be under way.
void SealIfAwaited(Site& site);

// The wrapper sees the optimizer, so it finds loads and weight decay by itself.
void StopWatching(Site& site);
// Whether a sample shows that the loop has written to the weights since its last Step.
bool HasUnsteppedChange(const Site& site);

}  // namespace headwater
