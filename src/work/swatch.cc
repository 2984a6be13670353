#include "work/swatch.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/layout.h"

namespace headwater {
namespace {

// Most of a patch's cost is that of finding its block in a coded run, so patches come in clusters.
constexpr std::uint64_t kClusterPatches = kBlockValues / kPatchValues;
constexpr std::uint64_t kClusters = kPatches / kClusterPatches;
constexpr std::uint64_t kWidestGapBlocks = 13;

using Codes = std::array<std::int8_t, kPatchValues>;
constexpr int kPatchWords = sizeof(Codes) / sizeof(std::uint64_t);
constexpr float kLargestCode = 127;

}  // namespace

SwatchPlan::SwatchPlan(std::uint64_t parameter_values) : blocks_(parameter_values / kBlockValues) {}

std::uint64_t SwatchPlan::PlaceOf(std::uint32_t patch) const {
  if (patch >= kPatches || blocks_ < kPatches) return UINT64_MAX;
  const std::uint64_t cluster = patch / kClusterPatches;
  const std::uint64_t within = patch % kClusterPatches;
  const std::uint64_t room = blocks_ / kClusters;
  const std::uint64_t gap = std::min(kWidestGapBlocks, room / kClusterPatches);
  // Evenly spaced clusters could all fall into the same tensor of each layer.
  const std::uint64_t shift = (room - gap * kClusterPatches + 1) * (cluster * 159 % 257) / 257;
  return (blocks_ * cluster / kClusters + shift + within * gap) * kBlockValues +
         within * kPatchValues;
}

std::uint32_t SwatchPlan::FirstFrom(std::uint64_t value) const {
  std::uint32_t low = 0;
  for (std::uint32_t high = kPatches; low < high;) {
    const std::uint32_t middle = (low + high) / 2;
    if (PlaceOf(middle) < value) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

PatchSeams SwatchPlan::Across(std::span<const std::uint64_t> seams) const {
  PatchSeams across;
  for (std::uint32_t patch = 1; patch < kPatches; ++patch) {
    const auto next = std::ranges::upper_bound(seams, PlaceOf(patch - 1));
    across[patch] = next != seams.end() && *next < PlaceOf(patch) + kPatchValues;
  }
  return across;
}

void SwatchPlan::Take(std::uint64_t first, std::span<const float> values,
                      proto::Patches& taken) const {
  for (std::uint32_t patch = FirstFrom(first); PlaceOf(patch) < first + values.size(); ++patch) {
    AddPatch(patch, values.subspan(PlaceOf(patch) - first), taken);
  }
}

void AddPatch(std::uint32_t patch, std::span<const float> values, proto::Patches& taken) {
  values = values.first(kPatchValues);
  // As integers, magnitudes keep their order, and NaN is the largest.
  std::uint32_t largest = 0;
  for (const float value : values)
    largest = std::max(largest, std::bit_cast<std::uint32_t>(std::abs(value)));
  const float scale = std::bit_cast<float>(largest) / kLargestCode;
  Codes codes{};
  if (std::isnormal(scale)) {
    std::ranges::transform(values, codes.begin(), [scale](float value) {
      return static_cast<std::int8_t>(value / scale + std::copysign(0.5F, value));
    });
  }
  const auto words = std::bit_cast<std::array<std::uint64_t, kPatchWords>>(codes);
  taken.add_numbers(patch);
  taken.add_scales(std::isnormal(scale) ? scale : 0);
  taken.mutable_codes()->Add(words.begin(), words.end());
}

Swatch JoinPatches(const proto::Patches& patches) {
  const int count = patches.numbers_size();
  if (count == 0 || patches.scales_size() != count || patches.codes_size() / kPatchWords != count)
    return {};
  Swatch swatch(kPatches * kPatchValues);
  std::bitset<kPatches> seen;
  for (int at = 0; at < count; ++at) {
    const std::uint32_t patch = patches.numbers(at);
    if (patch >= kPatches) return {};
    seen.set(patch);
    Codes codes;
    std::memcpy(codes.data(), &patches.codes()[at * kPatchWords], sizeof(codes));
    float* sum = &swatch[patch * kPatchValues];
    std::transform(
        codes.begin(), codes.end(), sum, sum,
        [scale = patches.scales(at)](float code, float before) { return before + scale * code; });
  }
  if (!seen.all()) swatch.clear();
  return swatch;
}

}  // namespace headwater
