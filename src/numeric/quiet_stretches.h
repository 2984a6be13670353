// Lets a tensor with small steps share a frame of the entropy codec with one that has large steps.
//
// A frame has one step size, so the quiet tensor would wait until its change had grown as large as
// its neighbour's. It is multiplied by a power of two first, which is exact, and a list of such
// stretches goes before the frame.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"

namespace headwater {

class QuietStretches {
 public:
  // `seams` are where tensors begin, ascending. `values` are a frame that begins at `first`.
  static QuietStretches Find(std::span<const float> values, std::uint64_t first,
                             std::span<const std::uint64_t> seams);
  // Takes the list off the front of `bytes`. Empty if it isn't one for a frame of `count` values.
  static std::optional<QuietStretches> Read(ByteView& bytes, std::size_t count);
  void AppendTo(Bytes& bytes) const;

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
