// The places that some work has trained, as it adds up from batches to an update and to a delta.
#pragma once

#include <cstdint>
#include <map>

#include "data/ranges.h"
#include "proto/data.pb.h"

namespace headwater::data {

// By the set's key. A place that was trained twice is there twice.
using Trained = std::map<std::uint64_t, Spans>;

void Add(const Trained& more, Trained& trained);
void Add(const proto::Trained& more, Trained& trained);
[[nodiscard]] google::protobuf::RepeatedPtrField<proto::Trained> Encode(const Trained& trained);

}  // namespace headwater::data
