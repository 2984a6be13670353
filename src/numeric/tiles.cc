#include "numeric/tiles.h"

#include <algorithm>
#include <deque>
#include <limits>

#include "base/check.h"
#include "base/floats.h"
#include "base/parallel.h"
#include "base/runs.h"
#include "numeric/codec.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

// A thread's scratch is used like a stack.
struct ScratchStack {
  std::span<float> Push(std::size_t count) {
    HW_CHECK(count <= kTileValues);
    if (used == tiles.size()) tiles.emplace_back();
    Floats& tile = tiles[used++];
    if (tile.size() < count) tile.resize(count);
    return std::span(tile).first(count);
  }

  std::deque<Floats> tiles;
  std::size_t used = 0;
};

ScratchStack& OwnScratch() {
  thread_local ScratchStack stack;
  return stack;
}

}  // namespace

std::vector<Tile> TilesOf(const Layout& layout, std::uint32_t shard) {
  const Range whole = layout.shard(shard);
  std::vector<Tile> tiles;
  for (const Range& tile : CutIntoTiles(whole.count)) {
    tiles.push_back(
        {shard, static_cast<std::uint32_t>(tiles.size()), {whole.first + tile.first, tile.count}});
  }
  return tiles;
}

std::vector<Tile> TilesOf(const Layout& layout) {
  std::vector<Tile> tiles;
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    std::ranges::copy(TilesOf(layout, shard), std::back_inserter(tiles));
  }
  return tiles;
}

bool PassesCutAValue(const Layout& layout) {
  const Range buffers{layout.parameter_values(), layout.values() - layout.parameter_values()};
  const auto cuts = [&](const Range& part) { return layout.CutsAValueAt(part.end()); };
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    if (layout.holds_buffers(shard) &&
        std::ranges::any_of(TilesOf(layout, shard), cuts, &Tile::values)) {
      return true;
    }
  }
  return buffers.count > 0 && std::ranges::any_of(RunsOf(layout, buffers), cuts);
}

void ForEachTile(std::span<const Tile> tiles, const std::function<void(const Tile&)>& work) {
  if (tiles.empty()) return;
  ParallelFor(ThreadsForPass(tiles.size() * tiles.front().values.count), tiles.size(),
              [&](std::size_t index) { work(tiles[index]); });
}

TileScratch::TileScratch(std::size_t count) : values_(OwnScratch().Push(count)) {
  std::ranges::fill(values_, 0.0F);
}

TileScratch::TileScratch(std::size_t count, Unset /*unset*/) : values_(OwnScratch().Push(count)) {}

TileScratch::TileScratch(std::span<const float> copied)
    : values_(OwnScratch().Push(copied.size())) {
  Copy(copied, values_);
}

TileScratch::~TileScratch() { --OwnScratch().used; }

TiledRun::TiledRun(Blob encoded, std::size_t count)
    : encoded_(std::move(encoded)), bodies_(SplitIntoTiles(*encoded_, count)) {}

void TiledRun::AddDecoded(std::size_t tile, float weight, std::span<float> sum) const {
  if (bodies_.empty()) {
    std::ranges::fill(sum, std::numeric_limits<float>::quiet_NaN());
  } else {
    headwater::AddDecoded({encoded_->front(), bodies_[tile]}, weight, sum);
  }
}

bool TiledRun::AddIfValid(std::size_t tile, float weight, std::span<float> sum) const {
  return !bodies_.empty() && headwater::AddIfValid({encoded_->front(), bodies_[tile]}, weight, sum);
}

}  // namespace headwater
