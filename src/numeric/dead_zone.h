// The entropy codec's quantizer, a block at a time.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "base/layout.h"
#include "numeric/entropy_model.h"

namespace headwater::entropy {

// magnitude = floor(|value| / step + rounding). A rounding below 1/2 widens the bin of zero.
struct DeadZone {
  float step = 1;
  float rounding = 0.5F;
};

struct QuantizedBlock {
  alignas(64) std::array<std::int32_t, kBlockValues> magnitudes;
  alignas(64) std::array<std::uint8_t, kBlockValues> small;  // The same, up to 127.
  // How many reach each magnitude from 1 to `largest`, which stops at kDigitMax + 1.
  std::array<std::uint8_t, kDigitMax + 2> reaching;
  std::uint32_t largest;
};

// Not finite if any value isn't. There are whole blocks of them.
float LargestMagnitude(std::span<const float> values);

// Magnitudes must fit in 31 bits.
void Quantize(const float* values, DeadZone quantizer, QuantizedBlock& block);

// Writes model.symbols bytes.
void PackSymbols(const QuantizedBlock& block, const Model& model, std::uint8_t* symbols);

}  // namespace headwater::entropy
