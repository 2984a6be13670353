// The dithered codec's passes over a frame's values.
#pragma once

#include <bitset>
#include <span>

#include "numeric/dither_map.h"

namespace headwater::dither {

using Flags = std::bitset<kBlockValues>;

struct BlockSurvey {
  float mean = 0;       // Of the magnitudes.
  Flags live;           // The values that aren't zero.
  bool uneven = false;  // A stretch of it is far below the mean.
};

void Survey(std::span<const float> values, std::span<BlockSurvey> blocks);

// Puts the segments' values end to end, each over its scale, and then zeros.
void Pack(const Map& map, std::span<const float> values, std::span<float> numbers);

// sum += weight * (what the levels stand for, at a step of `coarseness` times each scale).
void AddLevels(const Map& map, std::span<const float> levels, float coarseness, float weight,
               std::span<float> sum);

// rest = work + share * rest.
void FeedBack(std::span<const float> work, float share, std::span<float> rest);

// rest += later. It becomes zero where a block has work and a value has none, since that value
// would otherwise take on the block's noise for ever.
void KeepRest(std::span<const float> work, std::span<const float> later, std::span<float> rest);

}  // namespace headwater::dither
