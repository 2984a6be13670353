// The stand-in's arithmetic, on tiles of 32 x 32 values stored row by row.
//
// 96 trainers share one machine's memory bus. With weights stored tile by tile, a step streams them
// in order, and a tile's gradient is made and spent without leaving the first-level cache.
#pragma once

#include <cstddef>
#include <cstdint>

namespace headwater::lab {

inline constexpr std::size_t kTileSide = 32;
inline constexpr std::size_t kTileValues = kTileSide * kTileSide;

// out += left * right. Meanwhile the tile at `upcoming` is fetched into the cache.
void AddProduct(const float* left, const float* right, float* out, const float* upcoming);
// out += transposed(left) * right.
void AddTransposedProduct(const float* left, const float* right, float* out, const float* upcoming);

struct AdamWStep {
  float rate = 0;  // With the moments' bias corrections in it.
  float keep = 1;  // What weight decay leaves of a weight.
  float first_decay = 0;
  float second_decay = 0;
  float epsilon = 0;
};

// One AdamW step on a tile. A word of `moments` holds both moments of a weight as bf16. The second
// changes by less than bf16 resolves, so it is rounded up or down at random, by `random_bits`.
void ApplyAdamW(const AdamWStep& step, std::uint32_t random_bits, const float* gradient,
                std::uint32_t* moments, float* weights);

}  // namespace headwater::lab
