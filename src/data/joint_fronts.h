// Codes the fronts of all sets of a mixture together. docs/internals/formats.md has the bits.
//
// A site takes nearly the same share of each batch from a set. So each front is the site's steps
// times a rate, to within a sample or two, and the steps are those of the set before.
#pragma once

#include "proto/data.pb.h"

namespace headwater::data {

using Samples = google::protobuf::RepeatedPtrField<proto::DataDone>;

// Returns `samples` themselves unless the joint form is shorter.
[[nodiscard]] Samples JoinFronts(const Samples& samples);
// One message for each set. It takes any input.
[[nodiscard]] Samples SplitFronts(const Samples& samples);

}  // namespace headwater::data
