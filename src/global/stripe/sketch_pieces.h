// The pieces of a shard that a sketch may take from its hub's own version, since they haven't
// moved.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "global/stripe/global_model.h"
#include "proto/global.pb.h"

namespace headwater {

using PieceDigests = std::vector<std::uint64_t>;

// It is empty for buffers, and for a model with no version.
PieceDigests DigestsOfPieces(const GlobalModel& model, std::uint32_t shard);

// Makes `sketch` what a frame that starts the shard is added to: the model's values in the pieces
// that the frame keeps, and zeros elsewhere. It fails unless those pieces have the `offered`
// digests.
[[nodiscard]] bool StartShard(const GlobalModel& model, std::uint32_t shard,
                              const PieceDigests& offered, const proto::SketchFrame& frame,
                              std::span<float> sketch);

}  // namespace headwater
