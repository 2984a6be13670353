#include "region/stripe/shared_vectors.h"

#include <algorithm>

#include "base/check.h"
#include "base/parallel.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"

namespace headwater::regional {

SharedVectors::SharedVectors(Layout part)
    : layout_(std::move(part)),
      tiles_(TilesOf(layout_)),
      states_(tiles_.size()),
      regional_(layout_.values()),
      progress_(layout_.values()) {}

SealedDelta SharedVectors::Seal(const SealOrder& order) {
  Follow(order);
  ParallelFor(ThreadsForPass(layout_.values()), tiles_.size(),
              [&](std::size_t index) { SealIfDue(index, order); });
  SealedDelta delta;
  std::vector<Bytes> pieces;
  std::vector<Bytes> changes;
  for (std::size_t index = 0; index < tiles_.size(); ++index) {
    State& state = states_[index];
    HW_CHECK(state.sealed_sequence == order.sequence && !state.piece.empty());
    pieces.push_back(std::exchange(state.piece, {}));
    if (!state.change.empty()) changes.push_back(std::exchange(state.change, {}));
    delta.squares += state.squares;
    delta.block_squares = std::max(delta.block_squares, state.squares);
    if (tiles_[index].values.end() == layout_.shard(tiles_[index].shard).end()) {
      delta.pieces.push_back(MakeBlob(JoinTiles(std::exchange(pieces, {}))));
      delta.changes.push_back(changes.empty() ? delta.pieces.back()
                                              : MakeBlob(JoinTiles(std::exchange(changes, {}))));
    }
  }
  return delta;
}

std::vector<Blob> SharedVectors::TakeRest(const SealOrder& order) {
  std::vector<std::vector<Bytes>> shards(layout_.shards());
  for (const Tile& tile : tiles_) shards[tile.shard].emplace_back();
  ForEachTile(tiles_, [&](const Tile& tile) {
    State& state = states_[TileAt(tile.values.first)];
    const std::scoped_lock lock(state.mutex);
    const TileScratch rest(tile.values.count);
    if (state.sealed_sequence == order.sequence) state.MoveRestTo(*rest, order.sequence);
    shards[tile.shard][tile.index] = EncodeTensors(WanCodec(layout_, tile.shard, order.codec),
                                                   *rest, {layout_.seams(), tile.values.first});
  });
  std::vector<Blob> pieces;
  pieces.reserve(shards.size());
  for (const std::vector<Bytes>& tiles : shards) pieces.push_back(MakeBlob(JoinTiles(tiles)));
  return pieces;
}

void SharedVectors::State::MoveRestTo(std::span<float> values, std::uint64_t last_sequence) {
  const Bytes run = std::exchange(rest, {});
  if (!run.empty() && worked_sequence + kRunsInRest > last_sequence + 1) AddDecoded(run, 1, values);
}

void SharedVectors::Settle(std::uint64_t sequence, double kept) {
  for (State& state : states_) {
    const std::shared_lock no_seal(state.mutex);  // A fold may go on.
    state.feedback.Settle(sequence, kept);
  }
}

void SharedVectors::Edit(std::span<const Tile> tiles, const RegionalStripe::Change& change) {
  ForEachTile(tiles, [&](const Tile& tile) {
    State& state = states_[TileAt(tile.values.first)];
    const std::scoped_lock lock(state.mutex);
    const std::span<float> progress = tile.values.Of(progress_);
    if (state.piece.empty()) return change(tile, progress, tile.values.Of(regional_));
    // The global tier doesn't know of this delta yet, so it sees its work as still in A.
    const TileScratch unsealed(progress);
    AddDecoded(state.change.empty() ? state.piece : state.change, 1, *unsealed);
    if (layout_.holds_buffers(tile.shard)) {
      const auto newer = [](float after, float sealed) { return after != 0 ? after : sealed; };
      std::ranges::transform(progress, *unsealed, (*unsealed).begin(), newer);
    }
    change(tile, *unsealed, tile.values.Of(regional_));
  });
}

void SharedVectors::Follow(const SealOrder& order) {
  const std::scoped_lock lock(order_mutex_);
  if (order.sequence > order_.sequence) order_ = order;
}

SharedVectors::Locks SharedVectors::Lock(const Range& values) {
  const SealOrder due = order();
  const std::size_t first = TileAt(values.first);
  const std::size_t last = TileAt(values.end() - 1);
  for (std::size_t index = first; index <= last; ++index) SealIfDue(index, due);
  Locks locks;
  for (std::size_t index = first; index <= last; ++index) locks.emplace_back(states_[index].mutex);
  return locks;
}

std::size_t SharedVectors::TileAt(std::uint64_t value) const {
  const auto before = [value](const Tile& tile) { return tile.values.end() <= value; };
  return static_cast<std::size_t>(std::ranges::partition_point(tiles_, before) - tiles_.begin());
}

SealOrder SharedVectors::order() {
  const std::scoped_lock lock(order_mutex_);
  return order_;
}

// q = Q(A + rest);  rest += A - q;  A = 0.
void SharedVectors::SealIfDue(std::size_t index, const SealOrder& order) {
  State& state = states_[index];
  if (state.sealed_sequence >= order.sequence) return;
  const std::scoped_lock lock(state.mutex);
  if (state.sealed_sequence >= order.sequence) return;
  HW_CHECK(state.piece.empty());
  const Tile& tile = tiles_[index];
  const std::span<float> values = tile.values.Of(progress_);
  if (layout_.holds_buffers(tile.shard)) {
    state.piece = Encode(kLossless, values);
  } else {
    SealParameters(order, values, {layout_.seams(), tile.values.first}, state);
    if (state.squares != 0) state.worked_sequence = order.sequence;
  }
  state.sealed_sequence = order.sequence;
}

void SharedVectors::SealParameters(const SealOrder& order, std::span<float> work, Seams seams,
                                   State& state) {
  state.squares = SumOfSquares(work);
  const TileScratch rest(work.size());
  state.MoveRestTo(*rest, state.sealed_sequence);
  state.piece = state.feedback.Encode(order.codec, work, *rest, seams, order.sequence);
  if (order.codec.bits != kLossless.bits) {
    state.rest = EncodeTensors({kAsideBits}, *rest, seams);
    state.change = EncodeTensors({kAsideBits}, work, seams);
  }
  std::ranges::fill(work, 0.0F);
}

}  // namespace headwater::regional
