#include "cli/curves/curves.h"

#include <gmock/gmock.h>

namespace headwater {
namespace {

using testing::DoubleEq;
using testing::Each;
using testing::ElementsAre;
using testing::Pair;

// A version takes 2 s and 8 steps. Of its two deltas, one of 300 tokens is applied.
class CurvesTest : public testing::Test {
 protected:
  void Train(int versions, bool timed = true) {
    for (; versions > 0; --versions) {
      proto::Manifest manifest;
      manifest.mutable_payload();
      manifest.set_version(curves_.versions());
      manifest.set_time_s(timed ? 1'000'000 + 2 * manifest.version() : 0);
      for (const std::uint32_t region : {0, 1}) {
        if (manifest.version() == 0) break;
        manifest.set_steps(8);
        manifest.add_link_use(250 + 500 * region);
        proto::Judgement& judgement = *manifest.add_judgements();
        judgement.mutable_delta()->set_region(region);
        judgement.set_applied(region == 0);
        judgement.set_tokens(region == 0 ? 300 : 100);
        judgement.mutable_tally()->set_loss(region == 0 ? 2.5 : 9);
      }
      curves_.Take(manifest);
    }
  }

  void Evaluate(std::uint64_t version, double value) {
    proto::Manifest manifest;
    manifest.add_evaluations()->set_version(version);
    proto::Evaluation::Figure& figure = *manifest.mutable_evaluations(0)->add_figures();
    figure.set_name("loss");
    figure.set_value(value);
    curves_.Take(manifest);
  }

  std::map<std::string, std::vector<std::pair<std::uint64_t, double>>> by_step_;
  Curves curves_{{"north"}, [this](const CurvePoint& point) {
                   for (const auto& [name, value] : point.values)
                     by_step_[name].emplace_back(point.place.steps, value);
                 }};
};

TEST_F(CurvesTest, MeansCountOnlyAppliedWorkAndGrowSparserWithAge) {
  Train(50'001);
  EXPECT_EQ(by_step_["sites/loss"].size(), 50'000);
  for (const auto& [name, value] : std::map<std::string, double>{{"goodput/tokens_per_s", 150},
                                                                 {"goodput/share", 0.75},
                                                                 {"link_use/north", 0.25},
                                                                 {"link_use/1", 0.75},
                                                                 {"region_loss/north", 2.5}}) {
    EXPECT_THAT(by_step_[name], Each(Pair(testing::_, DoubleEq(value)))) << name;
    EXPECT_NEAR(by_step_[name].size(), 3000, 500) << name;
  }
  EXPECT_FALSE(by_step_.contains("region_loss/1"));
}

TEST_F(CurvesTest, EntriesWithoutATimeGiveNoRate) {
  Train(10, /*timed=*/false);
  EXPECT_EQ(by_step_["region_loss/north"].size(), 9);
  Train(6);
  EXPECT_THAT(by_step_["goodput/tokens_per_s"], ElementsAre(Pair(120, 150)));
}

TEST_F(CurvesTest, FiguresLieAtTheirOwnVersionsAndNeverGoBack) {
  Train(10);
  Evaluate(5, 3);
  Evaluate(2, 4);
  Evaluate(5, 3.5);
  curves_.FlushFigures();
  Evaluate(4, 1);
  Evaluate(9, 2);
  Evaluate(10, 1);
  curves_.FlushFigures();
  EXPECT_THAT(by_step_["evaluated/loss"], ElementsAre(Pair(16, 4), Pair(40, 3.5), Pair(72, 2)));
}

}  // namespace
}  // namespace headwater
