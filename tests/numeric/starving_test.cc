// Small work beside large work must arrive, however the two share a run.
#include <gtest/gtest.h>

#include "numeric/codec.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

TEST(Starving, MoreQuietTensorsThanAListHoldsTakeTurns) {
  constexpr std::size_t kFast = 4096;
  constexpr std::size_t kCount = kFast + std::size_t{32} * 16;
  constexpr int kRuns = 180;
  std::vector<std::uint64_t> seams;
  for (std::uint64_t seam = kFast; seam < kCount; seam += 16) seams.push_back(seam);
  for (const double bits : {5.0, 1.2}) {
    std::vector<float> unsent(kCount);
    std::vector<float> arrived(kCount);
    for (int run = 0; run < kRuns; ++run) {
      AddScaled(Gaussian(kFast, run), 1e4F, std::span(unsent).first(kFast));
      for (float& value : std::span(unsent).subspan(kFast)) value += 1;
      AddDecoded(EncodeTensors({bits}, unsent, {seams, 0}), 1, arrived);
    }
    for (const std::uint64_t seam : seams) EXPECT_NEAR(arrived[seam] / kRuns, 1, 0.3) << bits;
  }
}

}  // namespace
}  // namespace headwater
