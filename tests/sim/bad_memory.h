// Flips a bit in the memory that a hub's job works on, in the middle of that job.
#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.h"

namespace headwater::sim {

// While it lives, `strike` is shown this thread's bytes at each moment at which a flip matters. The
// first are those that are passed to Expose. From then on, it also sees all that is about to be
// digested, and the values before and after each outer step.
class BadMemory {
 public:
  explicit BadMemory(std::function<void(ByteView)> strike);
  BadMemory(const BadMemory&) = delete;
  BadMemory& operator=(const BadMemory&) = delete;
  ~BadMemory();

  // For bytes that have just come from a disk, or are about to go there.
  static void Expose(ByteView bytes);
};

// `bit` wraps around.
void FlipBit(ByteView bytes, std::uint64_t bit);

}  // namespace headwater::sim
