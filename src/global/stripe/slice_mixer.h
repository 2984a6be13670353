// An owner's arithmetic: m = sum(share q);  u = Q(m + E);  E += m - u.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "base/floats.h"
#include "global/stripe/global_model.h"
#include "numeric/feedback.h"

namespace headwater {

// E is a shard's rest: the noise of its last slice, negated, which the next slice cancels. It holds
// no work, so it may be dropped at any time.
class SliceMixer {
 public:
  struct Mixed {
    Blob slice;                 // Null if a piece was bad.
    std::size_t bad_piece = 0;  // Which.
  };

  // No step follows a `closing` one, so it takes all the last noise back.
  Mixed Mix(std::uint32_t shard, std::uint64_t values, Codec codec, const Shards& pieces,
            std::span<const float> shares, Seams seams = {}, bool closing = false);
  // For a shard of buffers: one snapshot of the deltas', as in SnapshotMix. It is exact, so it has
  // no E.
  static Mixed MixBuffers(std::vector<bool> picked, const Shards& pieces,
                          std::span<const float> shares);
  // Drops the E of every other shard.
  void KeepRestsOf(std::span<const std::uint32_t> shards);

 private:
  struct Rest {
    Floats values;
    std::vector<Feedback> feedback;  // For each tile.
  };

  std::map<std::uint32_t, Rest> rests_;  // By shard.
};

}  // namespace headwater
