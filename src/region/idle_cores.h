// Measures how much of the time the cores that this process may use have nothing to do.
#pragma once

#include <cstdint>

namespace headwater::regional {

class IdleCores {
 public:
  // From 0 to 1, since the last call. Zero for the first, and where the kernel doesn't say.
  double Share();

 private:
  std::uint64_t idle_ticks_ = 0;
  std::uint64_t ticks_ = 0;
};

}  // namespace headwater::regional
