#include "global/stripe/slice_mixer.h"

#include <algorithm>
#include <atomic>

#include "base/parallel.h"
#include "numeric/buffer_writes.h"
#include "numeric/kernels.h"

namespace headwater {

SliceMixer::Mixed SliceMixer::Mix(std::uint32_t shard, std::uint64_t values, Codec codec,
                                  const Shards& pieces, std::span<const float> shares, Seams seams,
                                  bool closing) {
  Floats& rest = rests_[shard].values;
  rest.resize(values);
  std::vector<TiledRun> runs;
  for (const Blob& piece : pieces) runs.emplace_back(piece, values);

  const std::vector<Range> tiles = CutIntoTiles(values);
  std::vector<Feedback>& feedback = rests_[shard].feedback;
  feedback.resize(tiles.size());
  std::vector<Bytes> coded(tiles.size());
  std::atomic<std::size_t> bad_piece = pieces.size();
  ParallelFor(ThreadsForPass(values * pieces.size()), tiles.size(), [&](std::size_t tile) {
    const TileScratch sum(tiles[tile].count);
    for (std::size_t index = 0; index < pieces.size(); ++index) {
      if (runs[index].AddIfValid(tile, shares[index], *sum)) continue;
      bad_piece = index;
      return;
    }
    if (closing) {
      AddScaled(tiles[tile].Of(rest), 1, *sum);
      std::ranges::fill(tiles[tile].Of(rest), 0.0F);
    }
    coded[tile] = feedback[tile].Encode(codec, *sum, tiles[tile].Of(rest),
                                        {seams.at, seams.first + tiles[tile].first});
  });
  if (bad_piece == pieces.size()) return {.slice = MakeBlob(JoinTiles(coded))};
  rests_.erase(shard);
  return {.bad_piece = bad_piece};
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

void SliceMixer::KeepRestsOf(std::span<const std::uint32_t> shards) {
  std::erase_if(rests_,
                [&](const auto& rest) { return std::ranges::count(shards, rest.first) == 0; });
}

}  // namespace headwater
