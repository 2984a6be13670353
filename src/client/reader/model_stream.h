// Reads a version whose parameters need not fit in memory.
#pragma once

#include <functional>
#include <span>

#include "headwater/reader.h"

namespace headwater {

// Whether the tensor's values pass through a ValueSink. Those of any other stay in the Model.
inline bool IsStreamed(const TensorSpec& tensor) {
  return !tensor.buffer && tensor.dtype <= DType::kFloat16;
}

using ValueSink = HeldVersion::Sink;
// Fetches all of the version. What the sink got is right only if this succeeds, and only then does
// the Model have its other values and, for certain, its digest.
using ModelStream = std::function<Status(const ValueSink& sink)>;

// Calls `use` with the version `number`, or else with the newest. If the hub lets go of the newest
// too soon, it calls `use` again with a later one. `reader` must come from Reader::Open.
Result<Model> StreamModel(Reader& reader, std::optional<std::uint64_t> number,
                          const std::function<Status(const Model&, const ModelStream&)>& use);

}  // namespace headwater
