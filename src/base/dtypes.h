// What each DType is, in memory and in the flat vector.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "headwater/types.h"

namespace headwater {

struct TypeFacts {
  std::string_view name;  // As in a safetensors file.
  std::uint64_t bytes;
  // A value is the sum of this many floats of the vector, which is enough to hold it exactly.
  std::uint64_t terms = 1;
};

// In the order of DType, whose numbers are stored.
inline constexpr std::array<TypeFacts, 14> kTypes{{{"F32", 4},
                                                   {"BF16", 2},
                                                   {"F16", 2},
                                                   {"I64", 8},
                                                   {"I64", 8, 3},
                                                   {"F64", 8, 3},
                                                   {"I32", 4, 2},
                                                   {"I16", 2},
                                                   {"I8", 1},
                                                   {"U8", 1},
                                                   {"BOOL", 1},
                                                   {"F8_E4M3", 1},
                                                   {"F8_E5M2", 1},
                                                   {"I64", 8, 3}}};

inline const TypeFacts& FactsOf(DType dtype) { return kTypes.at(static_cast<std::size_t>(dtype)); }

// Whether a version has the mean of a buffer's snapshots. Any other type has one site's values,
// since a mean of counts, flags or positions may be no valid one, and hubs can't average a float64
// exactly.
inline bool IsAveraged(DType dtype) { return dtype < DType::kInt64; }

inline bool IsInt64(DType dtype) {
  return dtype == DType::kInt64 || dtype == DType::kExactInt64 || dtype == DType::kWideInt64;
}

// How many of a model's parameters are fp32.
inline std::uint32_t CountFp32(const std::vector<TensorSpec>& tensors) {
  return static_cast<std::uint32_t>(std::ranges::count_if(tensors, [](const TensorSpec& tensor) {
    return !tensor.buffer && tensor.fingerprint.empty() && tensor.dtype == DType::kFloat32;
  }));
}

// The same, with those that a site holds in another type: only fp32 is then sure to hold its work.
// So it is over CountFp32 just if the run's types would round that work.
inline std::uint32_t CountNeedingFp32(const std::vector<TensorSpec>& run,
                                      const std::vector<DType>& sites) {
  std::uint32_t count = 0;
  for (std::size_t index = 0; index < std::min(run.size(), sites.size()); ++index) {
    const TensorSpec& tensor = run[index];
    if (tensor.buffer || !tensor.fingerprint.empty()) continue;
    count += tensor.dtype == DType::kFloat32 || tensor.dtype != sites[index] ? 1 : 0;
  }
  return count;
}

}  // namespace headwater
