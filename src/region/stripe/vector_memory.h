// The memory of a stripe's R, A and P, which one shift leaves to the next. A page's first use can
// take seconds for each GB in a virtual machine, and a region has no rounds meanwhile.
#pragma once

#include <cstddef>

#include "base/floats.h"

namespace headwater::regional {

// The values mean nothing, and the sizes may be any.
struct VectorMemory {
  Floats regional;
  Floats progress;
  Floats published;
};

// `count` zeros, in `memory` if that has just this size.
inline Floats ZerosIn(Floats memory, std::size_t count) {
  if (memory.size() != count) memory = Floats();
  memory.assign(count, 0.0F);
  return memory;
}

}  // namespace headwater::regional
