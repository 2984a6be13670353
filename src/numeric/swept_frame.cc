#include "numeric/swept_frame.h"

#include <cmath>
#include <vector>

#include "numeric/entropy_frame.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater::entropy {
namespace {

std::size_t MapBytes(std::size_t count) { return (count / kBlockValues + 7) / 8; }

template <typename T>
std::span<T> Block(std::span<T> values, std::size_t index) {
  return values.subspan(index * kBlockValues, kBlockValues);
}

}  // namespace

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
