#include "numeric/swept_frame.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <numeric>
#include <vector>

#include "numeric/entropy_frame.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater::entropy {
namespace {

// In squared steps. Rounding leaves about a tenth of one in each value of a busy block.
constexpr float kBusySquares = kBlockValues / 32.0F;
constexpr float kNegligibleSquares = 0x1p-16F;
// The second frame's size, on top of the first's.
constexpr double kShareOfBits = 1.0 / 8;
constexpr double kLeastBits = 512;
constexpr double kMostBitsAValue = 4;

double MostBits(double bits, std::size_t count) {
  return std::max(kLeastBits, kShareOfBits * bits * static_cast<double>(count));
}

std::size_t MapBytes(std::size_t count) { return (count / kBlockValues + 7) / 8; }

template <typename T>
std::span<T> Block(std::span<T> values, std::size_t index) {
  return values.subspan(index * kBlockValues, kBlockValues);
}

std::vector<float> SquaresOfBlocks(std::span<const float> values) {
  std::vector<float> squares(values.size() / kBlockValues);
  for (std::size_t index = 0; index < squares.size(); ++index) {
    const std::span<const float> block = Block(values, index);
    std::array<float, 8> sums{};  // Apart, so that the compiler can use vectors.
    for (std::size_t first = 0; first < kBlockValues; first += sums.size()) {
      for (std::size_t at = 0; at < sums.size(); ++at) {
        sums[at] += block[first + at] * block[first + at];
      }
    }
    squares[index] = std::reduce(sums.begin(), sums.end());
  }
  return squares;
}

// From each block's squares before and after the first frame. With no busy block, that frame's step
// was already made for these.
std::vector<std::size_t> FindStranded(const std::vector<float>& before,
                                      const std::vector<float>& after, float step) {
  std::vector<std::size_t> stranded;
  bool any_is_busy = false;
  for (std::size_t index = 0; index < after.size(); ++index) {
    const float left = after[index] / (step * step);
    if (left >= kBusySquares && after[index] != before[index]) {
      any_is_busy = true;
    } else if (left >= kNegligibleSquares) {
      stranded.push_back(index);
    }
  }
  if (!any_is_busy) stranded.clear();
  return stranded;
}

}  // namespace

std::size_t MaxSweptBytes(double bits, std::size_t count) {
  return MaxFrameBytes(bits, count) + 1 + MapBytes(count) +
         MaxFrameBytes(MostBits(bits, count) + 1, 1);
}

std::size_t EncodeSwept(double bits, bool least_error, std::span<float> values, std::byte* out) {
  const std::vector<float> before = SquaresOfBlocks(values);
  std::size_t size = EncodeFrame(bits, least_error, values, out);
  FrameHeader header;
  std::memcpy(&header, out, sizeof header);
  const std::vector<std::size_t> stranded =
      FindStranded(before, SquaresOfBlocks(values), header.levels.step);
  out[size++] = static_cast<std::byte>(stranded.empty() ? 0 : 1);
  if (stranded.empty()) return size;

  const std::span<std::byte> map(out + size, MapBytes(values.size()));
  std::ranges::fill(map, std::byte{0});
  const TileScratch packed(stranded.size() * kBlockValues);
  for (std::size_t at = 0; at < stranded.size(); ++at) {
    map[stranded[at] / 8] |= std::byte{1} << stranded[at] % 8;
    std::ranges::copy(Block(values, stranded[at]), Block(*packed, at).begin());
  }
  size += map.size();
  const double each = MostBits(bits, values.size()) / static_cast<double>((*packed).size());
  size += EncodeFrame(std::min(each, kMostBitsAValue), /*least_error=*/true, *packed, out + size);
  for (std::size_t at = 0; at < stranded.size(); ++at) {
    std::ranges::copy(Block(*packed, at), Block(values, stranded[at]).begin());
  }
  return size;
}

std::size_t SweptBytes(ByteView bytes, std::size_t count) {
  std::size_t size = FrameBytes(bytes) + 1;
  if (size > bytes.size() || bytes[size - 1] == std::byte{0}) return size;
  size += MapBytes(count);
  return size > bytes.size() ? size : size + FrameBytes(bytes.subspan(size));
}

bool InspectSwept(ByteView& bytes, std::size_t count, double& sum_of_squares) {
  const TileScratch values(count);
  if (!AddSwept(bytes, 1, *values)) return false;
  sum_of_squares += SumOfSquares(*values);
  return std::isfinite(sum_of_squares);
}

bool AddSwept(ByteView& bytes, float weight, std::span<float> sum) {
  if (SweptBytes(bytes, sum.size()) > bytes.size() || !AddFrame(bytes, weight, sum)) return false;
  const auto flag = std::to_integer<int>(bytes.front());
  bytes = bytes.subspan(1);
  if (flag != 1) return flag == 0;

  const ByteView map = bytes.first(MapBytes(sum.size()));
  bytes = bytes.subspan(map.size());
  std::vector<std::size_t> stranded;
  for (std::size_t index = 0; index < 8 * map.size(); ++index) {
    if (std::to_integer<bool>(map[index / 8] >> index % 8 & std::byte{1}))
      stranded.push_back(index);
  }
  if (stranded.empty() || stranded.back() >= sum.size() / kBlockValues) return false;
  const TileScratch packed(stranded.size() * kBlockValues);
  if (!AddFrame(bytes, 1, *packed)) return false;
  for (std::size_t at = 0; at < stranded.size(); ++at) {
    AddScaled(Block(*packed, at), weight, Block(sum, stranded[at]));
  }
  return true;
}

}  // namespace headwater::entropy
