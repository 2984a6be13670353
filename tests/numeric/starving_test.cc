// Small work beside large work must arrive, however the two share a run.
#include <gtest/gtest.h>

#include <numeric>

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

// One tensor, whose first half is busy in every run. The second is changed once, by `rare`.
struct RareChange {
  RareChange(Codec codec, const std::vector<float>& rare, int runs) : unsent(2 * rare.size()) {
    std::ranges::copy(rare, second_half().begin());
    for (int run = 0; run < runs; ++run) {
      AddScaled(Gaussian(rare.size(), run), 1, std::span(unsent).first(rare.size()));
      std::vector<float> owed = unsent;
      last = EncodeTensors(codec, unsent, {});
      EXPECT_TRUE(Inspect(last, unsent.size()).ok());
      AddDecoded(last, -1, owed);
      AddScaled(unsent, -1, owed);
      EXPECT_LT(SumOfSquares(owed), 1e-8) << "the decoder differs from the encoder";
    }
    share_left = std::sqrt(SumOfSquares(second_half()) / SumOfSquares(rare));
  }
  std::span<float> second_half() { return std::span(unsent).last(unsent.size() / 2); }

  std::vector<float> unsent;
  Bytes last;
  double share_left = 0;
};

TEST(Starving, AFewSmallChangesBesideBusyValuesAreSentAtOnce) {
  for (const double bits : {0.4, 1.2, 3.5}) {
    for (const std::size_t half : {512, 32'768, 90'112}) {
      std::vector<float> rare(half);
      std::fill_n(&rare[300], 10, 0.01F);
      EXPECT_LT(RareChange({.bits = bits, .swept = true}, rare, 1).share_left, 0.1) << bits << half;
      EXPECT_EQ(RareChange({.bits = bits}, rare, 5).share_left, 1);
    }
  }
}

TEST(Starving, SmallChangesToManyRareRowsArriveInAFewRunsForAnEighthMoreBytes) {
  std::vector<float> rare = Gaussian(32'768, 99);
  Scale(0.1F, rare);
  const RareChange swept({.bits = 1.2, .swept = true}, rare, 20);
  EXPECT_LT(swept.share_left, 0.1);
  EXPECT_LT(swept.last.size(), 1.16 * RareChange({.bits = 1.2}, rare, 20).last.size());
}

TEST(Starving, ATileThatIsBusyThroughoutTakesOneMoreByte) {
  for (const double bits : {0.5, 1.2, 3.5}) {
    std::vector<float> plain = Gaussian(kTileValues, 1);
    std::vector<float> swept = plain;
    EXPECT_EQ(Encode({.bits = bits, .swept = true}, swept).size(),
              Encode({bits}, plain).size() + 1);
    EXPECT_EQ(swept, plain);
  }
}

TEST(Starving, ADamagedSweepIsRefusedOrDecodesToFiniteValues) {
  std::vector<float> rare(640);
  rare[300] = 0.01F;
  const Bytes encoded = RareChange({.bits = 1.2, .swept = true}, rare, 1).last;
  for (std::size_t at = 0; at < encoded.size(); ++at) {
    EXPECT_FALSE(Inspect(ByteView(encoded).first(at), 1280).ok());
    for (unsigned bit = 0; bit < 8; ++bit) {
      Bytes damaged = encoded;
      damaged[at] ^= std::byte{1} << bit;
      if (!Inspect(damaged, 1280).ok()) continue;
      EXPECT_TRUE(std::isfinite(SumOfSquares(Decode(damaged, 1280))));
    }
  }
}

}  // namespace
}  // namespace headwater
