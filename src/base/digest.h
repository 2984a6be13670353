// Digests: XXH3 with 128 bits.
#pragma once

#include <span>

#include "base/bytes.h"
#include "headwater/types.h"

namespace headwater {

Digest DigestOf(ByteView bytes);

// The digest of a payload or a model: that of its shards' digests, in order.
Digest DigestOfParts(std::span<const Digest> parts);

// From the system's entropy. State machines take such numbers as arguments instead.
std::uint64_t RandomNonce();

}  // namespace headwater
