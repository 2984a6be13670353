#include "global/stripe/slice_mixer.h"

#include <algorithm>
#include <atomic>

#include "base/parallel.h"
#include "numeric/buffer_writes.h"
#include "numeric/kernels.h"
#include "numeric/residual.h"

namespace headwater {

SliceMixer::Mixed SliceMixer::Mix(const Digest& step, std::uint32_t shard, std::uint64_t values,
                                  Codec codec, const Shards& pieces, std::span<const float> shares,
                                  Seams seams) {
  Floats& residual = residuals_[shard];
  residual.resize(values);
  Change change{.shares = {shares.begin(), shares.end()}};
  for (const Blob& piece : pieces) change.pieces.emplace_back(piece, values);

  const std::vector<Range> tiles = CutIntoTiles(values);
  std::vector<Bytes> coded(tiles.size());
  std::atomic<std::size_t> bad_piece = pieces.size();
  ParallelFor(ThreadsForPass(values * pieces.size()), tiles.size(), [&](std::size_t tile) {
    const TileScratch sum(tiles[tile].Of(residual));
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      if (change.pieces[index].AddIfValid(tile, shares[index], *sum)) continue;
      bad_piece = index;
      return;
    }
    coded[tile] = EncodeTensors(codec, *sum, {seams.at, seams.first + tiles[tile].first});
    std::ranges::copy(*sum, tiles[tile].Of(residual).begin());
  });

  if (bad_piece < pieces.size()) {
    for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
      if (coded[tile].empty()) continue;
      AddDecoded(coded[tile], 1, tiles[tile].Of(residual));
      TakeOutPieces(change, tile, tiles[tile].Of(residual));
    }
    return {.bad_piece = bad_piece};
  }
  change.slice = MakeBlob(JoinTiles(coded));
  return {.slice = (changes_[step][shard] = std::move(change)).slice};
}

SliceMixer::Mixed SliceMixer::MixBuffers(std::vector<bool> picked, const Shards& pieces,
                                         std::span<const float> shares) {
  Floats values(picked.size());
  Floats weights(picked.size());
  const SnapshotMix mix{values, weights, std::move(picked)};
  for (std::size_t index = 0; index < pieces.size(); ++index) {
    Floats writes(values.size());
    if (!AddIfValid(*pieces[index], 1, writes)) return {.bad_piece = index};
    mix.Add(writes, shares[index]);
  }
  Floats slice(values.size());
  mix.MoveTo(slice);
  return {.slice = MakeBlob(Encode(kLossless, slice))};
}

void SliceMixer::Settle(const Digest& step, bool chosen) {
  const auto changes = changes_.extract(step);
  if (chosen || !changes) return;
  for (const auto& entry : changes.mapped()) {
    if (!residuals_.contains(entry.first)) continue;
    Floats& residual = residuals_[entry.first];
    const TiledRun slice(entry.second.slice, residual.size());
    const std::vector<Range> tiles = CutIntoTiles(residual.size());
    ParallelFor(ThreadsForPass(residual.size()), tiles.size(), [&](std::size_t tile) {
      slice.AddDecoded(tile, 1, tiles[tile].Of(residual));
      TakeOutPieces(entry.second, tile, tiles[tile].Of(residual));
    });
  }
}

// The pieces are summed first, as they were for the slice, so that a lossless one cancels exactly.
void SliceMixer::TakeOutPieces(const Change& change, std::size_t tile, std::span<float> residual) {
  const TileScratch sum(residual.size());
  for (std::size_t index = 0; index < change.pieces.size(); ++index) {
    change.pieces[index].AddDecoded(tile, change.shares[index], *sum);
  }
  AddScaled(*sum, -1, residual);
}

Blob SliceMixer::Residual(std::uint32_t shard, Seams seams) const {
  const auto found = residuals_.find(shard);
  if (found == residuals_.end() || SumOfSquares(found->second) == 0) return nullptr;
  const std::span<const float> residual = found->second;
  const std::vector<Range> tiles = CutIntoTiles(residual.size());
  std::vector<Bytes> coded(tiles.size());
  ParallelFor(ThreadsForPass(residual.size()), tiles.size(), [&](std::size_t tile) {
    coded[tile] =
        EncodeResidual(tiles[tile].Of(residual), {seams.at, seams.first + tiles[tile].first});
  });
  return MakeBlob(JoinTiles(coded));
}

Blob SliceMixer::Release(std::uint32_t shard, Seams seams) {
  Blob residual = Residual(shard, seams);
  residuals_.erase(shard);
  return residual;
}

void SliceMixer::Inherit(std::uint32_t shard, std::uint64_t values, ByteView released,
                         float weight) {
  if (!Inspect(released, values).ok()) return;
  Floats& residual = residuals_[shard];
  residual.resize(values);
  AddDecoded(released, weight, residual);
}

}  // namespace headwater
