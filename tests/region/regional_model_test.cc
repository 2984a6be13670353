#include "region/head/regional_model.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <numeric>
#include <random>

#include "base/runs.h"
#include "region/stripe/stripe_model.h"
#include "region/stripe/upload.h"

namespace headwater::regional {
namespace {

using testing::Each;

// The head's model, with three stripes that make its passes at once.
class RegionalModelTest : public testing::Test {
 protected:
  static constexpr std::uint32_t kStripes = 3;

  void Start(int bits, std::uint64_t values = 40'064) {
    layout_ = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {values}}}));
    const ClusterConfig config{.lan_bits = bits, .model_bits = bits, .stripes = kStripes};
    model_.emplace(config, 1, [](const std::string&) { return false; });
    for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
      stripes_.emplace_back(config, stripe).Reset(*layout_);
    }
    Adopt(0);
    Run(model_->Start());
  }

  void Adopt(std::uint64_t version) { model_->Adopted(layout_, {version}, {}); }

  SiteUpdate UpdateOf(std::vector<float> values, std::uint64_t tokens, std::uint64_t steps = 4) {
    SiteUpdate update{.id = staged_.size(),
                      .site = std::to_string(staged_.size()),
                      .sources = {{1, 1}},
                      .layout = layout_,
                      .tokens = tokens,
                      .steps = steps};
    staged_.emplace_back();
    for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
      for (const Range& run : RunsOf(*layout_, {layout_->StripeValues(stripe, kStripes)})) {
        Bytes body = Encode(kLossless, run.Of(values));
        update.squares.parameters += *Inspect(body, run.count);
        staged_.back()[stripe].chunks.push_back({{{run, {0, body.size()}}}, std::move(body)});
      }
    }
    return update;
  }

  // Adds the model that the pass makes, if any, to `sum`.
  std::optional<Publication> Run(const proto::RegionPass& pass, std::vector<float>* sum = nullptr) {
    PassResult result;
    for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
      StripeModel::Work work{.pass = pass};
      for (const auto& update : pass.updates()) {
        work.updates.push_back({{std::move(staged_.at(update.update())[stripe])}, update.weight()});
      }
      const StripeModel::Done done = stripes_[stripe].Run(work);
      result.parameter_squares += done.report.parameter_squares();
      if (sum != nullptr) Add(*done.model, *sum);
    }
    return model_->Finish(pass, result);
  }

  void Gather(const SiteUpdate& update) { Run(model_->Gather(std::vector{update}, {})); }
  Publication Fold(const std::vector<SiteUpdate>& updates, double seconds) {
    return Run(model_->Fold(updates, seconds, {})).value();
  }

  std::vector<float> All(float value) { return std::vector(layout_->values(), value); }

  // A, and R.
  std::pair<std::vector<float>, std::vector<float>> Vectors() {
    std::pair both(All(0), All(0));
    for (StripeId stripe = 0; stripe < kStripes; ++stripe) {
      const Range own = layout_->StripeValues(stripe, kStripes);
      stripes_[stripe].Edit(
          TilesOf(layout_->Stripe(stripe, kStripes)),
          [&](const Tile& tile, auto progress, auto regional) {
            std::ranges::copy(progress, tile.values.Of(own.Of(both.first)).begin());
            std::ranges::copy(regional, tile.values.Of(own.Of(both.second)).begin());
          });
    }
    return both;
  }

  ClosedDelta Close(std::vector<float>& progress) {
    progress = Vectors().first;
    return model_->Close();
  }

  static void Add(const EncodedModel& model, std::vector<float>& sum) {
    for (const EncodedChunk& chunk : model) {
      for (const auto& run : chunk.runs) AddDecoded(run.bytes.Of(chunk.body), 1, run.range.Of(sum));
    }
  }

  std::shared_ptr<const Layout> layout_;
  std::optional<RegionalModel> model_;
  std::deque<StripeModel> stripes_;
  std::vector<std::array<StagedPart, kStripes>> staged_;  // By id.
};

class PreparedVectors : public testing::Test {
 protected:
  PreparedVectors() {
    model_.Prepare(layout_);
    model_.Edit(TilesOf(layout_),
                [](const Tile&, auto, std::span<float> regional) { regional[0] = 1; });
  }

  bool AreKept() {
    bool kept = false;
    model_.Edit(TilesOf(layout_),
                [&](const Tile&, auto, std::span<float> regional) { kept = regional[0] == 1; });
    return kept;
  }

  const Layout layout_ = *Layout::Of({{.name = "w", .shape = {8, 16}}});
  const Layout other_ = *Layout::Of({{.name = "w", .shape = {16, 8}}});
  StripeModel model_{{}, 0};
};

TEST_F(PreparedVectors, ServeOnlyTheFirstReset) {
  model_.Reset(layout_);
  EXPECT_TRUE(AreKept());
  model_.Reset(layout_);
  EXPECT_FALSE(AreKept());
}

TEST_F(PreparedVectors, DoNotServeAnotherModelOfTheirSize) {
  model_.Reset(other_);
  EXPECT_FALSE(AreKept());
}

TEST_F(PreparedVectors, OnceInUseAreNotTouchedByALaterGiftOnItsWay) {
  model_.Reset(layout_);
  model_.Prepare(layout_);
  EXPECT_TRUE(AreKept());
  model_.Reset(layout_);
  EXPECT_FALSE(AreKept());
}

TEST_F(RegionalModelTest, WeighsByTokensAStepWhetherGatheredOrNot) {
  Start(32);
  Gather(UpdateOf(All(1), 100));
  Gather(UpdateOf(All(2), 28));
  const Publication folded = Fold({UpdateOf(All(4), 384, 12)}, 1.5);
  EXPECT_EQ(folded.outcomes.at(0).share, 100.0F / 256);
  EXPECT_EQ(folded.outcomes.at(2).share, 0.5F);
  std::vector<float> progress;
  const ClosedDelta delta = Close(progress);
  EXPECT_THAT(progress, Each((100 + 2 * 28 + 4 * 128) / 256.0F));
  EXPECT_EQ(delta.tokens, 512);
  EXPECT_DOUBLE_EQ(delta.steps, 8);
  EXPECT_EQ(delta.seconds, 1.5);
}

TEST_F(RegionalModelTest, ATrialsRoundIsWhollyInTheDeltaAndNotInTheModel) {
  Start(32);
  Gather(UpdateOf(All(1), 1));
  proto::RegionPass pass = model_->Fold(std::vector{UpdateOf(All(3), 1)}, 1, {});
  pass.set_delta_only(true);
  EXPECT_EQ(Run(pass).value().outcomes.at(1).share, 0.5F);
  EXPECT_THAT(Vectors(), testing::Pair(Each(2), Each(0)));
}

TEST_F(RegionalModelTest, ACloseSeesWholeRoundsOnly) {
  Start(32);
  Fold({UpdateOf(All(1), 1)}, 1);
  Gather(UpdateOf(All(2), 1));
  Adopt(1);
  std::vector<float> progress;
  EXPECT_EQ(Close(progress).base, 0);
  EXPECT_THAT(progress, Each(1));
  EXPECT_EQ(Fold({}, 1).outcomes.at(0).sequence, 2);
  EXPECT_EQ(Close(progress).sequence, 2);
  EXPECT_THAT(progress, Each(3));  // The first close left its progress in place.
}

TEST_F(RegionalModelTest, AnUpdateThatAgedAfterItWasGatheredAgesItsDelta) {
  Start(32);
  Gather(UpdateOf(All(2), 1));
  Adopt(5);
  Fold({}, 1);
  std::vector<float> progress;
  EXPECT_EQ(Close(progress).base, 0);
}

TEST_F(RegionalModelTest, DifferencesAddUpToTheBitsOfTheWholeAndTrackR) {
  Start(8, 13'500'160);  // Long enough for a fold to use several threads.
  std::mt19937 random(1);
  std::uniform_real_distribution<float> change(-1, 1);
  std::vector<float> followed = All(0);
  for (int round = 0; round < 3; ++round) {
    std::vector<float> values = All(0);
    std::ranges::generate(values, [&] { return change(random); });
    Run(model_->Fold(std::vector{UpdateOf(values, 1)}, 1, {}), &followed);
  }
  std::vector<float> whole = All(0);
  Run(model_->Copy(), &whole);
  EXPECT_TRUE(followed == whole);
  const std::vector<float> regional = Vectors().second;
  for (std::size_t at = 0; at < whole.size(); ++at) ASSERT_NEAR(whole[at], regional[at], 0.005);
}

// With a stripe for each shard, the last has only the few buffers that follow 70B parameters.
TEST(StripeModel, WorksAtOffsetsPast32Bits) {
  const Layout layout = *Layout::Of({{.name = "w", .shape = {70'000'000'000}},
                                     {.name = "mean", .shape = {40'064}, .buffer = true}});
  const Range range = layout.StripeValues(layout.shards() - 1, layout.shards());
  ASSERT_EQ(range.first, 70'000'000'000);
  Upload upload(
      std::make_shared<std::vector<HeldRun>>(HeldRunsOf({range}, layout.parameter_values())),
      layout.parameter_values(), kLossless);
  std::vector<float> values(range.count);
  std::iota(values.begin(), values.end(), 0.0F);
  for (const Range& run : RunsOf(layout, {range})) {
    std::vector<float> part(run.count);
    std::iota(part.begin(), part.end(), static_cast<float>(run.first - range.first));
    const Bytes codes = Encode(kLossless, part);
    proto::Chunk chunk;
    chunk.add_runs()->set_count(run.count);
    chunk.mutable_runs(0)->set_first(static_cast<std::uint32_t>(run.first));
    ASSERT_FALSE(upload.Add(chunk, codes).ok());
    chunk.mutable_runs(0)->set_first(run.first);
    ASSERT_TRUE(upload.Add(chunk, codes).ok());
  }

  StripeModel stripe({.lan_bits = 32, .model_bits = 32, .stripes = layout.shards()},
                     layout.shards() - 1);
  stripe.Reset(layout);
  StripeModel::Work work{.updates = {{{upload.Take()}, 1}}};
  work.pass.set_kind(proto::RegionPass::FOLD);
  const StripeModel::Done done = stripe.Run(work);
  EXPECT_EQ(done.model->front().runs.front().range.first, range.first);
  const SealedDelta delta = stripe.Seal({1, kLossless});
  std::vector<float> snapshot(range.count);
  AddDecoded(*delta.pieces.at(0), 1, snapshot);
  EXPECT_EQ(snapshot, values);
}

}  // namespace
}  // namespace headwater::regional
