// Lets a tensor with small steps share a block, or a frame of the entropy codec, with one that has
// large steps.
//
// Either has one step size, so the quiet tensor would wait until its change had grown as large as
// its neighbour's. It is multiplied by a power of two first, which is exact, and a list of such
// stretches goes before the tile.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "numeric/codec.h"

namespace headwater {

class QuietStretches {
 public:
  // `values` are a tile. Without the entropy codec's bits, each block has a step size of its own.
  static QuietStretches Find(std::span<const float> values, Seams seams,
                             std::optional<double> entropy_bits);

  // Of the list for a tile of `count` values, and of the one at the front of `bytes`.
  static std::size_t MaxBytes(std::size_t count);
  static std::size_t BytesOf(ByteView bytes);
  // Takes the list off the front of `bytes`. Empty if it isn't one for a tile of `count` values.
  static std::optional<QuietStretches> Read(ByteView& bytes, std::size_t count);
  // Pads the list to `least_bytes` with stretches that do nothing, and returns its size.
  std::size_t Write(std::size_t least_bytes, std::byte* out) const;

  // The list for only the `kept` blocks, end to end.
  [[nodiscard]] QuietStretches Packed(const Blocks& kept) const;

  [[nodiscard]] bool empty() const { return stretches_.empty(); }
  void Amplify(std::span<float> values) const;
  void Restore(std::span<float> values) const;

 private:
  struct [[gnu::packed]] Stretch {
    std::uint16_t first;
    std::uint16_t last;
    std::uint8_t shift;
  };

  void Shift(int sign, std::span<float> values) const;

  std::vector<Stretch> stretches_;
};

}  // namespace headwater
