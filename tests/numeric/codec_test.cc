#include "numeric/codec.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <cstdlib>
#include <limits>
#include <numeric>

#include "base/layout.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

using testing::Each;

constexpr std::size_t kCount = 64 * kBlockValues;

bool IsFinite(float value) { return std::isfinite(value); }

class EveryCodec : public testing::TestWithParam<Codec> {
 protected:
  [[nodiscard]] static Codec codec() { return GetParam(); }

  // The contract, for any finite values: nothing is lost, and the error is no larger than they are.
  static bool RoundTrips(const std::vector<float>& values) {
    std::vector<float> residual = values;
    const Bytes encoded = Encode(codec(), residual);
    const Result<double> squares = Inspect(encoded, values.size());
    if (!squares.ok() || encoded.size() > MaxEncodedBytes(codec(), values.size())) return false;
    const std::vector<float> decoded = Decode(encoded, values.size());
    std::vector<float> missed(values.size());
    Subtract(values, decoded, missed);
    return missed == residual && std::ranges::all_of(residual, IsFinite) &&
           std::abs(*squares - SumOfSquares(decoded)) <= 1e-6 * *squares;
  }
};

TEST_P(EveryCodec, LeavesExactlyWhatItMissed) {
  for (const auto sample : {Gaussian, HeavyTailed, UnevenRows, EveryMagnitude}) {
    for (const std::size_t blocks : {0, 1, 2, 7, 305, 1025}) {
      EXPECT_TRUE(RoundTrips(sample(blocks * kBlockValues, 1))) << blocks << " blocks";
    }
  }
}

TEST_P(EveryCodec, TakesAnyFiniteBitPatterns) {
  ::setenv("RC_PARAMS", "seed=1 max_success=300", /*replace=*/0);
  const auto property = [](const std::vector<std::uint32_t>& patterns, std::uint8_t stride) {
    std::vector<float> values(4 * kBlockValues);
    for (std::size_t at = 0; at < patterns.size(); ++at) {
      const auto value = std::bit_cast<float>(std::rotr(patterns[at], stride));
      if (IsFinite(value)) values[at * stride % values.size()] = value;
    }
    RC_ASSERT(RoundTrips(values));
  };
  EXPECT_TRUE(rc::check(property));
}

TEST_P(EveryCodec, TakesConstantRunsOfExtremeValues) {
  using Limits = std::numeric_limits<float>;
  for (const float value :
       {Limits::max(), Limits::lowest(), Limits::min(), Limits::denorm_min(), 1.0F}) {
    EXPECT_TRUE(RoundTrips(std::vector<float>(kCount, value))) << value;
  }
}

TEST_P(EveryCodec, KeepsABlockOfZerosAtZero) {
  std::vector<float> values = Gaussian(kCount, 2);
  std::fill_n(&values[kBlockValues], kBlockValues, 0.0F);
  const std::vector<float> decoded = Decode(Encode(codec(), values), kCount);
  EXPECT_THAT(std::vector(&decoded[kBlockValues], &decoded[2 * kBlockValues]), Each(0.0F));
}

TEST_P(EveryCodec, ErrorFeedbackStaysBounded) {
  std::vector<float> residual(kCount);
  const std::vector<float> drift = UnevenRows(kCount, 3);
  const auto feed = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      AddScaled(drift, 1, residual);
      Encode(codec(), residual);
    }
    return SumOfSquares(residual);
  };
  // Without feedback it would grow with the square of the rounds: 16 times.
  const double early = feed(1000);
  EXPECT_LE(feed(3000), 2 * early);
}

TEST_P(EveryCodec, EqualValuesAreAllSentInTime) {
  for (const std::size_t count : {kBlockValues, kCount}) {
    std::vector<float> residual(count, 1);
    for (int round = 0; round < 100; ++round) Encode(codec(), residual);
    EXPECT_LT(SumOfSquares(residual), 1e-4);
  }
}

TEST_P(EveryCodec, AnOutlierIsNotClipped) {
  std::vector<float> values = Gaussian(kCount, 9);
  values[kCount - 5] = -1e5F;
  EXPECT_NEAR(Decode(Encode(codec(), values), kCount)[kCount - 5], -1e5F, 1e3F);
}

TEST_P(EveryCodec, ValuesThatAreNotFiniteAreRefusedAndLeaveNoTrace) {
  using Limits = std::numeric_limits<float>;
  for (const float bad : {Limits::quiet_NaN(), Limits::infinity(), -Limits::infinity()}) {
    for (const std::size_t at : {std::size_t{0}, std::size_t{777}, kCount - 1}) {
      std::vector<float> values = Gaussian(kCount, 4);
      values[at] = bad;
      EXPECT_FALSE(Inspect(Encode(codec(), values), kCount).ok());
      EXPECT_TRUE(std::ranges::all_of(values, IsFinite));
    }
  }
}

TEST_P(EveryCodec, RefusesAnotherLength) {
  std::vector<float> values = Gaussian(1024, 5);
  Bytes encoded = Encode(codec(), values);
  for (const std::size_t count :
       {0UL, 896UL, 1025UL, 1152UL, 1024 + (1UL << 62), 1024 + (1UL << 63)}) {
    EXPECT_FALSE(Inspect(encoded, count).ok()) << count;
  }
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(Inspect(CopyBytes(ByteView(encoded).first(size)), 1024).ok()) << size;
  }
  encoded.push_back(std::byte{0});
  EXPECT_FALSE(Inspect(encoded, 1024).ok());
}

TEST_P(EveryCodec, DamagedBytesThatPassInspectionDecodeAsPromised) {
  constexpr std::size_t kSmall = 4 * kBlockValues;
  std::mt19937 random(6);
  int refused = 0;
  for (unsigned trial = 0; trial < 4000; ++trial) {
    std::vector<float> values = HeavyTailed(kSmall, trial % 16);
    Bytes encoded = Encode(codec(), values);
    const std::size_t reach = trial % 2 == 0 ? encoded.size() : std::min(encoded.size(), 24UL);
    for (unsigned hit = 0; hit <= trial % 3; ++hit) {
      encoded[random() % reach] = static_cast<std::byte>(random());
    }
    const Result<double> squares = Inspect(encoded, kSmall);
    refused += squares.ok() ? 0 : 1;
    if (!squares.ok()) continue;
    ASSERT_TRUE(std::isfinite(*squares));
    ASSERT_NEAR(SumOfSquares(Decode(encoded, kSmall)), *squares, 1e-6 * *squares);
  }
  EXPECT_GT(refused, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Bits, EveryCodec,
    testing::ValuesIn(std::vector<Codec>{
        {0.05}, {0.25}, {1}, {2}, {2, true}, {2.5}, {3}, {3.99}, {4}, {5}, {8}, {32}}),
    [](const auto& each) { return std::to_string(each.index); });

TEST(Codec, ThoseInsideARegionKeepEachZeroAndLeaveWhatTheyMiss) {
  std::vector<float> values = Gaussian(kCount, 7);
  for (std::size_t at = 0; at < kCount; at += 3) values[at] = 0;
  for (const double bits : {2, 4, 5, 8}) {
    std::vector<float> residual = values;
    const Bytes encoded = Encode(LanCodec({bits}, false), residual);
    EXPECT_EQ(encoded.size(), MaxEncodedBytes(LanCodec({bits}, false), kCount));
    ASSERT_TRUE(Inspect(encoded, kCount).ok());
    const std::vector<float> decoded = Decode(encoded, kCount);
    for (std::size_t at = 0; at < kCount; ++at) {
      ASSERT_NEAR(decoded[at] + residual[at], values[at], 1e-6);
      ASSERT_LT(std::abs(residual[at]), 7.5 / std::exp2(bits));
      ASSERT_TRUE(values[at] != 0 || decoded[at] == 0);
    }
  }
  EXPECT_EQ(LanCodec({4}, true).bits, 32);
}

// The widths that a leader picks by itself, and the least that can be set.
constexpr std::array<double, 7> kWanBits{0.25, 1.2, 1.75, 2.5, 3.5, 4, 8};

TEST(Codec, BetweenRegionsAValueThatNoSiteMovedStaysStill) {
  for (const double bits : kWanBits) {
    std::vector<float> values = Gaussian(kCount, 7);
    for (std::size_t at = 0; at < kCount; at += 3) values[at] = 0;
    const std::vector<float> decoded = Decode(EncodeTensors({bits}, values, {}), kCount);
    for (std::size_t at = 0; at < kCount; at += 3) ASSERT_EQ(decoded[at], 0) << bits;
  }
}

// Two frames of a vector from value 1,000 on. Each slow tensor shares its blocks with fast ones.
struct MixedPace {
  static constexpr std::size_t kValues = 2 * kTileValues;
  static constexpr std::uint64_t kFirst = 1000;
  static constexpr float kSlowStep = 1e-3F;

  MixedPace() {
    for (std::size_t at = 1; at < kValues; ++at) {
      if (IsSlow(at) != IsSlow(at - 1)) seams.push_back(kFirst + at);
    }
  }
  static bool IsSlow(std::size_t at) { return at % 5000 >= 4900; }
  Bytes Step(double bits, unsigned seed) {
    const std::vector<float> noise = Gaussian(kValues, seed);
    for (std::size_t at = 0; at < kValues; ++at) {
      const float step = IsSlow(at) ? kSlowStep : noise[at];
      unsent[at] += step;
      made[at] += step;
    }
    return EncodeTensors({bits}, unsent, {seams, kFirst});
  }

  std::vector<std::uint64_t> seams;
  std::vector<float> unsent = std::vector<float>(kValues);
  std::vector<float> made = std::vector<float>(kValues);
};

TEST(Codec, ATensorWithSmallStepsArrivesBesideOnesWithLargeSteps) {
  constexpr unsigned kSteps = 20;
  for (const double bits : {0.25, 1.2, 3.5, 4.0, 8.0}) {
    MixedPace pace;
    std::vector<float> arrived(MixedPace::kValues);
    for (unsigned step = 0; step < kSteps; ++step) {
      const Bytes encoded = pace.Step(bits, step);
      ASSERT_LT(8.0 * static_cast<double>(encoded.size()), 1.15 * bits * MixedPace::kValues);
      ASSERT_NEAR(*Inspect(encoded, arrived.size()), SumOfSquares(Decode(encoded, arrived.size())),
                  1);
      AddDecoded(encoded, 1, arrived);
    }
    for (std::size_t at = 0; at < arrived.size(); ++at) {
      const bool slow = MixedPace::IsSlow(at);
      ASSERT_NEAR(arrived[at] + pace.unsent[at], pace.made[at], slow ? 1e-7 : 1e-4);
      ASSERT_TRUE(!slow || arrived[at] > (kSteps - 2) * MixedPace::kSlowStep) << bits;
    }
  }
}

// The least share of a slow tensor's work that has arrived after 40 runs, in any of its blocks. It
// lies in the last `slow_blocks` blocks of a short frame, and its steps differ by `spread`.
double LeastArrived(double bits, std::size_t blocks, std::size_t slow_blocks, float spread) {
  constexpr unsigned kSteps = 40;
  const std::size_t count = blocks * kBlockValues;
  const std::vector<std::uint64_t> seams{count - slow_blocks * kBlockValues};
  std::vector<float> unsent(count);
  std::vector<float> arrived(count);
  for (unsigned step = 0; step < kSteps; ++step) {
    const std::vector<float> noise = Gaussian(count, step);
    for (std::size_t at = 0; at < count; ++at) {
      unsent[at] +=
          at < seams[0] ? 1000 * noise[at] * static_cast<float>(at % 2) : 1 + spread * noise[at];
    }
    AddDecoded(EncodeTensors({bits}, unsent, {seams, 0}), 1, arrived);
  }
  double least = 1;
  for (std::size_t first = seams[0]; first < count; first += kBlockValues) {
    const auto block = std::span(arrived).subspan(first, kBlockValues);
    least =
        std::min(least, std::accumulate(block.begin(), block.end(), 0.0) / kBlockValues / kSteps);
  }
  return least;
}

TEST(Codec, NoBlockOfAQuietTensorWaitsForEver) {
  for (const double bits : {0.25, 0.5, 1.2}) {
    for (const std::size_t blocks : {3, 8, 16}) {
      for (const float spread : {0.0F, 0.3F}) {
        EXPECT_GT(LeastArrived(bits, blocks, blocks / 2, spread), 0.5)
            << bits << " bits, " << blocks << " blocks, spread " << spread;
      }
    }
  }
}

// Two hops, as from a region to an owner and on to all, in the short last shard of a model.
TEST(Codec, TheErrorInAQuietTensorFades) {
  constexpr std::size_t kValues = 3 * kBlockValues;
  const std::vector<std::uint64_t> seams{204, 304};
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::vector<float> at_region = Gaussian(kValues, seed);
    for (std::size_t at = 0; at < kValues; ++at) {
      const float slow = at < seams[1] ? (at < 2 * kBlockValues ? 1 : 1.01F) : 0;
      at_region[at] = at < seams[0] ? 50 * at_region[at] * static_cast<float>((at + 1) % 2) : slow;
    }
    std::vector<float> at_owner(kValues);
    std::vector<float> arrived(kValues);
    for (int run = 0; run < 12; ++run) {
      AddDecoded(EncodeTensors({1.2}, at_region, {seams, 0}), 1, at_owner);
      AddDecoded(EncodeTensors({1.2}, at_owner, {seams, 0}), 1, arrived);
    }
    for (std::size_t at = seams[0]; at < seams[1]; ++at) ASSERT_NEAR(arrived[at], 1, 0.3) << seed;
  }
}

TEST(Codec, ADamagedListOfQuietStretchesIsRefused) {
  const Bytes encoded = MixedPace().Step(1.2, 1);
  const auto passes_with = [&](std::size_t at, int value) {
    Bytes damaged = encoded;
    damaged[at] = static_cast<std::byte>(value);
    return Inspect(damaged, MixedPace::kValues).ok();
  };
  EXPECT_TRUE(passes_with(6, 1));
  EXPECT_FALSE(passes_with(6, 200));  // The first stretch's shift.
  EXPECT_FALSE(passes_with(3, 255));  // It begins after its end.
  EXPECT_FALSE(passes_with(1, 255));  // The list's length.
  EXPECT_FALSE(Inspect(ByteView(encoded).first(4), kBlockValues).ok());
}

TEST(Codec, LosslessLosesNothing) {
  const std::vector<float> values = EveryMagnitude(kCount, 8);
  std::vector<float> residual = values;
  EXPECT_EQ(Decode(Encode(kLossless, residual), kCount), values);
  EXPECT_THAT(residual, Each(0.0F));
}

}  // namespace
}  // namespace headwater
