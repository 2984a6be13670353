// A hub works on a shard in tiles, which fit a core's cache and can be coded apart.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "base/layout.h"

namespace headwater {

struct Tile {
  std::uint32_t shard = 0;
  std::uint32_t index = 0;  // In its shard.
  Range values;             // Of the layout's vector.
};

// In order.
std::vector<Tile> TilesOf(const Layout& layout, std::uint32_t shard);
std::vector<Tile> TilesOf(const Layout& layout);

// Whether a tile or a run of the whole vector ends within a value, whose parts then change apart.
bool PassesCutAValue(const Layout& layout);

// Calls `work` for each tile, on as many cores as they are worth.
void ForEachTile(std::span<const Tile> tiles, const std::function<void(const Tile&)>& work);

// Room for one tile's values. Each thread keeps what it has used, so that it stays in its cache.
class TileScratch {
 public:
  enum Unset : std::uint8_t { kUnset };

  // The values start as zeros, as anything, or as a copy.
  explicit TileScratch(std::size_t count);
  TileScratch(std::size_t count, Unset /*unset*/);
  explicit TileScratch(std::span<const float> copied);
  TileScratch(const TileScratch&) = delete;
  TileScratch& operator=(const TileScratch&) = delete;
  ~TileScratch();

  [[nodiscard]] std::span<float> operator*() const { return values_; }

 private:
  std::span<float> values_;
};

// An encoded run whose tiles can be decoded in any order, on any threads.
class TiledRun {
 public:
  // The bytes may be anything. If they can't be a run of `count` values, no tile is valid.
  TiledRun(Blob encoded, std::size_t count);

  // As those of numeric/codec.h, for one tile.
  void AddDecoded(std::size_t tile, float weight, std::span<float> sum) const;
  [[nodiscard]] bool AddIfValid(std::size_t tile, float weight, std::span<float> sum) const;

 private:
  Blob encoded_;
  std::vector<ByteView> bodies_;  // Empty if the run is malformed.
};

}  // namespace headwater
