// Where a swatch points, in a byte for each value.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "work/swatch.h"

namespace headwater::judging {

class Direction {
 public:
  Direction() = default;
  explicit Direction(Swatch swatch);

  // The cosine between them. Empty unless at least half of the values move in both, since work on
  // other rows or layers says nothing.
  [[nodiscard]] std::optional<double> AgreementWith(const Direction& other) const;
  // How widely their agreement varies from patch to patch, where that of noise is 1. A row of a
  // true gradient is a mix of the layer's inputs, which lie in few directions whatever the data
  // teaches.
  [[nodiscard]] std::optional<double> GrainBeside(const Direction& other) const;
  // How widely the size of its values varies between patches of one tensor, where that of added
  // noise is 1. Data moves some rows far more than others. Empty if too few patches show it.
  [[nodiscard]] std::optional<double> Unevenness(const PatchSeams& seams) const;
  // The standard deviation of its agreement with pure noise.
  [[nodiscard]] double chance() const;
  // How it has turned away from an earlier one.
  [[nodiscard]] Direction Since(const Direction& earlier) const;

 private:
  struct Patch {
    std::array<std::int8_t, kPatchValues> values{};
    std::uint32_t moved = 0;  // A bit for each.
  };

  std::vector<Patch> patches_;  // None if the swatch has no direction.
  double length_ = 0;
};

}  // namespace headwater::judging
