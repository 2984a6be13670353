// How the update rule sees the flat vector: as panels of matrices, and plain values between them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "base/layout.h"

namespace headwater {

// Some whole rows of one matrix, or some plain values of one tensor.
struct Panel {
  std::size_t tensor = 0;
  Range values;
  std::uint64_t rows = 0;  // Zero for plain values.
  // The values are stored in square tiles with this side, row by row. 1 is an ordinary matrix.
  std::uint64_t tile = 1;

  [[nodiscard]] std::uint64_t columns() const { return values.count / rows; }
};

// Taller panels train faster, and cost more for each value. journal/whitening.md has the figures.
inline constexpr std::uint64_t kPanelRows = 256;

// The panels that hold each tensor's values in `within`, in order. A row that `within` cuts through
// counts as plain values.
std::vector<Panel> PanelsOf(const Layout& layout, const Range& within,
                            std::uint64_t panel_rows = kPanelRows);

}  // namespace headwater
