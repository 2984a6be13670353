// A vector's swatch: a few thousand of its parameters, at places that depend only on how many there
// are. A head compares work by its swatches, since it never sees a whole vector.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "proto/common.pb.h"

namespace headwater {

// A swatch is made of patches, each of consecutive values within one block.
inline constexpr std::uint64_t kPatchValues = 32;
inline constexpr std::uint32_t kPatches = 256;

using Swatch = std::vector<float>;
// For each patch, whether a tensor begins between the start of the patch before and its own end.
using PatchSeams = std::bitset<kPatches>;

// What the other regions put into a version.
struct ForeignWork {
  Swatch swatch;  // Empty if that isn't known.
  // What two or more of them, with most of the version's shares, at least have with the rest.
  double agreement = -1;
  double step_tokens = 0;  // These two are of their typical site.
  double steps_s = 0;
  std::optional<double> loss;  // The median of those that report one.
};

class SwatchPlan {
 public:
  // A model with fewer blocks than that has no patches: agreement would mean too little in it.
  explicit SwatchPlan(std::uint64_t parameter_values);

  // Where a patch begins in the whole vector. They ascend. One that isn't there is past any value.
  [[nodiscard]] std::uint64_t PlaceOf(std::uint32_t patch) const;
  // The first patch at or after this value.
  [[nodiscard]] std::uint32_t FirstFrom(std::uint64_t value) const;
  // `seams` are where the tensors begin, ascending.
  [[nodiscard]] PatchSeams Across(std::span<const std::uint64_t> seams) const;
  // Adds the patches that lie in these whole blocks, which begin at `first`.
  void Take(std::uint64_t first, std::span<const float> values, proto::Patches& taken) const;

 private:
  std::uint64_t blocks_;
};

// `values` begins with that patch. It is rounded to a byte a value, to spare the head's link.
void AddPatch(std::uint32_t patch, std::span<const float> values, proto::Patches& taken);
// Sums the patches of all ranks and stripes. Empty if one is missing, or they are malformed.
Swatch JoinPatches(const proto::Patches& patches);

}  // namespace headwater
