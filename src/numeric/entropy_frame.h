// A frame of the entropy codec: a header, the rANS stream of models and digits, and the plain
// stream of signs and escapes. docs/internals/formats.md has the details.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <limits>
#include <span>

#include "base/bytes.h"
#include "base/layout.h"
#include "numeric/entropy_model.h"

namespace headwater::entropy {

// A frame stays in the cache while the encoder searches for its step.
inline constexpr std::size_t kFrameValuesMax = 512 * kBlockValues;
// The most of a frame's two streams that one block can use, whatever their bytes are.
inline constexpr std::size_t kBlockBytesMax = 1280;

// What the magnitudes decode to.
struct Levels {
  float one = 0;
  float two = 0;
  float step = 0;  // Between the levels from 2 up.
};

class LevelTable {
 public:
  explicit LevelTable(const Levels& levels) : levels_(levels) {
    by_digit_[1] = levels.one;
    for (std::uint32_t digit = 2; digit <= kDigitMax; ++digit) by_digit_[digit] = Compute(digit);
  }

  [[nodiscard]] float OfDigit(std::uint32_t digit) const { return by_digit_[digit]; }
  [[nodiscard]] float Of(std::uint64_t magnitude) const {
    return magnitude <= kDigitMax ? by_digit_[magnitude] : Compute(magnitude);
  }

 private:
  [[nodiscard]] float Compute(std::uint64_t magnitude) const {
    const auto steps = static_cast<float>(static_cast<std::int64_t>(magnitude) - 2);
    return std::min(levels_.two + steps * levels_.step, std::numeric_limits<float>::max());
  }

  Levels levels_;
  std::array<float, kDigitMax + 1> by_digit_{};
};

struct FrameHeader {
  Levels levels;
  std::uint16_t coded_bytes = 0;
  std::uint16_t plain_bytes = 0;
};
static_assert(sizeof(FrameHeader) == 16);

// The most that EncodeFrame writes.
std::size_t MaxFrameBytes(double bits, std::size_t count);

// The step size that EncodeFrame would take for these values, which are finite.
float StepOfFrame(double bits, std::span<const float> values);

// Returns the bytes written, and leaves the error in `values`.
std::size_t EncodeFrame(double bits, std::span<float> values, std::byte* out);

// Of the frame at the front of `bytes`, by its header. It may be more than they hold.
std::size_t FrameBytes(ByteView bytes);

// These take one frame off the front of `bytes`, and fail if it is not valid.
bool InspectFrame(ByteView& bytes, std::size_t count, double& sum_of_squares);
bool AddFrame(ByteView& bytes, float weight, std::span<float> sum);

}  // namespace headwater::entropy
