#include "client/site/weights.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <numeric>
#include <random>

#include "base/runs.h"
#include "client/site/host_arithmetic.h"
#include "numeric/buffer_values.h"
#include "numeric/buffer_writes.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

using testing::Each;
using testing::FloatNear;
using testing::Pointwise;

constexpr Codec kEightBits{8};

std::vector<float> Noise(std::size_t count, float size, unsigned seed) {
  std::mt19937 random(seed);
  std::uniform_real_distribution<float> draw(-size, size);
  std::vector<float> values(count);
  for (float& value : values) value = draw(random);
  return values;
}

// One rank's weights, and the hub's side of their encoding.
struct Rank {
  explicit Rank(const std::vector<Tensor>& tensors)
      : layout(LayoutOf(tensors)),
        packing(*Packing::Of(layout, tensors)),
        runs(HeldRunsOf(packing.held(), layout.parameter_values())),
        weights(layout, packing,
                std::make_unique<HostArithmetic>(*LocalTensors::Of(packing, tensors))) {
    EXPECT_TRUE(weights.Divide(1).ok());
  }

  static Layout LayoutOf(const std::vector<Tensor>& tensors) {
    std::vector<TensorSpec> specs;
    specs.reserve(tensors.size());
    for (const Tensor& tensor : tensors) specs.push_back(tensor.spec);
    return *Layout::Of(specs);
  }

  [[nodiscard]] std::vector<float> Decode(const CodedVector& codes) const {
    std::vector<float> values(layout.values());
    for (std::size_t index = 0; index < runs.size(); ++index) {
      std::vector<float> packed(runs[index].values());
      AddDecoded(codes.run(index), 1, packed);
      const HeldRun& run = runs[index];
      for (std::size_t at = 0, from = 0; at < run.range.count; ++at) {
        if (!run.gaps[at / kBlockValues]) values[run.range.first + at] = packed[from++];
      }
    }
    return values;
  }

  std::vector<float> Seal(Codec codec = kLossless) {
    weights.BeginSeal(codec);
    return Decode(*weights.Seal(++updates, codec, false));
  }

  // What the next update makes of a model whose values are all 7.
  std::vector<float> Snapshot(std::size_t count) {
    std::vector<float> values(layout.values(), 7);
    ApplyWrites(Seal(), values);
    values.resize(count);
    return values;
  }

  std::shared_ptr<CodedVector> Model(std::vector<float> values, Codec codec = kLossless) {
    values.resize(layout.values());
    auto codes = weights.RoomForModel(codec);
    for (std::size_t index = 0; index < runs.size(); ++index) {
      std::vector<float> packed;
      const HeldRun& run = runs[index];
      for (std::size_t at = 0; at < run.range.count; ++at) {
        if (!run.gaps[at / kBlockValues]) packed.push_back(values[run.range.first + at]);
      }
      codes->Set(index, packed);
    }
    return codes;
  }

  Layout layout;
  Packing packing;
  std::vector<HeldRun> runs;
  Weights weights;
  std::uint64_t updates = 0;
};

template <typename T>
Tensor Whole(std::string name, std::vector<T>& values, DType dtype = DType::kFloat32,
             bool buffer = false) {
  return {{std::move(name), {values.size()}, dtype, buffer}, values.data(), 0, values.size()};
}

TEST(Weights, FollowsTheUpdateRuleWhateverTheOrderOfEvents) {
  constexpr std::size_t kValues = 40'064;
  std::vector<float> x = Noise(kValues, 1, 1);
  Rank rank({{{"a", {77}}, x.data(), 0, 77}, {{"b", {kValues - 77}}, &x[77], 0, kValues - 77}});
  std::vector<float> model = x;
  std::vector<float> unsent(kValues);
  std::deque<std::vector<float>> unsettled;
  std::mt19937 random(2);
  for (unsigned event = 0; event < 400; ++event) {
    const std::vector<float> noise = Noise(kValues, 0.01F, event);
    if (const auto kind = random() % 5; kind == 0) {
      AddScaled(noise, 1, x);
      AddScaled(noise, 1, unsent);
    } else if (kind == 1) {
      AddScaled(unsettled.emplace_back(rank.Seal(kEightBits)), -1, unsent);
      ASSERT_THAT(unsent, Each(FloatNear(0, 1e-3F)));
    } else if (kind == 2) {
      rank.weights.Merge();
      std::vector<float> expected = model;
      AddScaled(unsent, 1, expected);
      for (const auto& update : unsettled) AddScaled(update, 1, expected);
      ASSERT_THAT(x, Pointwise(FloatNear(2e-5F), expected));
    } else {
      if (!unsettled.empty() && random() % 4 != 0) unsettled.pop_front();
      const std::uint64_t settled = rank.updates - unsettled.size();
      const auto difference = rank.Model(noise, kEightBits);
      AddScaled(rank.Decode(*difference), 1, model);
      if (kind == 3) {
        rank.weights.TakeDifference(difference, settled);
      } else {
        rank.weights.TakeWhole(rank.Model(model), settled);
      }
    }
  }
  EXPECT_EQ(rank.Decode(*rank.weights.CopyOfModel()), model);
}

TEST(Weights, ASlowTensorIsSentFromABlockThatItSharesWithAFastOne) {
  std::vector<float> fast(100);
  std::vector<float> slow(10);
  Rank rank({Whole("fast", fast), Whole("slow", slow)});
  std::ranges::copy(Noise(fast.size(), 1, 1), fast.begin());
  std::ranges::fill(slow, 1e-3F);
  const std::vector<float> sent = rank.Seal({4});
  EXPECT_THAT(std::vector(&sent[100], &sent[110]), Each(FloatNear(1e-3F, 2e-4F)));
}

TEST(Weights, ARankTouchesAndSendsOnlyWhatItHolds) {
  constexpr std::uint64_t kFirst = 20'001;
  std::vector<float> x(300, 1);
  Rank rank({{{"w", {60'000}}, x.data(), kFirst, x.size()}});
  rank.weights.TakeWhole(rank.Model(std::vector<float>(60'000, 5)), 0);
  for (float& value : x) value += 2;

  std::vector<float> expected(rank.layout.values());
  std::fill_n(&expected[kFirst], x.size(), 2);
  EXPECT_EQ(rank.Seal(), expected);
  std::fill_n(&expected[kFirst], x.size(), 5);
  EXPECT_EQ(rank.Decode(*rank.weights.CopyOfModel()), expected);
  rank.weights.Merge();
  EXPECT_THAT(x, Each(7));
}

TEST(Weights, ChangesBelowOneStepOfANarrowTypeAddUpAndRoundingIsNotSent) {
  for (const DType dtype : {DType::kBFloat16, DType::kFloat16}) {
    std::vector<std::uint16_t> x(128);
    std::vector<float> values(128, 1);
    Narrow(values, dtype, x.data());
    Rank rank({Whole("w", x, dtype)});
    for (int round = 0; round < 2048; ++round) {
      rank.weights.TakeDifference(rank.Model(std::vector<float>(128, 0x1p-13F)), rank.updates);
      rank.weights.Merge();
      ASSERT_THAT(rank.Seal(), Each(0));
    }
    Widen(dtype, x.data(), values);
    EXPECT_THAT(values, Each(1.25F));
  }
}

TEST(Weights, ReportedDecayIsInNoUpdateHoweverSealsAndMergesAlternate) {
  const std::vector<float> first = Noise(2 * kRunValues, 1, 1);
  std::vector<float> decayed = first;
  std::vector<float> plain = Noise(100, 1, 2);
  Rank rank({Whole("decayed", decayed), Whole("plain", plain)});
  std::mt19937 random(1);
  for (int step = 0; step < 100; ++step) {
    Scale(1 - 1e-3F, decayed);
    EXPECT_THAT(rank.weights.ReportDecay(std::vector{1e-3F, 0.0F}),
                testing::ElementsAre(FloatNear(1e-3F, 3e-5F), 0));
    if (random() % 2 == 0) {
      rank.weights.TakeDifference(rank.Model({}), rank.updates);
      rank.weights.Merge();
      ASSERT_THAT(decayed, Pointwise(FloatNear(1e-5F), first));
    }
    if (random() % 2 == 0) {
      ASSERT_THAT(rank.Seal(kEightBits), Each(FloatNear(0, 1e-5F)));
    }
  }
}

TEST(Weights, DecayThatANarrowTypeRoundsAwayIsNotGivenBack) {
  std::vector<std::uint16_t> x(128);
  Narrow(std::vector<float>(128, 1), DType::kBFloat16, x.data());
  Rank rank({Whole("w", x, DType::kBFloat16)});
  EXPECT_THAT(rank.weights.ReportDecay(std::vector{1e-3F}), Each(0));
  EXPECT_THAT(rank.Seal(), Each(0));
  Narrow(std::vector<float>(128, 1 - 0x1p-6F), DType::kBFloat16, x.data());
  EXPECT_THAT(rank.weights.ReportDecay(std::vector{0x1p-6F}), Each(0x1p-6F));
  EXPECT_THAT(rank.Seal(), Each(FloatNear(0, 1e-6F)));
}

TEST(Weights, DecayThatIsRoundedWithNoBiasIsGivenBackHoweverSmall) {
  std::vector<std::uint16_t> x(128);
  Narrow(std::vector<float>(128, 1), DType::kBFloat16, x.data());
  Rank rank({Whole("w", x, DType::kBFloat16)});
  EXPECT_THAT(rank.weights.ReportDecay(std::vector{1e-3F}, Rounding::kUnbiased), Each(1e-3F));
  EXPECT_THAT(rank.Seal(), Each(FloatNear(1e-3F, 1e-5F)));
}

TEST(Weights, AMergeAfterALongOutageGivesOnlyALittleDecayBack) {
  std::vector<float> x(128, 1);
  Rank rank({Whole("w", x)});
  float left_to_hub = 0;
  for (int step = 0; step < 1000; ++step) {
    left_to_hub += rank.weights.ReportDecay(std::vector{0.01F})[0];
  }
  rank.weights.TakeDifference(rank.Model({}), 0);
  rank.weights.Merge();
  EXPECT_LT(left_to_hub, 0.1);
  EXPECT_THAT(x, Each(FloatNear(1 / (1 - left_to_hub), 1e-6F)));
}

TEST(Weights, NoMergeTouchesABufferAndEveryUpdateHasAllOfIt) {
  std::vector<float> mean{1, 0};
  std::vector<std::int8_t> position{3};
  Rank rank({Whole("mean", mean, DType::kFloat32, true),
             Whole("position", position, DType::kInt8, true)});
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(rank.Snapshot(3), testing::ElementsAre(1, 0, 3));
    rank.weights.TakeDifference(rank.Model({-5, 6, 9}), rank.updates);
    rank.weights.Merge();
  }
  rank.weights.Reset();
  EXPECT_THAT(mean, testing::ElementsAre(-5, 6));
  EXPECT_THAT(position, Each(9));
}

TEST(Weights, TheNarrowCountOfAnEarlierReleaseKeepsItsLowBitsAtTheSite) {
  constexpr std::int64_t kLarge = (std::int64_t{1} << 40) + 1;
  std::vector<std::int64_t> count{kLarge};
  Rank rank({Whole("count", count, DType::kInt64, true)});
  rank.weights.Reset();
  EXPECT_THAT(rank.Snapshot(1), Each(0x1p40F));
  EXPECT_THAT(count, Each(kLarge));
}

TEST(Weights, ABufferMayChangeWhileItsSealRuns) {
  std::vector<float> mean{1};
  Rank rank({Whole("mean", mean, DType::kFloat32, true)});
  mean[0] = 2;
  rank.weights.BeginSeal(kLossless);
  mean[0] = 10;
  EXPECT_EQ(rank.Decode(*rank.weights.Seal(++rank.updates, kLossless, false))[0], 2);
  EXPECT_EQ(rank.Seal()[0], 10);
}

// What a site with other values gets from a run that began with `values`.
template <typename T>
void ExpectItArrivesBitForBit(std::vector<T> values, DType dtype) {
  std::vector<T> others(values.size(), T{1});
  Rank first({Whole("table", values, dtype, true)});
  Rank second({Whole("table", others, dtype, true)});
  const std::vector<float> model = first.Decode(*first.weights.CopyOfModel());
  ASSERT_TRUE(std::isfinite(SumOfSquares(model)));
  second.weights.TakeWhole(second.Model(model), 0);
  second.weights.Reset();
  EXPECT_EQ(std::memcmp(values.data(), others.data(), values.size() * sizeof(T)), 0);
  std::vector<float> next = model;
  ApplyWrites(second.Seal(), next);
  // A snapshot may put a stand-in in a value's place, so a later site says what `next` holds.
  std::vector<T> later(values.size(), T{1});
  Rank third({Whole("table", later, dtype, true)});
  third.weights.TakeWhole(third.Model(next), 0);
  third.weights.Reset();
  EXPECT_EQ(std::memcmp(values.data(), later.data(), values.size() * sizeof(T)), 0);
}

TEST(Weights, AConstantBufferOfAnyTypeArrivesBitForBit) {
  std::mt19937_64 random(1);
  const auto integers = [&]<typename T>(T /*type*/) {
    std::vector<T> values{std::numeric_limits<T>::min(), std::numeric_limits<T>::max(), 0};
    while (values.size() < 1000) values.push_back(static_cast<T>(random()));
    return values;
  };
  ExpectItArrivesBitForBit(integers(std::int64_t{}), DType::kExactInt64);
  ExpectItArrivesBitForBit(integers(std::int32_t{}), DType::kInt32);
  ExpectItArrivesBitForBit(integers(std::int16_t{}), DType::kInt16);
  ExpectItArrivesBitForBit(integers(std::int8_t{}), DType::kInt8);
  ExpectItArrivesBitForBit(integers(std::uint8_t{}), DType::kFloat8E4M3);
  ExpectItArrivesBitForBit<double>({0.1, -1e30 / 3, 1e-20 / 3, -0.0, INFINITY}, DType::kFloat64);
  ExpectItArrivesBitForBit<float>({-INFINITY, NAN, -0.0F, -0x1.FFFFFEp127F}, DType::kFloat32);
  ExpectItArrivesBitForBit<std::uint16_t>({0xFC00, 0x8000, 0x0001, 0x7BFF}, DType::kFloat16);
}

TEST(Weights, ACountThatGrowsPast24BitsIsSentExactly) {
  std::vector<std::int64_t> count{0};
  Rank rank({Whole("count", count, DType::kWideInt64, true)});
  count[0] = (1 << 24) + 1;
  const std::vector<float> terms = rank.Snapshot(3);
  EXPECT_EQ(std::accumulate(terms.begin(), terms.end(), 0.0), count[0]);
}

TEST(Weights, ASnapshotHasTheHugeValuesOfTheRunAndSpoilsAnyOther) {
  constexpr float kStandsForInfinity = 0x1.000102p-100F;
  const std::vector<float> least{INFINITY, 2, -3e38F, 1e30F};
  std::vector<float> writes(4);
  const std::vector<float> taken{INFINITY, INFINITY, -3e38F, 3e38F};
  ToSnapshot(DType::kFloat32, std::as_bytes(std::span(least)).data(),
             std::as_bytes(std::span(taken)).data(), writes);
  EXPECT_THAT(writes, testing::ElementsAre(kStandsForInfinity, 2, -3e38F, INFINITY));
}

TEST(Weights, AnFp8BufferMatchesOnlyItsOwnTypeAndAnyOtherFloatMatchesAll) {
  const auto model = [](DType dtype) {
    return std::vector<TensorSpec>{{"scales", {8}, dtype, true}};
  };
  const auto matches = [&](DType run, DType site) {
    return Layout::Of(model(run))->Matches(model(site));
  };
  EXPECT_TRUE(matches(DType::kFloat8E4M3, DType::kFloat8E4M3).ok());
  EXPECT_TRUE(matches(DType::kBFloat16, DType::kFloat32).ok());
  EXPECT_FALSE(matches(DType::kFloat8E4M3, DType::kFloat8E5M2).ok());
  EXPECT_FALSE(matches(DType::kFloat32, DType::kFloat8E5M2).ok());
  EXPECT_THAT(matches(DType::kFloat8E4M3, DType::kFloat32).error().message,
              testing::HasSubstr("F8_E4M3"));
}

TEST(Weights, ABufferMayLeaveInfinityButIsNamedIfItBecomesInfinite) {
  std::vector<float> weight{1};
  std::vector<float> least{INFINITY};
  Rank rank({Whole("w", weight), Whole("least", least, DType::kFloat32, true)});
  least[0] = -3;
  EXPECT_EQ(rank.Seal()[kBlockValues], -3);
  EXPECT_EQ(rank.weights.NameWhatWasNotFinite(), "");
  least[0] = -INFINITY;
  EXPECT_FALSE(std::isfinite(rank.Seal()[kBlockValues]));
  EXPECT_THAT(rank.weights.NameWhatWasNotFinite(), testing::HasSubstr("\"least\""));
}

TEST(Weights, ARankWritesOnlyThePartOfABufferThatItHolds) {
  std::vector<float> values(10, 1);
  Rank rank({{{"mean", {100}, DType::kFloat32, true}, values.data(), 20, values.size()}});
  rank.weights.TakeWhole(rank.Model(std::vector<float>(100, 5)), 0);
  rank.weights.Reset();
  values[3] = 6;
  std::vector<float> expected(kBlockValues);
  std::fill_n(&expected[20], values.size(), 5);
  expected[23] = 6;
  EXPECT_EQ(rank.Seal(), expected);
}

TEST(Weights, ResetForgetsWeightsThatWereNotFinite) {
  std::vector<float> x(256, 1);
  Rank rank({Whole("w", x)});
  x[3] = NAN;
  rank.weights.Seal(++rank.updates, kEightBits, false);
  rank.weights.Reset();
  rank.weights.TakeDifference(rank.Model(std::vector<float>(256, 1)), rank.updates);
  rank.weights.Merge();
  EXPECT_THAT(x, Each(2));
  EXPECT_THAT(rank.Seal(), Each(0));
}

TEST(Weights, SeveralThreadsMergeEveryValueOnce) {
  std::vector<float> x(9'000'000, 1);
  Rank rank({Whole("w", x)});
  rank.weights.TakeDifference(rank.Model(x), 0);
  rank.weights.Merge();
  EXPECT_EQ(std::ranges::count(x, 2), x.size());
}

TEST(CodedVector, RefusesAChunkThatIsMisplacedShortOrNotFinite) {
  const std::vector<Range> runs{{0, 128}, {256, 128}};
  CodedVector sent(runs, 384, kEightBits);
  CodedVector received(runs, 384, kEightBits);
  std::vector<float> values(128, 1);
  sent.Set(0, values);
  sent.Set(1, values);
  proto::Chunk chunk;
  Range left{0, sent.runs()};
  const ByteView body = sent.TakeChunk(left, chunk);
  const auto put = [&](std::uint64_t first, ByteView bytes) {
    Range due{first, received.runs() - first};
    return received.PutChunk(due, chunk, bytes);
  };
  EXPECT_TRUE(put(0, body).ok());
  EXPECT_FALSE(put(1, body).ok());
  EXPECT_FALSE(put(0, body.first(body.size() - 1)).ok());
  values[0] = INFINITY;
  sent.Set(1, values);
  EXPECT_FALSE(put(0, body).ok());
}

}  // namespace
}  // namespace headwater
