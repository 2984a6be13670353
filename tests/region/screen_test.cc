#include "region/head/screen.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace headwater::regional {
namespace {

using testing::ElementsAre;

constexpr double kWeights = 0.02;
constexpr double kUsual = 1e-3;

std::vector<bool> Passes(Screen& screen, const std::vector<UpdateSize>& updates) {
  std::vector<bool> passes;
  for (const std::string& refusal : screen.Judge(updates)) passes.push_back(refusal.empty());
  return passes;
}

UpdateSize Sized(double size, std::uint64_t steps = 4) {
  return {.parameters = size, .steps = steps};
}

TEST(Screen, PassesSlowAndDifferentlyTrainedSites) {
  Screen screen(kWeights);
  EXPECT_THAT(Passes(screen, {Sized(kUsual), Sized(kUsual), Sized(kUsual), Sized(30 * kUsual),
                              Sized(1000 * kUsual, 4000), Sized(kUsual / 1000), Sized(0)}),
              testing::Each(true));
}

TEST(Screen, RefusesAnOutlierInTheFirstRound) {
  Screen three(kWeights);
  EXPECT_THAT(Passes(three, {Sized(kUsual), Sized(1), Sized(kUsual)}),
              ElementsAre(true, false, true));
  Screen two(kWeights);
  EXPECT_THAT(Passes(two, {Sized(1), Sized(kUsual)}), ElementsAre(false, true));
  Screen all(kWeights);
  EXPECT_THAT(
      Passes(all, {Sized(1e6), Sized(1e6), Sized(1e6), {.buffers = 1e30}, {.finite = false}}),
      testing::Each(false));
}

TEST(Screen, HoldsALoneSiteToItsPastHoweverOftenItTries) {
  Screen screen(kWeights);
  EXPECT_THAT(Passes(screen, {Sized(kUsual)}), ElementsAre(true));
  for (int round = 0; round < 100; ++round) {
    ASSERT_THAT(Passes(screen, {Sized(1)}), ElementsAre(false));
  }
  EXPECT_THAT(Passes(screen, {Sized(kUsual)}), ElementsAre(true));
}

TEST(Screen, LetsAWarmUpStartFromAlmostNothing) {
  Screen screen(kWeights);
  for (const double size : {0.0, 1e-12, kUsual, 10 * kUsual}) {
    EXPECT_THAT(Passes(screen, {Sized(size)}), ElementsAre(true));
  }
}

TEST(Screen, LetsOneOrTwoSitesRestartTheirLearningRate) {
  for (const double weights : {0.0, kWeights}) {
    for (const std::size_t sites : {1, 2}) {
      Screen screen(weights);
      for (int round = 0; round < 50; ++round) Passes(screen, {sites, Sized(4 * 1e-5)});
      EXPECT_THAT(Passes(screen, {sites, Sized(4 * 2e-3)}), testing::Each(true));
    }
  }
}

TEST(Screen, ANewOneJudgesAnUpdateAndItsHeirAsTheOldOneWouldHave) {
  for (const double size : {kUsual, 50 * kUsual, 200 * kUsual, 1e4}) {
    Screen old(kWeights);
    Passes(old, {Sized(kUsual, 1)});
    const std::vector<bool> verdict = Passes(old, {Sized(size, 1)});
    for (const UpdateSize& update :
         {UpdateSize{.parameters = size, .usual = kUsual},
          UpdateSize{.parameters = kUsual, .usual = kUsual, .inherited = size}}) {
      Screen restarted(kWeights);
      EXPECT_EQ(Passes(restarted, {update}), verdict) << size;
    }
  }
}

}  // namespace
}  // namespace headwater::regional
