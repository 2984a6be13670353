// A site that works on a copy of the loop's tensors, which it takes at each Step. So it can hand in
// whole steps at any time, whatever the loop has done to its weights since.
#pragma once

#include <memory>

#include "headwater/site.h"

namespace headwater {

// Whether the tensors may only mirror a device's, and so be stale at a Step with an empty plan.
enum class Mirroring { kNever, kPossible };

Result<std::unique_ptr<Site>> JoinWithCopy(SiteOptions options, Mirroring mirroring);

}  // namespace headwater
