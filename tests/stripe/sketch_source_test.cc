#include "global/stripe/sketch_source.h"

#include <gtest/gtest.h>

#include <cmath>

#include "main/known_bug.h"
#include "numeric/kernels.h"
#include "numeric/samples.h"

namespace headwater {
namespace {

// One shard of a model that moves on, and a peer that adds the frames that reach it.
class SketchCoderTest : public testing::Test {
 protected:
  SketchCoderTest() {
    rule_.set_rate(0.5F);
    rule_.set_momentum(0.8F);
    rule_.set_look_ahead(0.4F);
    std::vector<float> first = Gaussian(layout_->values(), 0);
    Scale(100, first);
    EXPECT_TRUE(model_.Load(layout_, 0, FirstPayload(*layout_, first)).ok());
  }

  void Step() {
    std::vector<float> change = Gaussian(layout_->values(), model_.version().value().number + 1);
    Shards step;
    for (std::uint32_t shard = 0; shard < layout_->shards(); ++shard) {
      step.push_back(MakeBlob(Encode(kLossless, layout_->shard(shard).Of(change))));
    }
    model_.Apply(step, rule_);
  }

  SketchCoder::Frame Next(double bits) { return coder_.Next(model_, rule_, 0, held_, bits); }

  proto::SketchFrame Take(double bits) {
    const SketchCoder::Frame frame = Next(bits);
    if (frame.header.after() == 0) std::ranges::fill(sketch_, 0.0F);
    EXPECT_TRUE(AddIfValid(*frame.body, 1, sketch_));
    held_ = frame.header.name();
    return frame.header;
  }

  double Error() {
    Floats gap = sketch_;
    AddScaled(layout_->shard(0).Of(model_.weights()), -1, gap);
    AddScaled(layout_->shard(0).Of(model_.momentum()), -rule_.look_ahead(), gap);
    return std::sqrt(SumOfSquares(gap));
  }

  std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {1 << 18}}}));
  proto::OuterRule rule_;
  GlobalModel model_;
  SketchCoder coder_;
  Floats sketch_ = Floats(layout_->shard(0).count, 0.0F);
  std::uint64_t held_ = 0;
};

TEST_F(SketchCoderTest, AThirdOfABitFollowsTheModelAndKnowsItsError) {
  for (int pass = 0; pass < 10; ++pass) Take(1.2);
  for (int version = 1; version <= 40; ++version) {
    Step();
    const proto::SketchFrame frame = Take(0.35);
    EXPECT_NEAR(frame.error(), Error(), 1e-3 * Error());
    EXPECT_LT(frame.error(), 4 * frame.pace()) << version;
  }
}

TEST_F(SketchCoderTest, UnderPlainAveragingThePaceIsThatOfTheLastStep) {
  rule_.Clear();
  rule_.set_rate(1);
  rule_.set_arithmetic(proto::OuterRule::FORMAT_3);
  for (int pass = 0; pass < 10; ++pass) Take(1.2);
  const double step = std::sqrt(sketch_.size());
  Step();
  EXPECT_LT(Take(1.2).pace(), 0.01 * step) << "one such step may end an outage";
  for (int version = 1; version <= 20; ++version) {
    Step();
    const proto::SketchFrame frame = Take(0.35);
    EXPECT_NEAR(frame.pace(), step, 0.05 * step);
    EXPECT_LT(frame.error(), 4 * frame.pace()) << version;
  }
}

// The peer has had these values since version 0.
TEST(SketchCoder, ValuesThatNeverMoveNeedNoRefining) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {1024}}}));
  GlobalModel model;
  ASSERT_TRUE(model.Load(layout, 0, FirstPayload(*layout, Gaussian(1024, 0))).ok());
  Floats own(layout->shard(0).count);
  const proto::SketchFrame frame =
      SketchCoder().Next(model, {}, 0, 0, 1.2, OfferOwn(model, 0, own)).header;
  const auto allowed = static_cast<float>(ClusterConfig().max_staleness + 1);
  EXPECT_LE(frame.error(), allowed * frame.pace());
}

bool DecayedValuesNeedNoRefining(bool has_the_peers_version) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {1024}}}));
  std::vector<float> weights = Gaussian(1024, 0);
  GlobalModel model;
  EXPECT_TRUE(model.Load(layout, 0, FirstPayload(*layout, weights)).ok());
  Floats then(layout->shard(0).count);
  const SketchOffer own = OfferOwn(model, 0, then);
  if (!has_the_peers_version) then.clear();
  Scale(1 - 1e-5F, weights);
  EXPECT_TRUE(model.Load(layout, 0, FirstPayload(*layout, weights)).ok());
  const proto::SketchFrame frame = SketchCoder().Next(model, {}, 0, 0, 1.2, own, then).header;
  return frame.error() <= static_cast<float>(ClusterConfig().max_staleness + 1) * frame.pace();
}

TEST(SketchCoder, ValuesThatOnlyDecayNeedNoRefining) {
  EXPECT_TRUE(DecayedValuesNeedNoRefining(/*has_the_peers_version=*/true));
}

TEST(SketchCoder, KnownBugNorDoTheyOnceThePeersVersionIsGone) {
  const bool need_none = DecayedValuesNeedNoRefining(/*has_the_peers_version=*/false);
  KnownBug([&] { EXPECT_TRUE(need_none); });
}

TEST(SketchCoder, ABufferIsExact) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of(
      {{.name = "w", .shape = {100}}, {.name = "state", .shape = {1}, .buffer = true}}));
  const std::uint32_t shard = layout->shards() - 1;
  SketchCoder coder;
  Floats sketch(layout->shard(shard).count, 0);
  std::uint64_t held = 0;
  const auto follow = [&](float value) {
    GlobalModel model;
    EXPECT_TRUE(model.Load(layout, 0, FirstPayload(*layout, Floats(layout->values(), value))).ok());
    const SketchCoder::Frame& frame = coder.Next(model, {}, shard, held, 1.2);
    if (frame.header.after() == 0) std::ranges::fill(sketch, 0.0F);
    AddDecoded(*frame.body, 1, sketch);
    held = frame.header.name();
    return sketch[0];
  };
  ASSERT_EQ(follow(1e9F), 1e9F);
  for (const float value : {3.0F, 3.0F, 1e9F, 3.0F}) {
    const std::uint64_t before = held;
    EXPECT_EQ(follow(value), value);
    EXPECT_NE(held, before);
  }
}

TEST(SketchCoder, ALargeBufferAllowsNoError) {
  const auto layout = std::make_shared<const Layout>(*Layout::Of(
      {{.name = "w", .shape = {100}}, {.name = "count", .shape = {1}, .buffer = true}}));
  GlobalModel model;
  ASSERT_TRUE(
      model.Load(layout, 0, FirstPayload(*layout, std::vector(layout->values(), 1e9F))).ok());
  const proto::SketchFrame frame =
      SketchCoder().Next(model, {}, layout->shards() - 1, 0, 1.2).header;
  EXPECT_EQ(frame.error(), 0);
  EXPECT_EQ(frame.pace(), 0);
}

TEST(SketchCoder, ATensorWithLargeStepsHidesNoErrorOfAnotherInItsShard) {
  const auto layout = std::make_shared<const Layout>(
      *Layout::Of({{.name = "still", .shape = {512}}, {.name = "lively", .shape = {512}}}));
  ASSERT_EQ(layout->shards(), 1);
  GlobalModel model;
  ASSERT_TRUE(model.Load(layout, 0, FirstPayload(*layout, Gaussian(1024, 0))).ok());
  proto::OuterRule rule;
  rule.set_rate(0.5F);
  rule.set_momentum(0.8F);
  SketchCoder coder;
  proto::SketchFrame frame;
  for (std::uint64_t version = 1; version <= 60; ++version) {
    std::vector<float> change = Gaussian(1024, version);
    Scale(0, std::span(change).first(512));
    model.Apply({MakeBlob(Encode(kLossless, change))}, rule);
    frame = coder.Next(model, rule, 0, frame.name(), 1.2).header;
    if (version == 1) {
      EXPECT_GT(frame.error(), 20 * frame.pace());
    } else if (version > 30) {
      EXPECT_LT(frame.error(), 5 * frame.pace()) << version;
    }
  }
}

TEST_F(SketchCoderTest, ALostFrameIsSentAgainAndALostSourceStartsAnew) {
  Take(1.2);
  const SketchCoder::Frame lost = Next(1.2);
  Step();
  EXPECT_EQ(Take(0.5).name(), lost.header.name());
  EXPECT_NE(Take(1.2).after(), 0);
  coder_ = {};
  const proto::SketchFrame first = Take(1.2);
  EXPECT_EQ(first.after(), 0);
  EXPECT_NEAR(first.error(), Error(), 1e-3 * Error());
}

}  // namespace
}  // namespace headwater
