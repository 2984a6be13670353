// How far a rank knows the fates of its updates.
#pragma once

#include <cstdint>

namespace headwater {

struct OpenFates {
  std::uint64_t oldest = UINT64_MAX;  // That has no fate yet.
  std::uint64_t losses = 0;           // How often sound work may have reached no version.
};

}  // namespace headwater
