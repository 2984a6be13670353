// How far a rank knows the fates of its updates.
#pragma once

#include <cstdint>

namespace headwater {

struct OpenFates {
  std::uint64_t oldest = UINT64_MAX;  // That has no fate yet.
  // The first sound update that has turned out, since the rank last looked, to be in no version.
  std::uint64_t first_lost = UINT64_MAX;
  bool in_doubt = false;  // Some went to a hub that is gone, and have no fate yet.

  [[nodiscard]] bool has_loss() const { return first_lost != UINT64_MAX; }
};

}  // namespace headwater
