#include "global/stripe/global_model.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <cstring>
#include <utility>

#include "base/check.h"
#include "base/digest.h"
#include "base/parallel.h"
#include "base/try.h"
#include "numeric/buffer_writes.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

Error WrongSize() { return {ErrorCode::kCorrupt, "its size doesn't match the model"}; }

BothDigests DigestsOf(std::span<const float> weights, std::span<const float> momentum) {
  return {DigestOf(std::as_bytes(weights)), DigestOf(std::as_bytes(momentum))};
}

Digest DigestOfPayload(const Layout& layout, const Shards& payload) {
  std::vector<Digest> parts(payload.size());
  ParallelFor(ThreadsForPass(layout.values()), payload.size(),
              [&](std::size_t shard) { parts[shard] = DigestOf(*payload[shard]); });
  return DigestOfParts(parts);
}

}  // namespace

BothDigests DigestsOfHalves(ByteView both) {
  return {DigestOf(both.first(both.size() / 2)), DigestOf(both.subspan(both.size() / 2))};
}

Status CheckShardSize(ByteView bytes, std::uint64_t values, std::uint64_t version) {
  if (bytes.size() == ShardBytes(values, Vectors::kBoth)) return {};
  if (version == 0 && bytes.size() == ShardBytes(values, Vectors::kWeights)) return {};
  return WrongSize();
}

Shards FirstPayload(const Layout& layout, std::span<const float> weights) {
  Shards payload;
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    payload.push_back(MakeBlob(CopyBytes(std::as_bytes(layout.shard(shard).Of(weights)))));
  }
  return payload;
}

std::vector<TiledRun> Tiled(const Layout& layout, const Shards& shards) {
  HW_CHECK(shards.size() == layout.shards());
  std::vector<TiledRun> runs;
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    runs.emplace_back(shards[shard], layout.shard(shard).count);
  }
  return runs;
}

void ApplyStep(std::span<const float> step, const proto::OuterRule& rule, std::span<float> momentum,
               std::span<float> weights) {
  if (rule.arithmetic() == proto::OuterRule::FORMAT_3_FROM_REST) std::ranges::fill(momentum, 0.0F);
  if (rule.carry() != 0) AddScaled(momentum, rule.carry(), weights);
  OuterStep(step, rule.rate(), rule.momentum(), momentum, weights, rule.dither());
  // G has then taken all of the step, so a later version with momentum must not pay it out again.
  if (rule.momentum() == 0 && rule.arithmetic() != proto::OuterRule::FORMAT_2) {
    std::ranges::fill(momentum, 0.0F);
  }
}

void ApplySlice(const TiledRun& slice, std::size_t tile, const proto::OuterRule& rule, bool buffers,
                std::span<float> momentum, std::span<float> weights) {
  if (buffers && rule.arithmetic() == proto::OuterRule::FORMAT_2) {
    slice.AddDecoded(tile, 1, weights);
    return;
  }
  const TileScratch step(weights.size());
  slice.AddDecoded(tile, 1, *step);
  if (buffers) return ApplyWrites(*step, weights);
  ApplyStep(*step, rule, momentum, weights);
}

std::vector<Digest> GlobalModel::ShardDigests(const Floats& values) const {
  std::vector<Digest> digests(layout_->shards());
  ParallelFor(ThreadsForPass(layout_->values()), layout_->shards(), [&](std::uint32_t shard) {
    digests[shard] = DigestOf(std::as_bytes(layout_->shard(shard).Of(values)));
  });
  return digests;
}

bool GlobalModel::Become(std::uint64_t version) {
  shard_digests_.resize(layout_->shards());
  momentum_digests_.resize(layout_->shards());
  std::atomic<bool> intact = true;
  ParallelFor(ThreadsForPass(layout_->values()), layout_->shards(), [&](std::uint32_t shard) {
    Digester weights;
    Digester momentum;
    for (const auto& [_, index, values] : TilesOf(*layout_, shard)) {
      weights.Add(std::as_bytes(values.Of(weights_)));
      momentum.Add(std::as_bytes(values.Of(momentum_)));
      if (DigestsOf(values.Of(weights_), values.Of(momentum_)) != tile_digests_[shard][index])
        intact = false;
    }
    shard_digests_[shard] = weights.Finish();
    momentum_digests_[shard] = momentum.Finish();
  });
  if (intact) version_ = {version, DigestOfParts(shard_digests_)};
  return intact;
}

bool GlobalModel::Intact() const {
  return ShardDigests(weights_) == shard_digests_ && ShardDigests(momentum_) == momentum_digests_;
}

bool GlobalModel::Intact(std::uint32_t shard, ByteView copy) const {
  const std::size_t half = ShardBytes(layout_->shard(shard).count, Vectors::kWeights);
  return DigestOf(copy.first(half)) == shard_digests_[shard] &&
         (copy.size() == half || DigestOf(copy.subspan(half)) == momentum_digests_[shard]);
}

Status GlobalModel::Load(std::shared_ptr<const Layout> layout, std::uint64_t version,
                         const ShardSource& read, const std::optional<Digest>& sealed) {
  version_.reset();
  moved_.clear();
  had_momentum_ = true;
  layout_ = std::move(layout);
  weights_.resize(layout_->values());
  momentum_.resize(layout_->values());
  tile_digests_.resize(layout_->shards());
  std::vector<Digest> parts;
  for (std::uint32_t shard = 0; shard < layout_->shards(); ++shard) {
    const Result<Blob> blob = read(shard);
    HW_TRY(blob);
    const ByteView bytes = **blob;
    const Range range = layout_->shard(shard);
    HW_TRY(CheckShardSize(bytes, range.count, version));
    const ByteView second_half = bytes.subspan(ShardBytes(range.count, Vectors::kWeights));
    const std::vector<Tile> tiles = TilesOf(*layout_, shard);
    tile_digests_[shard].resize(tiles.size());
    ForEachTile(tiles, [&](const Tile& tile) {
      const Range part{(tile.values.first - range.first) * sizeof(float),
                       tile.values.count * sizeof(float)};
      const TileScratch zeros(second_half.empty() ? tile.values.count : 0);
      const ByteView momentum = second_half.empty() ? std::as_bytes(*zeros) : part.Of(second_half);
      std::memcpy(&weights_[tile.values.first], part.Of(bytes).data(), part.count);
      std::memcpy(&momentum_[tile.values.first], momentum.data(), part.count);
      tile_digests_[shard][tile.index] = {DigestOf(part.Of(bytes)), DigestOf(momentum)};
    });
    if (sealed) parts.push_back(DigestOf(bytes));
  }
  if ((!sealed || DigestOfParts(parts) == sealed) && Become(version)) return {};
  return Error{
      ErrorCode::kUnavailable,
      fmt::format("version {} changed in this machine's memory while it was loaded", version)};
}

Status GlobalModel::Load(std::shared_ptr<const Layout> layout, std::uint64_t version,
                         const Shards& payload, const std::optional<Digest>& sealed) {
  if (payload.size() != layout->shards()) return WrongSize();
  return Load(
      std::move(layout), version, [&](std::uint32_t shard) { return payload[shard]; }, sealed);
}

// The step is taken on a checked copy of each tile. Its digest then checks the step in place.
bool GlobalModel::Apply(const Shards& step, const proto::OuterRule& rule,
                        const std::optional<Digest>& sealed) {
  HW_CHECK(version_.has_value());
  const std::uint64_t next = version_->number + 1;
  version_.reset();
  const std::vector<TiledRun> slices = Tiled(*layout_, step);
  const std::vector<Tile> tiles = TilesOf(*layout_);
  moved_.clear();
  if (!std::exchange(had_momentum_, rule.momentum() != 0) && !had_momentum_) {
    for (const Tile& tile : tiles) moved_[tile.values.first] = 0;
    for (const std::uint64_t seam : layout_->seams()) moved_[seam] = 0;
  }
  std::atomic<bool> intact = true;
  ForEachTile(tiles, [&](const Tile& tile) {
    const auto apply = [&](std::span<float> weights, std::span<float> momentum) {
      ApplySlice(slices[tile.shard], tile.index, rule, layout_->holds_buffers(tile.shard), momentum,
                 weights);
    };
    BothDigests& digests = tile_digests_[tile.shard][tile.index];
    const TileScratch weights(tile.values.Of(std::as_const(weights_)));
    const TileScratch momentum(tile.values.Of(std::as_const(momentum_)));
    std::optional<TileScratch> before;
    if (!moved_.empty()) before.emplace(tile.values.Of(std::as_const(weights_)));
    apply(tile.values.Of(weights_), tile.values.Of(momentum_));
    if (before) NoteMove(tile.values, **before);
    if (DigestsOf(*weights, *momentum) != digests) intact = false;
    apply(*weights, *momentum);
    digests = DigestsOf(*weights, *momentum);
  });
  return intact && (!sealed || DigestOfPayload(*layout_, step) == sealed) && Become(next);
}

void GlobalModel::NoteMove(const Range& tile, std::span<float> before) {
  Subtract(before, tile.Of(weights_), before);
  for (auto at = moved_.find(tile.first); at != moved_.end() && at->first < tile.end(); ++at) {
    const auto next = std::next(at);
    const std::uint64_t end = next == moved_.end() ? tile.end() : std::min(next->first, tile.end());
    at->second = SumOfSquares(before.subspan(at->first - tile.first, end - at->first));
  }
}

double GlobalModel::MovedWithoutMomentum(const Range& range) const {
  double squares = 0;
  for (auto at = moved_.lower_bound(range.first); at != moved_.lower_bound(range.end()); ++at) {
    squares += at->second;
  }
  return std::sqrt(squares);
}

Blob GlobalModel::CopyShard(std::uint32_t shard, Vectors vectors) const {
  const Range range = layout_->shard(shard);
  const std::size_t half = ShardBytes(range.count, Vectors::kWeights);
  Bytes bytes(ShardBytes(range.count, vectors));
  std::memcpy(bytes.data(), &weights_[range.first], half);
  std::memcpy(bytes.data() + half, &momentum_[range.first], bytes.size() - half);
  return MakeBlob(std::move(bytes));
}

Shards GlobalModel::Checkpoint() const {
  Shards payload;
  for (std::uint32_t shard = 0; shard < layout_->shards(); ++shard) {
    payload.push_back(CopyShard(shard, Vectors::kBoth));
  }
  return payload;
}

}  // namespace headwater
