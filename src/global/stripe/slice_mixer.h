// An owner's arithmetic: m = sum(share q);  u = Q(m + E);  E += m - u.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/floats.h"
#include "global/stripe/global_model.h"

namespace headwater {

// E advances at once, so that the next version can be combined before this one is chosen. The
// pieces and the slice are kept until then, and decoded again to take the change back if the step
// loses.
class SliceMixer {
 public:
  struct Mixed {
    Blob slice;                 // Null if a piece was bad.
    std::size_t bad_piece = 0;  // Which.
  };

  Mixed Mix(const Digest& step, std::uint32_t shard, std::uint64_t values, Codec codec,
            const Shards& pieces, std::span<const float> shares, Seams seams = {});
  // For a shard of buffers: one snapshot of the deltas', as in SnapshotMix. It is exact, so it has
  // no E.
  static Mixed MixBuffers(std::vector<bool> picked, const Shards& pieces,
                          std::span<const float> shares);
  // Forgets the step's change to E, after undoing it unless the step was `chosen`.
  void Settle(const Digest& step, bool chosen);
  // A shard's E, encoded. Null if it is zero.
  [[nodiscard]] Blob Residual(std::uint32_t shard, Seams seams = {}) const;
  // The same for the shard's next owner, and gives it up. No step that changed it may be unsettled.
  Blob Release(std::uint32_t shard, Seams seams = {});
  // Adds `weight` times what the former owner released to E, unless it doesn't decode.
  void Inherit(std::uint32_t shard, std::uint64_t values, ByteView released, float weight = 1);

 private:
  // What one shard's E was changed by.
  struct Change {
    std::vector<TiledRun> pieces;
    std::vector<float> shares;
    Blob slice;
  };

  // E -= m, on one tile.
  static void TakeOutPieces(const Change& change, std::size_t tile, std::span<float> residual);

  std::map<std::uint32_t, Floats> residuals_;  // By shard.
  std::map<Digest, std::map<std::uint32_t, Change>> changes_;
};

}  // namespace headwater
