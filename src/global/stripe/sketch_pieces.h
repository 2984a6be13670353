// The pieces of a shard that a sketch may take from its hub's own version, since its source has
// them too.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "global/stripe/global_model.h"
#include "proto/global.pb.h"

namespace headwater {

struct SketchOffer {
  std::uint64_t version = 0;
  std::vector<std::uint64_t> digests;  // Of each piece.

  friend bool operator==(const SketchOffer&, const SketchOffer&) = default;
};

// `values` are the shard's.
std::vector<std::uint64_t> DigestsOfPieces(const Layout& layout, std::uint32_t shard,
                                           std::span<const float> values);

// Copies the model's shard into `sketch`, and offers that. It offers nothing for buffers, or for a
// model with no version.
SketchOffer OfferOwn(const GlobalModel& model, std::uint32_t shard, std::span<float> sketch);

// Makes `sketch` what a frame that starts the shard is added to: zeros, but for the pieces that the
// frame keeps.
void KeepPieces(const Layout& layout, std::uint32_t shard, const proto::SketchFrame& frame,
                std::span<float> sketch);

}  // namespace headwater
