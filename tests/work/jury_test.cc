#include "work/jury.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>
#include <set>

#include "base/layout.h"
#include "main/known_bug.h"

namespace headwater::judging {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr std::size_t kValues = kPatches * kPatchValues;

// A region whose sites' gradients are a common signal, a signal of their own and noise, under
// momentum. With the defaults, two sites' work agrees by about 0.3.
class Trial {
 public:
  struct Site {
    float common = 0.15F;
    float own = 0;
    float noise = 1;
    float offset = 0;
    double tokens = 1000;
    Range moves{0, kValues};
    float momentum = 0.8F;  // From one update to the next.
    double steps = 2;       // In an update,
    int rounds = 1;         // which takes so long.
    float least = 0;        // Smaller values are rounded to zero.
  };

  explicit Trial(std::size_t count) : sites(count), momenta_(count, Swatch(kValues)) {}

  void Run(int steps) {
    for (int step = 0; step < steps; step += 2) {
      ++round_;
      for (std::size_t site = 0; site < sites.size(); ++site) {
        if (round_ % sites[site].rounds == 0) Update(site);
      }
      if (others_agree && step % 4 == 0) {
        ForeignWork work{.swatch = Noise(), .agreement = *others_agree, .steps_s = others_steps_s};
        for (std::size_t at = 0; at < kValues; ++at) work.swatch[at] += 0.5F * common_[at];
        jury.Hear(work);
      }
      const auto standing = [this](const std::string& site) {
        return broken.contains(site) ? Jury::Standing::kBroken : Jury::Standing::kCounts;
      };
      for (const auto& [site, fault] : jury.Review(standing)) {
        ++findings;
        if (broken.erase(site) == 0) broken[site] = fault;
      }
    }
  }

  std::vector<Site> sites;
  std::optional<double> others_agree;  // Empty if the run has one region.
  double others_steps_s = 2;           // A round takes a second.
  bool are_new = true;
  Jury jury;
  std::map<std::string, Fault> broken;
  int findings = 0;

 private:
  Swatch Noise() {
    Swatch noise(kValues);
    std::ranges::generate(noise,
                          [this] { return static_cast<float>(dice_()) * 0x1p-32F * 3.5F - 1.75F; });
    return noise;
  }

  void Update(std::size_t number) {
    const Site& site = sites[number];
    const Swatch noise = Noise();
    for (std::size_t at = site.moves.first; at < site.moves.end(); ++at) {
      float& momentum = momenta_[number][at];
      momentum = site.momentum * momentum + 0.7F * site.noise * noise[at] +
                 site.common * common_[at] + site.own * other_[at] + site.offset;
      if (std::abs(momentum) < site.least) momentum = 0;
    }
    jury.Hear(std::to_string(number), momenta_[number], site.steps, site.steps * site.tokens,
              site.steps / site.rounds, are_new);
  }

  int round_ = 0;
  std::mt19937 dice_{1};
  Swatch common_ = Noise();
  Swatch other_ = Noise();
  std::vector<Swatch> momenta_;
};

TEST(Jury, ABrokenSiteIsFoundStaysOutAndComesBackOnceMended) {
  for (const std::size_t count : {3, 14}) {
    for (const auto& [common, fault] : {std::pair(-0.3F, Fault::kOpposite), {0, Fault::kNoise}}) {
      for (const int sound_steps : {0, 60}) {
        Trial trial(count);
        trial.Run(sound_steps);
        trial.sites[1].common = common;
        trial.Run(60);
        EXPECT_THAT(trial.broken, ElementsAre(Pair("1", fault))) << count << " " << sound_steps;
        trial.Run(100);
        trial.sites[1] = {};
        trial.Run(80);
        EXPECT_THAT(trial.broken, IsEmpty());
        EXPECT_EQ(trial.findings, 2);
      }
    }
  }
}

TEST(Jury, AWholeRegionIsFoundOnlyIfTheOtherRegionsAgree) {
  for (const float common : {-0.15F, 0.0F}) {
    for (const double others_agree : {0.25, -0.25}) {
      for (const std::size_t count : {1, 3}) {
        Trial trial(count);
        trial.others_agree = others_agree;
        trial.Run(40);
        for (Trial::Site& site : trial.sites) site.common = common;
        trial.Run(160);
        EXPECT_EQ(trial.broken.size(), others_agree > 0 ? count : 0) << common;
        EXPECT_EQ(trial.findings, trial.broken.size());
      }
    }
  }
}

TEST(Jury, TheOtherRegionsSaveASoundSiteAmongBrokenNeighbours) {
  Trial trial(3);
  trial.others_agree = 0.3;
  trial.sites = {{.common = 0.5F}, {.common = -0.5F}, {.common = -0.5F}};
  trial.Run(100);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("1", Fault::kOpposite), Pair("2", Fault::kOpposite)));
  EXPECT_EQ(trial.findings, 2);
}

TEST(Jury, SoundSitesThatHardlyAgreeKeepTheirShare) {
  const std::vector<Trial::Site> odd{
      {.common = 0, .own = 0.3F},      // Other data,
      {.common = -0.2F, .own = 0.4F},  // which the peers undo.
      {.common = 0.005F, .tokens = 1}, {.common = 0, .moves = {0, kValues / 8}},
      {.common = 0, .noise = 0},
  };
  for (const Trial::Site& site : odd) {
    Trial trial(3);
    trial.sites[0] = site;
    trial.Run(200);
    EXPECT_EQ(trial.findings, 0) << &site - odd.data();
    EXPECT_EQ(trial.jury.EvidenceOn("0")->is_low(), site.own > 0);
    EXPECT_FALSE(trial.jury.EvidenceOn("1")->is_low());
  }
}

// Its gradients are of weights that its peers left long ago.
TEST(Jury, ASlowSiteThatHardlyAgreesIsNotTakenForNoise) {
  Trial trial(3);
  trial.sites[0] = {.common = 0.005F, .momentum = 0, .steps = 1, .rounds = 15};
  trial.sites[1].common = trial.sites[2].common = 0.1F;
  trial.Run(1200);
  EXPECT_EQ(trial.findings, 0);
}

TEST(Jury, ASlowRegionThatHardlyAgreesIsNotTakenForNoise) {
  Trial trial(1);
  trial.others_agree = 0.15;
  trial.others_steps_s = 60;
  trial.sites[0].common = 0.002F;
  trial.Run(200);
  EXPECT_EQ(trial.findings, 0);
}

TEST(Jury, ThreeStepsOfASlowSiteShowNoWrongSign) {
  Trial trial(3);
  trial.sites[0] = {.momentum = 0, .steps = 1, .rounds = 4};
  for (int step = 0; step < 40; ++step) {
    trial.sites[0].common = step % 8 < 5 ? 0.4F : -0.4F;
    trial.Run(8);
  }
  EXPECT_EQ(trial.findings, 0);
}

TEST(Jury, ASlowBrokenSiteIsFoundAndReleasedInAsManyOfItsOwnSteps) {
  for (const auto& [common, fault] : {std::pair(-0.3F, Fault::kOpposite), {0, Fault::kNoise}}) {
    Trial trial(3);
    trial.sites[0].rounds = 4;
    trial.sites[0].common = common;
    trial.Run(4 * 60);
    EXPECT_THAT(trial.broken, ElementsAre(Pair("0", fault)));
    trial.sites[0] = {.rounds = 4};
    trial.Run(4 * 80);
    EXPECT_THAT(trial.broken, IsEmpty());
  }
}

TEST(Jury, SitesThatLeftInTheMiddleOfAStintDoNotEndTheReviews) {
  Trial trial(3);
  trial.others_agree = 0.25;
  trial.sites[0].common = 0;
  trial.Run(62);
  ASSERT_EQ(trial.broken.size(), 1U);
  trial.sites = {Trial::Site()};
  trial.Run(80);
  EXPECT_THAT(trial.broken, IsEmpty());
}

TEST(Jury, NobodyIsFoundWithoutWitnessesThatAgree) {
  const Trial::Site exact{.noise = 0};
  const Trial::Site pulls{.common = 0, .offset = 1};
  const std::vector<std::vector<Trial::Site>> regions{
      {{.common = 1}, {.common = -1}},
      {{.common = 0}, {.common = 0}, {.common = 0}},
      {exact, exact, {.common = -0.15F, .noise = 0}},
      {pulls, pulls, {.common = 0, .offset = -1}},
  };
  for (const auto& sites : regions) {
    Trial trial(sites.size());
    trial.sites = sites;
    trial.Run(200);
    EXPECT_EQ(trial.findings, 0) << &sites - regions.data();
  }
}

TEST(Jury, ATugThatBuildsUpAsTheJobConvergesIsNoFault) {
  Trial trial(3);
  for (int stage = 0; stage < 40; ++stage) {
    trial.sites[0].common -= 0.02F;
    trial.sites[1].common = trial.sites[2].common += 0.01F;
    trial.Run(8);
  }
  trial.jury = Jury();  // The hub restarts.
  trial.are_new = false;
  trial.Run(40);
  EXPECT_LT(trial.jury.EvidenceOn("0")->agreement().value().own, -0.8);
  EXPECT_EQ(trial.findings, 0);
}

TEST(Jury, ASiteThatComesBackWithOtherDataIsReleased) {
  Trial trial(3);
  trial.sites[0].common = 0;
  trial.Run(60);
  ASSERT_EQ(trial.broken.size(), 1U);
  trial.sites[0].own = 0.3F;
  trial.Run(60);
  EXPECT_THAT(trial.broken, IsEmpty());
}

// Other data in a small GPT: stints that are 20 steps apart agree by about 0.2.
TEST(Jury, AWeakDirectionOfItsOwnIsNotNoise) {
  for (const std::size_t count : {1, 3}) {
    for (const auto& [momentum, own] : {std::pair(0.8F, 0.09F), {0.6F, 0.16F}, {0, 0.25F}}) {
      Trial trial(count);
      trial.others_agree = 0.15;
      trial.Run(40);
      trial.sites[0] = {.common = 0, .own = own, .momentum = momentum};
      trial.Run(160);
      EXPECT_EQ(trial.findings, 0) << count << " " << momentum;
      trial.sites[0].own = 0;
      trial.jury = Jury();
      trial.Run(60);
      EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
    }
  }
}

// Noise has one in a run's first steps.
TEST(Jury, AWeakDirectionIsNoExcuseBesidePeersThatAgreeStrongly) {
  Trial trial(3);
  trial.sites = {{.common = 0, .own = 0.1F}, {.common = 0.3F}, {.common = 0.3F}};
  trial.Run(60);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
}

TEST(Jury, NoiseIsFoundInLongUpdatesThoughItHasATraceOfADirection) {
  Trial trial(3);
  for (Trial::Site& site : trial.sites) site = {.common = 0.5F, .momentum = 0, .steps = 64};
  trial.sites[0].common = 0;
  trial.sites[0].own = 0.12F;
  trial.Run(12);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
}

TEST(Jury, NoiseThatLeavesManyValuesUnmovedIsNotReleased) {
  Trial trial(3);
  trial.sites[0] = {.common = 0, .momentum = 0};
  trial.Run(60);
  trial.sites[0].least = 0.8F;
  trial.Run(100);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
  EXPECT_EQ(trial.findings, 1);
}

// In a GPT, its cosine with what the neighbours have in common is often only about -0.6.
TEST(Jury, KnownBugAFlippedSiteThatRunsOffAtOnceIsFound) {
  Trial trial(3);
  trial.Run(40);
  trial.sites[0] = {.common = -0.8F, .own = 1};
  trial.Run(160);
  KnownBug([&] { EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kOpposite))); });
}

// As measured in a GPT: it agrees by 0.95 with its own past, and by -0.04 with the other regions.
TEST(Jury, KnownBugAFlippedRegionThatRunsOffAtOnceIsFound) {
  Trial trial(1);
  trial.others_agree = 0.15;
  trial.Run(40);
  trial.sites[0] = {.common = -0.1F, .own = 1};
  trial.Run(160);
  KnownBug([&] { EXPECT_EQ(trial.broken.size(), 1U); });
}

TEST(Jury, KnownBugAFlippedRegionThatRunsOffInQuarantineStaysThere) {
  Trial trial(1);
  trial.others_agree = 0.15;
  trial.sites[0].common = -0.15F;
  trial.Run(40);
  ASSERT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kOpposite)));
  trial.sites[0] = {.common = -0.02F, .own = 1};
  trial.Run(160);
  KnownBug([&] { EXPECT_EQ(trial.findings, 1); });
}

TEST(Swatch, PatchesLieInBlocksOfTheirOwnWithinTheParameters) {
  for (const std::uint64_t blocks : {256UL, 257UL, 1023UL, 78'125UL, 1UL << 33U}) {
    const SwatchPlan plan(blocks * kBlockValues);
    for (std::uint32_t patch = 1; patch < kPatches; ++patch) {
      ASSERT_GT(plan.PlaceOf(patch) / kBlockValues, plan.PlaceOf(patch - 1) / kBlockValues);
      ASSERT_EQ(plan.FirstFrom(plan.PlaceOf(patch - 1) + 1), patch);
    }
    EXPECT_LT(plan.PlaceOf(kPatches - 1) / kBlockValues, blocks);
  }
  EXPECT_EQ(SwatchPlan(255 * kBlockValues).PlaceOf(0), UINT64_MAX);
}

TEST(Swatch, OnlyAllOfItsPatchesMakeOne) {
  std::vector<float> values(300 * kBlockValues);
  std::ranges::generate(values, [angle = 0.0F]() mutable { return std::sin(++angle); });
  const SwatchPlan plan(values.size());
  proto::Patches patches;
  plan.Take(kBlockValues * 100, std::span(values).subspan(kBlockValues * 100), patches);
  EXPECT_THAT(JoinPatches(patches), IsEmpty());
  plan.Take(0, std::span(values).first(kBlockValues * 100), patches);
  const Swatch swatch = JoinPatches(patches);
  for (std::uint32_t at = 0; at < kValues; ++at) {
    ASSERT_NEAR(swatch.at(at), values[plan.PlaceOf(at / kPatchValues) + at % kPatchValues], 0.004);
  }
  AddPatch(kPatches, values, patches);
  EXPECT_THAT(JoinPatches(patches), IsEmpty());
  patches.mutable_numbers()->RemoveLast();
  EXPECT_THAT(JoinPatches(patches), IsEmpty());
}

}  // namespace
}  // namespace headwater::judging
