#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

namespace headwater {

// The lower one of an even count, so that one of two outliers never sets it. Zero if empty.
template <typename T>
T LowerMedian(std::vector<T> values) {
  if (values.empty()) return T{};
  const auto middle = values.begin() + static_cast<std::ptrdiff_t>((values.size() - 1) / 2);
  std::ranges::nth_element(values, middle);
  return *middle;
}

}  // namespace headwater
