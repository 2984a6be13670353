// Codes the places that a delta has done, in a few bits for each site.
//
// A site trains its range from the front, so a region's lease is one span for each site, and a
// delta shortens each span by some batches. `fronts` has those numbers, in `width` bits each.
#pragma once

#include "data/ranges.h"
#include "proto/data.pb.h"

namespace headwater::data {

using Counts = std::vector<std::uint64_t>;

void PutFronts(const Counts& counts, std::uint64_t unit, proto::DataDone& done);
// Takes them out of a message of CodeDone. They count places, and the last isn't zero.
[[nodiscard]] Counts TakeFronts(proto::DataDone& done);

// `lease` is the region's before the delta, and has all of `done`.
[[nodiscard]] proto::DataDone CodeDone(const Ranges& lease, const Ranges& done);
// It gives only places of `lease`, whatever the message says.
[[nodiscard]] Ranges ReadDone(const Ranges& lease, const proto::DataDone& done);

}  // namespace headwater::data
