#include "stripe/global_model.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/digest.h"
#include "base/parallel.h"
#include "numeric/kernels.h"

namespace headwater {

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

void ApplySlice(const TiledRun& slice, std::size_t tile, const proto::OuterRule& rule, bool buffers,
                std::span<float> momentum, std::span<float> weights) {
  if (buffers) {
    slice.AddDecoded(tile, 1, weights);
    return;
  }
  const TileScratch step(weights.size());
  slice.AddDecoded(tile, 1, *step);
  OuterStep(*step, rule.rate(), rule.momentum(), momentum, weights);
}

void GlobalModel::Become(std::uint64_t version) {
  shard_digests_.resize(layout_->shards());
  ParallelFor(ThreadsForPass(layout_->values()), layout_->shards(), [&](std::uint32_t shard) {
    shard_digests_[shard] = DigestOf(std::as_bytes(layout_->shard(shard).Of(weights_)));
  });
  version_ = {version, DigestOfParts(shard_digests_)};
}

Status GlobalModel::Load(std::shared_ptr<const Layout> layout, std::uint64_t version,
                         const Shards& payload) {
  const std::size_t vectors = version == 0 ? 1 : 2;
  bool fits = payload.size() == layout->shards();
  for (std::uint32_t shard = 0; fits && shard < layout->shards(); ++shard) {
    fits = payload[shard]->size() == vectors * layout->shard(shard).count * sizeof(float);
  }
  if (!fits) return Error{ErrorCode::kCorrupt, "its size doesn't match the model"};

  layout_ = std::move(layout);
  weights_.resize(layout_->values());
  momentum_.assign(layout_->values(), 0);
  ParallelFor(ThreadsForPass(layout_->values()), layout_->shards(), [&](std::uint32_t shard) {
    const std::span<float> weights = layout_->shard(shard).Of(weights_);
    const std::span<float> momentum = layout_->shard(shard).Of(momentum_);
    const std::byte* bytes = payload[shard]->data();
    std::memcpy(weights.data(), bytes, weights.size_bytes());
    if (version > 0)
      std::memcpy(momentum.data(), bytes + weights.size_bytes(), momentum.size_bytes());
  });
  Become(version);
  return {};
}

void GlobalModel::Apply(const Shards& step, const proto::OuterRule& rule) {
  HW_CHECK(version_.has_value());
  const std::vector<TiledRun> slices = Tiled(*layout_, step);
  ForEachTile(TilesOf(*layout_), [&](const Tile& tile) {
    ApplySlice(slices[tile.shard], tile.index, rule, layout_->holds_buffers(tile.shard),
               tile.values.Of(momentum_), tile.values.Of(weights_));
  });
  Become(version_->number + 1);
}

Shards GlobalModel::Checkpoint() const {
  Shards payload;
  for (std::uint32_t shard = 0; shard < layout_->shards(); ++shard) {
    const ByteView weights = std::as_bytes(layout_->shard(shard).Of(weights_));
    const ByteView momentum = std::as_bytes(layout_->shard(shard).Of(momentum_));
    Bytes bytes(weights.size() + momentum.size());
    std::memcpy(bytes.data(), weights.data(), weights.size());
    std::memcpy(bytes.data() + weights.size(), momentum.data(), momentum.size());
    payload.push_back(MakeBlob(std::move(bytes)));
  }
  return payload;
}

}  // namespace headwater
