// The dithered codec: its errors are noise, within what it states, and its runs fit their room.
#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <map>
#include <numeric>

#include "numeric/codec.h"
#include "numeric/feedback.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

using Values = std::vector<float>;

constexpr std::array kRates{0.5, 1.0, 1.2, 1.75, 2.5, 4.0, 8.0};

Codec Dithered(double bits, std::uint64_t seed) { return {.bits = bits, .dither = seed}; }

Values Changed(Values values, const std::function<float(std::size_t, float)>& change) {
  for (std::size_t at = 0; at < values.size(); ++at) values[at] = change(at, values[at]);
  return values;
}

Values Masked(std::size_t count, double zeros, unsigned seed) {
  std::mt19937 random(seed);
  std::bernoulli_distribution is_zero(zeros);
  return Changed(Gaussian(count, seed), [&](auto, float x) { return is_zero(random) ? 0 : x; });
}

std::map<std::string, Values> Inputs(std::size_t count) {
  const Values normal = Gaussian(count, 1);
  return {
      {"Gaussian", normal},
      {"heavy", HeavyTailed(count, 1)},
      {"uneven rows", UnevenRows(count, 1)},
      {"constant", Values(count, 0.3F)},
      {"zeros", Values(count, 0)},
      {"a few zeros", Masked(count, 0.02, 1)},
      {"half zeros", Masked(count, 0.5, 1)},
      {"sparse", Masked(count, 0.98, 1)},
      {"idle rows", Changed(normal, [](auto at, float x) { return at / 50 % 3 == 0 ? x : 0; })},
      {"spikes", Changed(normal, [](auto at, float x) { return at % 97 == 0 ? 1e4F * x : x; })},
      {"wild blocks",
       Changed(normal,
               [](auto at, float x) { return at / 128 % 2 == 0 ? 1e30F * x : 1e-25F * x; })},
      {"wild rows",
       Changed(normal, [](auto at, float x) { return at / 13 % 2 == 0 ? 1e30F * x : 1e-25F * x; })},
  };
}

// Returns what the run decodes to.
Values ExpectSound(Codec codec, const Values& values) {
  Values left = values;
  const Bytes run = Encode(codec, left);
  EXPECT_LE(run.size(), MaxEncodedBytes(codec, values.size()));
  Values decoded = Decode(run, values.size());
  const Result<double> squares = Inspect(run, values.size());
  EXPECT_NEAR(squares.ok() ? *squares : -1, SumOfSquares(decoded), 1e-6 * SumOfSquares(decoded));
  Values bounds(values.size());
  EXPECT_TRUE(NoiseOf(run, values.size(), bounds).ok());
  for (std::size_t at = 0; at < values.size(); ++at) {
    const bool within = std::abs(left[at]) <= bounds[at] * 1.00001 + 1e-6 * std::abs(values[at]);
    if (within && left[at] == values[at] - decoded[at] && (values[at] != 0 || decoded[at] == 0)) {
      continue;
    }
    ADD_FAILURE() << values[at] << " at " << at << " gave " << decoded[at] << " and left "
                  << left[at] << ", under a bound of " << bounds[at];
    break;
  }
  return decoded;
}

TEST(Dither, RunsFitTheirRoomKeepZerosAndStayWithinTheirBounds) {
  for (const std::size_t blocks : {1, 3, 40, 512, 600}) {
    auto inputs = Inputs(blocks * kBlockValues);
    inputs["every magnitude"] = EveryMagnitude(blocks * kBlockValues, 1);
    for (const auto& [name, values] : inputs) {
      for (const double bits : kRates) {
        SCOPED_TRACE(testing::Message() << name << ", " << blocks << " blocks, " << bits);
        ExpectSound(Dithered(bits, blocks), values);
      }
    }
  }
}

TEST(Dither, EachValuesErrorIsZeroOnAverageAndHasTheStatedEnergy) {
  constexpr std::size_t kCount = 3 * kBlockValues;
  constexpr int kDraws = 1500;
  for (const auto& [name, values] : Inputs(kCount)) {
    for (const double bits : {0.5, 1.2, 2.5, 8.0}) {
      SCOPED_TRACE(testing::Message() << name << " at " << bits);
      std::vector<double> errors(kCount);
      std::vector<double> bound_squares(kCount);
      double energy = 0;
      double stated = 0;
      for (int draw = 0; draw < kDraws; ++draw) {
        Values left = values;
        Values bounds(kCount);
        stated += *NoiseOf(Encode(Dithered(bits, draw), left), kCount, bounds);
        energy += SumOfSquares(left);
        for (std::size_t at = 0; at < kCount; ++at) {
          errors[at] += left[at];
          bound_squares[at] += std::pow(bounds[at], 2);
        }
      }
      // An error's deviation is at most its bound over the root of 3.
      double along = 0;
      for (std::size_t at = 0; at < kCount; ++at) {
        if (bound_squares[at] == 0) continue;
        const double deviations = errors[at] / std::sqrt(bound_squares[at] / 3);
        ASSERT_LT(std::abs(deviations), 5.5) << at;
        along += values[at] > 0 ? deviations : -deviations;
      }
      EXPECT_LT(std::abs(along), 4.5 * std::sqrt(kCount)) << "the values shrink or grow";
      // One value may hold all the energy, and its squared error deviates by 0.9 of its mean.
      const double chance = 4 * 0.9 / std::sqrt(kDraws);
      EXPECT_LE(energy, (1 + chance) * stated);
      if (std::ranges::count(values, 0) == 0) {
        EXPECT_GE(energy, (1 - chance) * stated);
      }
    }
  }
}

TEST(Dither, OtherSeedsAndOtherTilesHaveOtherNoise) {
  const Values tile = Gaussian(kTileValues, 1);
  const auto noise = [&](std::uint64_t seed, std::uint64_t first) {
    Values left = tile;
    EncodeTensors(Dithered(1.2, seed), left, {.first = first});
    return left;
  };
  const Values one = noise(1, 0);
  for (const Values& other : {noise(2, 0), noise(1, kTileValues)}) {
    EXPECT_LT(std::abs(std::inner_product(one.begin(), one.end(), other.begin(), 0.0)),
              0.02 * SumOfSquares(one));
  }
}

TEST(Dither, LargeRunsTakeTheirBitsAndComeNearTheLeastNoise) {
  const Values values = UnevenRows(8 * kTileValues, 1);
  for (const auto& [bits, most_noise] :
       std::map<double, double>{{1, 0.72}, {1.2, 0.5}, {2, 0.125}, {4, 0.0072}, {8, 2.9e-5}}) {
    Values left = values;
    const Bytes run = Encode(Dithered(bits, 1), left);
    const double taken = 8.0 * static_cast<double>(run.size()) / static_cast<double>(values.size());
    EXPECT_NEAR(*NoiseOf(run, values.size()) / SumOfSquares(left), 1, 0.03);
    EXPECT_LE(taken, bits);
    EXPECT_GE(taken, 0.97 * bits);
    EXPECT_LE(SumOfSquares(left), most_noise * SumOfSquares(values)) << bits;
  }
}

// The share of `part`'s energy that its error has, over many dithers.
double NoiseIn(const Values& values, Range part, Seams seams) {
  constexpr int kDraws = 50;
  double noise = 0;
  for (int draw = 0; draw < kDraws; ++draw) {
    Values left = values;
    EncodeTensors(Dithered(1.2, draw), left, seams);
    noise += SumOfSquares(part.Of(left)) / kDraws;
  }
  return noise / SumOfSquares(part.Of(values));
}

TEST(Dither, AQuietTensorOrRowDoesNotDrownBesideLoudOnes) {
  for (const Range quiet :
       {Range{1000, 1}, {1000, 7}, {1000, 32}, {1070, 32}, {1100, 100}, {1022, 64}}) {
    Values values = Gaussian(32 * kBlockValues, 1);
    Scale(1e-3F, quiet.Of(values));
    const std::array seams{quiet.first + 640, quiet.end() + 640};
    EXPECT_LT(NoiseIn(values, quiet, {seams, 640}), 1) << quiet.count << " values of a tensor";
    if (quiet.count < 32) continue;
    // With no seam to go by, a neighbour that happens to be small may count as part of the row.
    EXPECT_LT(NoiseIn(values, quiet, {}), 2) << quiet.count << " values of a row";
  }
}

TEST(Dither, ValuesThatAreNotFiniteGiveARunThatIsRefused) {
  for (const float bad : {NAN, INFINITY, -INFINITY}) {
    Values values = Gaussian(1024, 1);
    values[700] = bad;
    const Bytes run = Encode(Dithered(1.2, 1), values);
    EXPECT_FALSE(Inspect(run, values.size()).ok());
    EXPECT_FALSE(NoiseOf(run, values.size()).ok());
  }
}

TEST(Dither, DamagedRunsAreRefusedOrDecodeToFiniteValues) {
  std::mt19937 random(1);
  for (auto& [name, values] : Inputs(4 * kBlockValues)) {
    for (const double bits : {1.2, 8.0}) {
      Values left = values;
      const Bytes run = Encode(Dithered(bits, 1), left);
      for (std::size_t size = 0; size < run.size(); ++size) {
        EXPECT_FALSE(Inspect(ByteView(run).first(size), values.size()).ok());
        Bytes damaged = run;
        damaged[size] ^= static_cast<std::byte>(1 << random() % 8);
        Values sum(values.size());
        const bool valid = AddIfValid(damaged, 1, sum);
        EXPECT_EQ(valid, Inspect(damaged, values.size()).ok());
        EXPECT_TRUE(!valid || std::isfinite(SumOfSquares(sum)));
      }
    }
  }
}

// One sender's runs, and how far their sum is from that of its work.
struct Stream {
  Values Send(const Values& work) {
    const Bytes run = feedback.Encode(Dithered(bits, ++runs), work, rest, {});
    Values decoded = Decode(run, work.size());
    AddScaled(decoded, 1, error);
    AddScaled(work, -1, error);
    return decoded;
  }

  static constexpr std::size_t kCount = 64 * kBlockValues;
  double bits = 1.2;
  unsigned runs = 0;
  Values rest = Values(kCount);
  Values error = Values(kCount);
  Feedback feedback;
};

TEST(Feedback, KeepsTheNoiseOfManyRunsToThatOfOne) {
  Stream stream;
  for (int run = 0; run < 100; ++run) stream.Send(Gaussian(Stream::kCount, run));
  EXPECT_LT(SumOfSquares(stream.error), 0.7 * Stream::kCount);
}

TEST(Feedback, LetsNoNoisePileUpBelowOneBit) {
  Stream stream{0.9};
  for (int run = 0; run < 100; ++run) stream.Send(Gaussian(Stream::kCount, run));
  EXPECT_LT(SumOfSquares(stream.error), 2.0 * Stream::kCount);
}

TEST(Feedback, IsStableAndUnbiasedAtEveryRateWithRestsDroppedAtRandom) {
  for (const double bits : {0.25, 0.5, 0.8, 1.2, 4.0, 32.0}) {
    Stream stream{bits};
    const Values work = UnevenRows(Stream::kCount, 1);
    constexpr int kRuns = 200;
    for (int run = 0; run < kRuns; ++run) {
      stream.Send(work);
      ASSERT_LT(SumOfSquares(stream.rest), 4 * SumOfSquares(work)) << bits;
      if (run % 7 == 0) std::ranges::fill(stream.rest, 0.0F);
    }
    const double along = std::inner_product(work.begin(), work.end(), stream.error.begin(), 0.0);
    EXPECT_LT(std::abs(along), 0.02 * kRuns * SumOfSquares(work)) << bits;
  }
}

// As sites do that converge within a period: each run's work takes back most of the error.
TEST(Feedback, HalfOfItLetsNoiseFadeThatTheWorkUndoes) {
  const auto error_after = [](bool half_feedback, float undone) {
    Values error = Gaussian(Stream::kCount, 1);
    Values rest(error.size());
    Feedback feedback;
    for (std::uint64_t run = 0; run < 20; ++run) {
      Values work = error;
      Scale(-undone, work);
      const Codec codec{.bits = 1.2, .half_feedback = half_feedback, .dither = run};
      AddDecoded(feedback.Encode(codec, work, rest, {}), 1, error);
    }
    return SumOfSquares(error) / Stream::kCount;
  };
  EXPECT_LT(error_after(true, 0.7F), 0.01);
  EXPECT_LT(error_after(true, 0.9F), 0.01);
  EXPECT_GT(error_after(false, 0.9F), 1);
}

TEST(Feedback, NoiseEndsWhereWorkHasEnded) {
  struct Case {
    const char* name;
    std::function<bool(std::size_t)> stops;
    int runs;  // That may still move such a value.
  };
  for (const Case& each : {Case{"all", [](auto) { return true; }, 0},
                           Case{"a mask", [](auto at) { return at % 3 == 0; }, 1},
                           Case{"rows", [](auto at) { return at / 256 % 2 == 0; }, 60}}) {
    for (const double bits : {0.5, 1.2, 8.0}) {
      Stream stream{bits};
      for (int run = 0; run < 10; ++run) stream.Send(Gaussian(Stream::kCount, run));
      const Values work = Changed(Gaussian(Stream::kCount, 10),
                                  [&](auto at, float x) { return each.stops(at) ? 0 : x; });
      for (int run = 0; run < each.runs; ++run) stream.Send(work);
      const Values moved =
          Changed(stream.Send(work), [&](auto at, float x) { return each.stops(at) ? x : 0; });
      EXPECT_EQ(SumOfSquares(moved), 0) << each.name << " at " << bits;
    }
  }
}

TEST(Feedback, LetsNoNoisePileUpInNarrowRowsOfUnevenSizes) {
  for (const std::size_t width : {4, 8, 16, 32}) {
    for (const std::size_t busy_of_ten : {1, 2, 5, 8, 9}) {
      std::mt19937 random(1);
      Values sizes(Stream::kCount / width);
      for (float& size : sizes) size = random() % 10 < busy_of_ten ? 1 : 0.01F;
      Stream stream;
      for (int run = 0; run < 30; ++run) {
        stream.Send(Changed(Gaussian(Stream::kCount, run),
                            [&](auto at, float x) { return sizes[at / width] * x; }));
      }
      AddScaled(stream.rest, 1, stream.error);
      EXPECT_LT(SumOfSquares(stream.error), 0.01 * Stream::kCount) << width << " " << busy_of_ten;
    }
  }
}

TEST(Feedback, ARowThatMovedOnceEndsNearlyExact) {
  Stream stream;
  const Range row{1024, 256};
  stream.Send(Gaussian(Stream::kCount, 0));
  for (int run = 1; run < 30; ++run) {
    Values work = Gaussian(Stream::kCount, run);
    Scale(0, row.Of(work));
    stream.Send(work);
  }
  EXPECT_LT(SumOfSquares(row.Of(stream.error)), 1e-4 * static_cast<double>(row.count));
}

TEST(Feedback, AFewSmallChangesBesideBusyValuesArriveAtOnceAndEndNearlyExact) {
  Stream stream;
  const Range rare{1100, 10};
  for (int run = 0; run < 10; ++run) {
    Values work = Gaussian(Stream::kCount, run);
    std::fill_n(&work[1024], 512, 0.0F);
    if (run == 0) std::ranges::fill(rare.Of(work), 0.01F);
    stream.Send(work);
    for (const float error : rare.Of(stream.error)) {
      EXPECT_LT(std::abs(error), run < 9 ? 0.0025 : 0.0005);
    }
  }
}

TEST(Feedback, TheNoiseOfIdleRowsLeavesMostBitsToThoseThatMove) {
  constexpr std::size_t kRow = 2 * kBlockValues;
  Stream stream;
  Values work;
  for (std::size_t run = 0; run < 20; ++run) {
    work = Changed(Gaussian(Stream::kCount, run),
                   [run](auto at, float x) { return at / kRow % 4 == run % 4 ? x : 0; });
    stream.Send(work);
  }
  // With 1.2 bits for each row, the rows that moved last would have 0.43 alone.
  EXPECT_LT(SumOfSquares(stream.error), 0.06 * SumOfSquares(work));
}

}  // namespace
}  // namespace headwater
