// One stripe of the global weights G and momentum M. Hubs that apply the same payloads get the same
// bits.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/floats.h"
#include "base/layout.h"
#include "numeric/codec.h"
#include "numeric/tiles.h"
#include "proto/manifest.pb.h"

namespace headwater {

// One blob for each shard.
using Shards = std::vector<Blob>;

// What a shard of a model holds, as raw fp32.
enum class Vectors {
  kWeights,  // G, as in version 0's payload.
  kBoth,     // G and then M, as in a checkpoint.
};

inline std::uint64_t ShardBytes(std::uint64_t values, Vectors vectors) {
  return (vectors == Vectors::kBoth ? 2 : 1) * values * sizeof(float);
}
// For a checkpoint or version 0's payload, which has M only if the run began from a backup.
Status CheckShardSize(ByteView bytes, std::uint64_t values, std::uint64_t version);

// Version 0's payload.
Shards FirstPayload(const Layout& layout, std::span<const float> weights);

// Each shard of a step or a delta, ready to be decoded tile by tile.
std::vector<TiledRun> Tiled(const Layout& layout, const Shards& shards);

// The outer step on some parameters. One with no momentum leaves M at zero.
void ApplyStep(std::span<const float> step, const proto::OuterRule& rule, std::span<float> momentum,
               std::span<float> weights);
// The same on one tile of a shard. Buffers take the slice's writes, with no momentum.
void ApplySlice(const TiledRun& slice, std::size_t tile, const proto::OuterRule& rule, bool buffers,
                std::span<float> momentum, std::span<float> weights);

// Of some values' G and M.
struct BothDigests {
  Digest weights;
  Digest momentum;

  friend bool operator==(const BothDigests&, const BothDigests&) = default;
};
// Of a checkpoint's shard.
BothDigests DigestsOfHalves(ByteView both);

// A bit may flip in memory at any moment. So values stay under one digest until another covers
// them, and each step is computed twice. A Load or Apply that finds a flip leaves no version.
class GlobalModel {
 public:
  using ShardSource = std::function<Result<Blob>(std::uint32_t shard)>;

  // Takes `version` from a checkpoint, or from version 0's payload, one shard at a time. If a shard
  // can't be had or its size is wrong, it fails and the model has no version. After a flip it fails
  // with kUnavailable. `sealed` is the digest that the payload has on the disk.
  Status Load(std::shared_ptr<const Layout> layout, std::uint64_t version, const ShardSource& read,
              const std::optional<Digest>& sealed = std::nullopt);
  Status Load(std::shared_ptr<const Layout> layout, std::uint64_t version, const Shards& payload,
              const std::optional<Digest>& sealed = std::nullopt);
  // Makes the next version, or returns false after a flip. `step` must be a manifest's payload.
  bool Apply(const Shards& step, const proto::OuterRule& rule,
             const std::optional<Digest>& sealed = std::nullopt);

  // Whether memory still holds what the last Load or Apply left there.
  [[nodiscard]] bool Intact() const;
  // The same for one shard's copy, which CopyShard has just made.
  [[nodiscard]] bool Intact(std::uint32_t shard, ByteView copy) const;

  [[nodiscard]] Blob CopyShard(std::uint32_t shard, Vectors vectors) const;
  [[nodiscard]] Shards Checkpoint() const;

  [[nodiscard]] const std::optional<Version>& version() const { return version_; }
  [[nodiscard]] const std::vector<Digest>& shard_digests() const { return shard_digests_; }
  [[nodiscard]] const std::vector<Digest>& momentum_digests() const { return momentum_digests_; }
  [[nodiscard]] const std::shared_ptr<const Layout>& layout() const { return layout_; }
  [[nodiscard]] const Floats& weights() const { return weights_; }
  [[nodiscard]] const Floats& momentum() const { return momentum_; }
  // How far the last step moved whole tensors or shards, if steps leave no momentum to tell by.
  // A single such step, as after an outage, says nothing of the pace, and gives 0.
  [[nodiscard]] double MovedWithoutMomentum(const Range& range) const;

 private:
  // Takes `version` if the values are those of `tile_digests_`.
  [[nodiscard]] bool Become(std::uint64_t version);
  void NoteMove(const Range& tile, std::span<float> before);
  [[nodiscard]] std::vector<Digest> ShardDigests(const Floats& values) const;

  std::shared_ptr<const Layout> layout_;
  std::optional<Version> version_;
  std::vector<Digest> shard_digests_;
  std::vector<Digest> momentum_digests_;
  std::vector<std::vector<BothDigests>> tile_digests_;  // By shard.
  Floats weights_;
  Floats momentum_;
  bool had_momentum_ = true;               // The last step.
  std::map<std::uint64_t, double> moved_;  // Squared, from each tile's or tensor's first value on.
};

}  // namespace headwater
