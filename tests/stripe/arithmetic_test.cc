#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "global/stripe/predictor.h"
#include "global/stripe/slice_mixer.h"
#include "numeric/buffer_values.h"
#include "numeric/buffer_writes.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

using testing::Each;
using testing::FloatEq;

constexpr std::uint64_t kShardValues = 1024;
constexpr Digest kStep{1, 1};

Blob Constant(float value) {
  Floats values(kShardValues, value);
  return MakeBlob(Encode(kLossless, values));
}

// Two shards of parameters and one of buffers, all 1 in version 0.
class PredictorTest : public testing::Test {
 protected:
  PredictorTest() {
    const auto layout = std::make_shared<const Layout>(
        *Layout::Of({{.name = "w", .shape = {2 * kShardValues}},
                     {.name = "mean", .shape = {kShardValues}, .buffer = true}}));
    EXPECT_TRUE(model_.Load(layout, 0, FirstPayload(*layout, Floats(layout->values(), 1))).ok());
    rule_.set_rate(0.5F);
    rule_.set_momentum(0.5F);
    rule_.set_look_ahead(0.25F);
    rule_.set_arithmetic(proto::OuterRule::FORMAT_3);
    predictor_.Follow({}, {}, 0);
    predictor_.AddDelta(1, 0, Shards(3, Constant(2)));
    predictor_.Expect({{kStep, 1, rule_, /*own_sequence=*/1}}, 0);
  }

  std::vector<float> Revised(std::uint32_t shard) {
    predictor_.Revise([&](std::span<const Tile> tiles, const RegionalStripe::Change& change) {
      for (const Tile& tile : tiles)
        change(tile, tile.values.Of(progress_), tile.values.Of(regional_));
    });
    const auto values = model_.layout()->shard(shard).Of(regional_);
    return {values.begin(), values.end()};
  }

  // G, the region's share of its delta in flight, and of its progress.
  static constexpr float kBefore = 1 + 0.5F * (2 + 8);
  // A slice of 4 makes M = 4 and G = 1 + 0.5 (4 + 0.5 M), and the delta is no longer in flight.
  static constexpr float kAfter = 4 + 0.25F * 4 + 0.5F * 8;

  ClusterConfig config_{.own_share = 0.5F};
  GlobalModel model_;
  Predictor predictor_{config_, model_};
  proto::OuterRule rule_;
  Floats progress_ = Floats(3 * kShardValues, 8);
  Floats regional_ = Floats(3 * kShardValues);
};

TEST_F(PredictorTest, TakesInEachSliceAsItArrivesAndLeavesTheModelAlone) {
  EXPECT_THAT(Revised(0), Each(FloatEq(kBefore)));
  predictor_.AddSlice({kStep, 0, Constant(4)});
  EXPECT_THAT(Revised(0), Each(FloatEq(kAfter)));
  EXPECT_THAT(Revised(1), Each(FloatEq(kBefore)));
  EXPECT_THAT(model_.weights(), Each(1));
}

TEST(Predictor, ShowsNoBufferAheadOfItsVersion) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of(
      {{"ids", {400}, DType::kExactInt64, true}, {"mean", {2000}, DType::kFloat32, true}}));
  ASSERT_TRUE(PassesCutAValue(*layout));
  GlobalModel model;
  Floats regional(layout->values(), 1);
  ASSERT_TRUE(model.Load(layout, 0, FirstPayload(*layout, regional)).ok());
  const ClusterConfig config;
  Predictor predictor(config, model);
  proto::OuterRule rule;
  rule.set_arithmetic(proto::OuterRule::FORMAT_3);
  predictor.Follow({}, rule, 0);
  predictor.Expect({{kStep, 1, rule}}, 0);
  for (const std::uint32_t shard : {0, 1, 2}) predictor.AddSlice({kStep, shard, Constant(4)});
  predictor.Revise([&](std::span<const Tile> tiles, const RegionalStripe::Change& change) {
    Floats progress(regional.size());
    for (const Tile& tile : tiles) change(tile, tile.values.Of(progress), tile.values.Of(regional));
  });
  EXPECT_THAT(regional, Each(1));
  EXPECT_FALSE(PassesCutAValue(*Layout::Of({{"ids", {300}, DType::kExactInt64, true}})));
}

TEST_F(PredictorTest, TakesBackAStepThatIsAbandoned) {
  predictor_.AddSlice({kStep, 0, Constant(4)});
  ASSERT_THAT(Revised(0), Each(FloatEq(kAfter)));
  predictor_.Expect({}, 0);
  EXPECT_THAT(Revised(0), Each(FloatEq(kBefore)));
}

TEST_F(PredictorTest, EndsAlikeWithAndWithoutAPreview) {
  predictor_.AddSlice({kStep, 0, Constant(4)});
  Revised(0);
  model_.Apply(Shards(3, Constant(4)), rule_);
  predictor_.Follow(kStep, rule_, 1);
  EXPECT_THAT(Revised(0), Each(FloatEq(kAfter)));
  EXPECT_THAT(Revised(1), Each(FloatEq(kAfter)));
}

TEST_F(PredictorTest, DropsAPreviewOfAStepThatLostToAnother) {
  predictor_.AddSlice({kStep, 0, Constant(400)});
  Revised(0);
  model_.Apply(Shards(3, Constant(4)), rule_);
  predictor_.Follow({2, 1}, rule_, 1);
  EXPECT_THAT(Revised(0), Each(FloatEq(kAfter)));
}

TEST_F(PredictorTest, EchoesAStepOnceAndDropsTheEchoWithAnAbandonedStep) {
  model_.Apply(Shards(3, Constant(4)), rule_);
  predictor_.Follow(kStep, rule_, 1);
  predictor_.AddDelta(2, 1, Shards(3, Constant(16)));
  constexpr float kUnseen = kAfter + 0.5F * 16;
  ASSERT_THAT(Revised(0), Each(FloatEq(kUnseen)));

  rule_.set_hold(0.5F);
  predictor_.Expect({{{1, 2}, 2, rule_, /*own_sequence=*/2, /*own_share=*/0.125F}}, 1);
  predictor_.AddSlice({{1, 2}, 0, Constant(4)});
  // M = 6 and G = 7.5, and the echo is half of the step.
  constexpr float kGuess = 7.5F + 0.25F * 6 + 0.5F * 4 + 0.5F * 8;
  EXPECT_THAT(Revised(0), Each(FloatEq(0.3F * kUnseen + 0.7F * kGuess)));
  EXPECT_THAT(Revised(0), Each(FloatEq(0.3F * kUnseen + 0.7F * kGuess)));
  predictor_.Expect({}, 1);
  EXPECT_THAT(Revised(0), Each(FloatEq(kUnseen)));
}

TEST_F(PredictorTest, MovesPartOfTheWayForEachVersionButDropsAnAbandonedStepAtOnce) {
  rule_.set_hold(0.75F);
  predictor_.Expect({{{1, 2}, 1, rule_, /*own_sequence=*/1}}, 0);
  Revised(0);
  for (const std::uint32_t shard : {0, 2}) predictor_.AddSlice({{1, 2}, shard, Constant(4)});
  EXPECT_THAT(Revised(0), Each(FloatEq(0.75F * kBefore + 0.25F * kAfter)));
  EXPECT_THAT(Revised(0), Each(FloatEq(0.75F * kBefore + 0.25F * kAfter)));
  EXPECT_THAT(Revised(2), Each(8));  // Buffers are the region's snapshot, and no slice's.
  predictor_.Expect({}, 0);
  EXPECT_THAT(Revised(0), Each(FloatEq(kBefore)));
}

TEST_F(PredictorTest, BuffersAreTheRegionsUntilAVersionSettlesThemAndAnOldDeltaIsNotCountedOn) {
  config_.max_staleness = 1;
  std::ranges::fill(progress_, 0);
  for (std::uint64_t version = 1; version <= 3; ++version) {
    const auto written = static_cast<float>(10 * version);
    model_.Apply({Constant(0), Constant(0), Constant(written)}, rule_);
    predictor_.Follow({2, version}, rule_, 0);
    EXPECT_THAT(Revised(2), Each(2));
  }
  EXPECT_THAT(Revised(0), Each(1));
  model_.Apply({Constant(0), Constant(0), Constant(40)}, rule_);
  predictor_.Follow({2, 4}, rule_, 1);
  EXPECT_THAT(Revised(2), Each(40));
}

TEST_F(PredictorTest, BuffersAreThoseOfTheNewestDeltaInFlight) {
  std::ranges::fill(progress_, 0);
  predictor_.AddDelta(2, 0, Shards(3, Constant(5)));
  EXPECT_THAT(Revised(2), Each(5));
}

TEST_F(PredictorTest, AStoredStepOfFormat2IsAddedToBuffers) {
  rule_.clear_arithmetic();
  model_.Apply(Shards(3, Constant(4)), rule_);
  EXPECT_THAT(model_.layout()->shard(2).Of(model_.weights()), Each(1 + 4));
}

TEST_F(PredictorTest, AClosingVersionBecomesTheModelThatSitesTrainedFrom) {
  model_.Apply(Shards(3, Constant(4)), rule_);
  proto::OuterRule closing;
  closing.set_rate(1);
  closing.set_arithmetic(proto::OuterRule::FORMAT_3);
  closing.set_carry(rule_.look_ahead());
  model_.Apply(Shards(3, Constant(8)), closing);
  EXPECT_THAT(model_.layout()->shard(0).Of(model_.weights()), Each(4 + 0.25F * 4 + 8));
  EXPECT_THAT(model_.layout()->shard(2).Of(model_.weights()), Each(8));
}

// What some slices of Gaussian work miss of its sum, as a share of one's squares.
double MissedByAll(double bits, bool keeps_rests) {
  constexpr std::uint64_t kValues = 3 * kTileValues;
  SliceMixer mixer;
  Floats missed(kValues);
  for (std::uint32_t serial = 1; serial <= 20; ++serial) {
    std::vector<float> values = Gaussian(kValues, serial);
    const Blob piece = MakeBlob(Encode(kLossless, values));
    const Codec codec{.bits = bits, .dither = serial};
    AddDecoded(*piece, 1, missed);
    AddDecoded(*mixer.Mix(7, kValues, codec, {piece}, std::vector{1.0F}).slice, -1, missed);
    mixer.KeepRestsOf(std::vector<std::uint32_t>{keeps_rests ? 7U : 8U});
  }
  return SumOfSquares(missed) / kValues;
}

TEST(SliceMixer, EachSliceCancelsTheNoiseOfTheLastUnlessItsRestWasDropped) {
  EXPECT_LT(MissedByAll(2, /*keeps_rests=*/true), 0.2);
  EXPECT_GT(MissedByAll(2, /*keeps_rests=*/false), 1);
}

TEST(SliceMixer, AClosingSliceTakesTheLastNoiseBack) {
  constexpr std::uint64_t kValues = 8192;
  std::vector<float> values = Gaussian(kValues, 1);
  const Blob piece = MakeBlob(Encode(kLossless, values));
  std::vector<float> missed = Decode(*piece, kValues);
  SliceMixer mixer;
  const Blob last = mixer.Mix(0, kValues, {.bits = 1.2, .dither = 1}, {piece}, {{1.0F}}).slice;
  AddDecoded(*last, -1, missed);
  EXPECT_GT(SumOfSquares(missed), 0.3 * kValues);
  AddDecoded(*mixer.Mix(0, kValues, {.bits = 8, .dither = 2}, {}, {}, {}, /*closing=*/true).slice,
             -1, missed);
  EXPECT_LT(SumOfSquares(missed), 1e-4 * kValues);
}

TEST(SliceMixer, APieceThatIsBadInOneTileLeavesNoTraceInTheOthers) {
  constexpr std::uint64_t kValues = 3 * kTileValues;
  std::vector<float> values = Gaussian(kValues, 1);
  const Blob good = MakeBlob(Encode(kLossless, values));
  values.back() = NAN;
  const Blob bad = MakeBlob(Encode(kLossless, values));
  const std::vector shares{0.5F, 0.5F};
  SliceMixer mixer;
  EXPECT_EQ(mixer.Mix(0, kValues, {.bits = 1.2, .dither = 1}, {good, bad}, shares).bad_piece, 1);
  const Blob left = mixer.Mix(0, kValues, kLossless, {}, {}).slice;
  EXPECT_THAT(Decode(*left, kValues), Each(testing::FloatNear(0, 1e-6)));
}

// The nearest floats of these values differ, and shards end among the floats of some.
TEST(SliceMixer, AFloat64IsExactlyThatOfTheFirstHeaviestDelta) {
  constexpr std::uint64_t kCount = 1000;
  const Layout layout = *Layout::Of({{"x", {kCount}, DType::kFloat64, true}});
  Floats mixed(layout.values());
  for (std::uint32_t shard = 0; shard < layout.shards(); ++shard) {
    const Range range = layout.shard(shard);
    Shards pieces;
    for (const double value : {1e9 + 33, 1e9 + 31.6, 1e9 + 97}) {
      const std::vector<double> buffer(kCount, value);
      Floats terms(layout.values());
      ToTerms(DType::kFloat64, std::as_bytes(std::span(buffer)).data(), layout.tensor(0).Of(terms));
      std::ranges::transform(terms, terms.begin(), WriteOf);
      pieces.push_back(MakeBlob(Encode(kLossless, range.Of(terms))));
    }
    const Blob slice =
        SliceMixer::MixBuffers(layout.PickedIn(range), pieces, std::vector{0.2F, 0.4F, 0.4F}).slice;
    ApplyWrites(Decode(*slice, range.count), range.Of(mixed));
  }
  std::vector<double> values(kCount);
  FromTerms(layout.tensor(0).Of(mixed), DType::kFloat64,
            std::as_writable_bytes(std::span(values)).data());
  EXPECT_THAT(values, Each(1e9 + 31.6));
}

TEST(SliceMixer, ABufferBecomesTheMeanOfItsWritersWhateverTheirSharesAddUpTo) {
  const auto piece = [](Floats writes) {
    writes.resize(kBlockValues);
    return MakeBlob(Encode(kLossless, writes));
  };
  const Shards pieces{piece({0.1F, 2, 0, kWrittenZero}), piece({0.1F, 6, 3, kWrittenZero})};
  const Blob slice =
      SliceMixer::MixBuffers(std::vector<bool>(kBlockValues), pieces, std::vector{1.2F, 0.4F})
          .slice;
  Floats values(kBlockValues, 1);
  ApplyWrites(Decode(*slice, kBlockValues), values);
  EXPECT_THAT(std::span(values).first(5), testing::ElementsAre(0.1F, FloatEq(3), 3, 0, 1));
  EXPECT_EQ(SliceMixer::MixBuffers(std::vector<bool>(kBlockValues), {pieces[0], Constant(1)},
                                   std::vector{1.F, 1.F})
                .bad_piece,
            1);
}

TEST(SliceMixer, NamesAPieceThatDoesNotDecode) {
  const auto mixed =
      SliceMixer().Mix(0, kShardValues, kLossless, {Constant(1), MakeBlob(Bytes(3, std::byte{7}))},
                       std::vector{0.5F, 0.5F});
  EXPECT_EQ(mixed.slice, nullptr);
  EXPECT_EQ(mixed.bad_piece, 1);
}

}  // namespace
}  // namespace headwater
