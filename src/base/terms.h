// Which floats of the flat vector make up one value of a buffer.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "base/dtypes.h"
#include "base/layout.h"

namespace headwater {

struct Term {
  // Of the float that is followed by `after` more in a tensor of that type.
  static Term Of(DType dtype, std::uint64_t after) {
    const std::uint64_t terms = FactsOf(dtype).terms;
    return {static_cast<std::uint8_t>(after % terms), terms > 1, IsDiscrete(dtype)};
  }

  std::uint8_t further = 0;  // The floats of its value that follow it.
  bool wide = false;         // Its value has several.
  bool discrete = false;
};

// Calls visit(range) for the floats of each value. The first and the last may be only a part.
template <typename Visit>
void ForEachValue(std::span<const Term> terms, const Visit& visit) {
  for (Range value; value.end() < terms.size(); visit(value)) {
    const std::uint64_t first = value.end();
    value = {first, std::min<std::uint64_t>(1 + terms[first].further, terms.size() - first)};
  }
}

}  // namespace headwater
