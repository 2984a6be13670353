#include "numeric/fingerprint.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numbers>

#include "base/parallel.h"

namespace headwater {
namespace {

// A mask's "minus infinity" depends on its type.
constexpr float kLargest = 65504;
// In the order of DType.
constexpr std::array kPrecisions{0x1p-23, 0x1p-7, 0x1p-10};

using Waves = std::array<double, 3>;
using Sums = std::array<double, 4>;

// Three fixed sequences that look random, with a mean square of 1.
Waves WavesAt(std::uint64_t index) {
  const auto phase = static_cast<double>((index + 1) * (index + 1) % 1'000'003);
  Waves waves{48'271, 69'621, 16'807};
  for (double& wave : waves) wave = std::cos(phase * wave) * std::numbers::sqrt2;
  return waves;
}

void AddRow(std::span<const float> row, std::span<const Waves> across, const Waves& down,
            float largest, Sums& sums) {
  Sums own{};
  for (std::size_t column = 0; column < row.size(); ++column) {
    const double value = std::isnan(row[column]) ? 0 : std::clamp(row[column], -largest, largest);
    own[0] += value * value;
    for (std::size_t wave = 0; wave < 3; ++wave) own[1 + wave] += value * across[column][wave];
  }
  sums[0] += own[0];
  for (std::size_t wave = 0; wave < 3; ++wave) sums[1 + wave] += own[1 + wave] * down[2 - wave];
}

}  // namespace

double PrecisionOf(DType dtype) {
  if (dtype == DType::kFloat64) return 0x1p-52;
  if (dtype == DType::kFloat8E4M3) return 0x1p-3;
  if (dtype == DType::kFloat8E5M2) return 0x1p-2;
  return dtype <= DType::kFloat16 ? kPrecisions.at(static_cast<std::size_t>(dtype)) : 0;
}

bool IsOfFloats(const std::vector<double>& fingerprint) {
  return fingerprint.size() == 5 && std::ranges::count(kPrecisions, fingerprint[0]) == 1;
}

bool Agree(const std::vector<double>& found, const std::vector<double>& runs, double tolerance) {
  if (found.size() < 2 || found.size() != runs.size()) return found == runs;
  const double rounding = found[0] == runs[0] ? 0 : std::max(found[0], runs[0]);
  const double limit = std::max(tolerance, rounding) * std::abs(found[1]);
  return std::equal(found.begin() + 1, found.end(), runs.begin() + 1,
                    [limit](double left, double right) { return std::abs(left - right) <= limit; });
}

Fingerprinter::Fingerprinter(std::uint64_t row_values, double precision)
    : precision_(precision), across_(row_values) {
  for (std::size_t column = 0; column < row_values; ++column) across_[column] = WavesAt(column);
}

void Fingerprinter::Add(std::span<const float> rows) {
  if (rows.empty()) return;
  const std::size_t width = across_.size();
  const std::size_t height = rows.size() / width;
  const float largest = precision_ > 0 ? kLargest : std::numeric_limits<float>::max();
  std::vector<Sums> bands(ThreadsForPass(rows.size()));
  ParallelFor(bands.size(), bands.size(), [&](std::size_t band) {
    Sums sums{};
    for (std::size_t row = band; row < height; row += bands.size()) {
      AddRow(rows.subspan(row * width, width), across_, WavesAt(rows_ + row), largest, sums);
    }
    bands[band] = sums;
  });
  for (const Sums& band : bands) std::ranges::transform(sums_, band, sums_.begin(), std::plus());
  rows_ += height;
}

std::vector<double> Fingerprinter::fingerprint() const {
  return {precision_, std::sqrt(sums_[0]), sums_[1], sums_[2], sums_[3]};
}

}  // namespace headwater
