// Lets a rank and a stripe compare their regional models without sending them.
#pragma once

#include <span>

#include "base/bytes.h"
#include "base/share.h"
#include "headwater/types.h"

namespace headwater {

// `runs` and `body` are those of a valid, lossless proto::Chunk for a rank with this share. It
// leaves out other ranks' values in the rank's blocks. Denormals count as zero, since a site's
// threads may flush them, and so does a negative zero.
Digest DigestOfHeld(const Share& held, std::span<const Range> runs, ByteView body);

}  // namespace headwater
