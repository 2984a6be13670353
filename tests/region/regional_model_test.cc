#include "region/regional_model.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <random>

#include "base/runs.h"

namespace headwater::regional {
namespace {

using testing::Each;

class RegionalModelTest : public testing::Test {
 protected:
  void Start(int bits, std::uint64_t values = 40'064) {
    layout_ = std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {values}}}));
    model_.emplace(ClusterConfig{.lan_bits = bits}, 1);
    Adopt(0);
  }

  void Adopt(std::uint64_t version) {
    std::optional<Publication> first;
    const auto keep = [this](auto /*progress*/, auto regional) {
      regional_.assign(regional.begin(), regional.end());
    };
    ASSERT_TRUE(model_->Adopt(layout_, {version}, {}, keep, first));
  }

  SiteUpdate UpdateOf(std::vector<float> values, std::uint64_t tokens, std::uint64_t rounds = 1) {
    SiteUpdate update{.layout = layout_, .tokens = tokens, .steps = 4 * rounds};
    update.rounds_covered = rounds;
    StagedPart& part = update.parts.emplace_back();
    for (const Range& run : RunsOf(*layout_)) {
      Bytes body = Encode(kLossless, run.Of(values));
      part.parameter_squares += *Inspect(body, run.count);
      part.chunks.push_back({{{run, {0, body.size()}}}, std::move(body)});
    }
    return update;
  }

  std::vector<float> All(float value) { return std::vector(layout_->values(), value); }

  ClosedDelta Close(std::vector<float>& progress) {
    return model_->Close([&](auto all) { progress.assign(all.begin(), all.end()); });
  }

  static void Add(const EncodedModel& model, std::vector<float>& sum) {
    for (const EncodedChunk& chunk : model.chunks) {
      for (const auto& run : chunk.runs) AddDecoded(run.bytes.Of(chunk.body), 1, run.range.Of(sum));
    }
  }

  std::shared_ptr<const Layout> layout_;
  std::optional<RegionalModel> model_;
  std::vector<float> regional_;
};

TEST_F(RegionalModelTest, WeighsByTokensARoundWhetherGatheredOrNot) {
  Start(32);
  model_->Gather(std::vector{UpdateOf(All(1), 100)});
  model_->Gather(std::vector{UpdateOf(All(2), 28)});
  const Publication folded = model_->Fold(std::vector{UpdateOf(All(4), 384, 3)}, 1.5);
  EXPECT_EQ(folded.outcomes.at(0).share, 100.0F / 256);
  EXPECT_EQ(folded.outcomes.at(2).share, 0.5F);
  std::vector<float> progress;
  const ClosedDelta delta = Close(progress);
  EXPECT_THAT(progress, Each((100 + 2 * 28 + 4 * 128) / 256.0F));
  EXPECT_EQ(delta.tokens, 512);
  EXPECT_EQ(delta.steps, 4);
  EXPECT_EQ(delta.seconds, 1.5);
}

TEST_F(RegionalModelTest, ACloseSeesWholeRoundsOnly) {
  Start(32);
  model_->Fold(std::vector{UpdateOf(All(1), 1)}, 1);
  model_->Gather(std::vector{UpdateOf(All(2), 1)});
  Adopt(1);
  std::vector<float> progress;
  EXPECT_EQ(Close(progress).base, 0);
  EXPECT_THAT(progress, Each(1));
  EXPECT_EQ(model_->Fold({}, 1).outcomes.at(0).sequence, 2);
  EXPECT_EQ(Close(progress).base, 1);
  EXPECT_THAT(progress, Each(3));  // The first close left its progress in place.
}

TEST_F(RegionalModelTest, AnUpdateThatWentStaleAfterItWasGatheredIsRefused) {
  Start(32);
  model_->Gather(std::vector{UpdateOf(All(2), 1)});
  Adopt(5);
  SiteUpdate recent = UpdateOf(All(1), 1);
  recent.base_version = 1;
  const Publication folded = model_->Fold(std::vector{recent}, 1);
  EXPECT_THAT(folded.outcomes.at(0).refusal, testing::HasSubstr("stale"));
  std::vector<float> progress;
  Close(progress);
  EXPECT_THAT(progress, Each(1));
}

TEST_F(RegionalModelTest, ASlowSitesUpdateWeighsLessButIsNotStale) {
  Start(32);
  Adopt(9);
  SiteUpdate slow = UpdateOf(All(5), 1);
  slow.rounds_covered = 3;
  SiteUpdate recent = UpdateOf(All(1), 1);
  recent.base_version = 9;
  const Publication folded = model_->Fold(std::vector{slow, recent}, 1);
  EXPECT_EQ(folded.outcomes.at(0).refusal, "");
  EXPECT_FLOAT_EQ(folded.outcomes.at(0).share, 0.25F);
}

TEST_F(RegionalModelTest, DifferencesAddUpToTheBitsOfTheWholeAndTrackR) {
  Start(8, 4'500'096);  // Long enough for a fold to use several threads.
  std::mt19937 random(1);
  std::uniform_real_distribution<float> change(-1, 1);
  std::vector<float> followed = All(0);
  for (int round = 0; round < 3; ++round) {
    std::vector<float> values = All(0);
    std::ranges::generate(values, [&] { return change(random); });
    Add(*model_->Fold(std::vector{UpdateOf(values, 1)}, 1).difference, followed);
  }
  std::vector<float> whole = All(0);
  Add(*model_->Whole(), whole);
  EXPECT_TRUE(followed == whole);
  Adopt(1);
  for (std::size_t at = 0; at < whole.size(); ++at) ASSERT_NEAR(whole[at], regional_[at], 0.005);
}

}  // namespace
}  // namespace headwater::regional
