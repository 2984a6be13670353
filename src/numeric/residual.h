// What a codec between hubs has held back, when it must leave the memory that it waits in.
#pragma once

#include "numeric/codec.h"
#include "numeric/tiles.h"

namespace headwater {

// The fewest bits at which no block waits and a zero stays one.
inline constexpr double kResidualBits = 4;

// The bits a value of a closing version and its deltas, and of those that end an outage. What they
// leave is in no export. Each block has its own scale, so it is under a 250th of the block's
// largest value.
inline constexpr double kClosingBits = 8;

// For what a stripe remembers of its region's rests, until it knows their shares.
inline constexpr double kDebtBits = 8;

constexpr bool HoldsWorkBack(double bits) { return bits < kClosingBits; }

// Of one tile, which stays as it is.
inline Bytes EncodeResidual(std::span<const float> values, Seams seams,
                            double bits = kResidualBits) {
  const TileScratch copy(values);
  return EncodeTensors({bits}, *copy, seams);
}

}  // namespace headwater
