#include "cli/fingerprint.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "base/try.h"

namespace headwater {
namespace {

constexpr double kLargest = 65504;
// The gap above 1 in each weight type, in the order of DType.
constexpr std::array kPrecisions{0x1p-23, 0x1p-7, 0x1p-10};

using Waves = std::array<double, 3>;

Waves WavesAt(std::uint64_t index) {
  const auto phase = static_cast<double>((index + 1) * (index + 1) % 1'000'003);
  Waves waves{48'271, 69'621, 16'807};
  for (double& wave : waves) wave = std::cos(phase * wave) * std::numbers::sqrt2;
  return waves;
}

}  // namespace

bool IsOfFloats(const std::vector<double>& fingerprint) {
  return fingerprint.size() == 5 && std::ranges::count(kPrecisions, fingerprint[0]) == 1;
}

Result<std::vector<double>> FingerprintOf(const Checkpoint& checkpoint,
                                          const Checkpoint::Entry& entry) {
  const std::uint64_t count = entry.values();
  const std::uint64_t rows = entry.shape.empty() || count == 0 ? count : entry.shape[0];
  std::vector<float> row(rows == 0 ? 0 : count / rows);
  std::vector<Waves> across(row.size());
  for (std::size_t column = 0; column < row.size(); ++column) across[column] = WavesAt(column);

  double squares = 0;
  Waves sums{};
  for (std::uint64_t index = 0; index < rows; ++index) {
    HW_TRY(checkpoint.Read(entry, {}, index * row.size(), row));
    Waves products{};
    for (std::size_t column = 0; column < row.size(); ++column) {
      const double value = std::clamp<double>(row[column], -kLargest, kLargest);
      squares += value * value;
      for (std::size_t wave = 0; wave < 3; ++wave) products[wave] += value * across[column][wave];
    }
    const Waves down = WavesAt(index);
    for (std::size_t wave = 0; wave < 3; ++wave) sums[wave] += products[wave] * down[2 - wave];
  }
  const auto type = static_cast<std::size_t>(entry.dtype.value_or(DType::kFloat32));
  return std::vector{kPrecisions.at(type), std::sqrt(squares), sums[0], sums[1], sums[2]};
}

}  // namespace headwater
