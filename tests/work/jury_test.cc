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
constexpr std::array kRowSizes{0.85F, 1.13F};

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
    std::optional<double> loss = 2;
    double climb = 0;  // Of the loss, in each update.
    // The size of the noise that a patch has along one direction of its own. If this is empty,
    // some of `noise` lies along it for as long as the site has the common signal.
    std::optional<float> grain;
    bool is_even = false;  // Its noise is added, as for privacy, and so is as large in all rows.
  };

  explicit Trial(std::size_t count) : sites(count), momenta_(count, Swatch(kValues)) {}

  void Run(int steps) {
    for (int step = 0; step < steps; step += 2) {
      ++round_;
      for (std::size_t site = 0; site < sites.size(); ++site) {
        if (round_ % sites[site].rounds == 0) Update(site);
      }
      if (others_agree && step % version_steps == 0) {
        ForeignWork work{
            .swatch = Noise(), .agreement = *others_agree, .steps_s = others_steps_s, .loss = 2};
        for (std::size_t at = 0; at < kValues; ++at) work.swatch[at] += 0.5F * common_[at];
        jury.Hear(work);
      }
      const auto standing = [this](const std::string& site) {
        if (site == aside) return Jury::Standing::kAside;
        return broken.contains(site) ? Jury::Standing::kBroken : Jury::Standing::kCounts;
      };
      for (const auto& [site, fault] : jury.Review(standing).findings) {
        ++findings;
        if (broken.erase(site) == 0) broken[site] = fault;
      }
    }
  }

  std::vector<Site> sites;
  std::optional<double> others_agree;  // Empty if the run has one region.
  double others_steps_s = 2;           // A round takes a second.
  int version_steps = 4;
  Jury jury;
  std::map<std::string, Fault> broken;
  std::string aside;
  int findings = 0;

 private:
  Swatch Noise() {
    Swatch noise(kValues);
    std::ranges::generate(noise,
                          [this] { return static_cast<float>(dice_()) * 0x1p-32F * 3.5F - 1.75F; });
    return noise;
  }

  void Update(std::size_t number) {
    Site& site = sites[number];
    if (site.loss) *site.loss += site.climb;
    const Swatch noise = Noise();
    const bool splits = !site.grain && site.common >= 0.1F;
    const float white = site.noise * (splits ? 0.42F : 0.7F);
    const float grain = site.grain.value_or(splits ? 0.56F * site.noise : 0);
    for (std::size_t at = site.moves.first; at < site.moves.end(); ++at) {
      float& momentum = momenta_[number][at];
      const float row = site.is_even ? 1 : kRowSizes.at(at / kPatchValues % kRowSizes.size());
      momentum = site.momentum * momentum + white * row * noise[at] + site.common * common_[at] +
                 site.own * other_[at] + site.offset +
                 grain * noise[at - at % kPatchValues] * other_[kValues - 1 - at];
      if (std::abs(momentum) < site.least) momentum = 0;
    }
    jury.Hear(std::to_string(number), momenta_[number], site.steps, site.steps * site.tokens,
              site.steps / site.rounds, site.loss, /*version=*/0);
  }

  int round_ = 0;
  std::mt19937 dice_{1};
  Swatch common_ = Noise();
  Swatch other_ = Noise();
  std::vector<Swatch> momenta_;
};

TEST(Jury, ANoisySiteIsFoundStaysOutAndComesBackOnceMended) {
  for (const std::size_t count : {3, 14}) {
    for (const int sound_steps : {40, 160}) {
      Trial trial(count);
      trial.Run(sound_steps);
      trial.sites[1].common = 0;
      trial.Run(60);
      EXPECT_THAT(trial.broken, ElementsAre(Pair("1", Fault::kNoise)))
          << count << " " << sound_steps;
      trial.Run(100);
      trial.sites[1] = {};
      trial.Run(80);
      EXPECT_THAT(trial.broken, IsEmpty());
      EXPECT_EQ(trial.findings, 2);
    }
  }
}

TEST(Jury, ARegionOfNoiseIsFoundOnlyIfTheOtherRegionsAgree) {
  for (const double others_agree : {0.25, -0.25}) {
    for (const std::size_t count : {1, 3}) {
      Trial trial(count);
      trial.others_agree = others_agree;
      trial.Run(40);
      for (Trial::Site& site : trial.sites) site.common = 0;
      trial.Run(160);
      EXPECT_EQ(trial.broken.size(), others_agree > 0 ? count : 0);
      EXPECT_EQ(trial.findings, trial.broken.size());
    }
  }
}

TEST(Jury, LongVersionsDoNotHideTheNoiseOfARegionsOnlySite) {
  for (int begins = 0; begins < 160; begins += 20) {
    Trial trial(1);
    trial.others_agree = 0.25;
    trial.version_steps = 160;
    trial.Run(3 * 160 + 2 + begins);
    trial.others_agree.reset();
    trial.sites[0].common = 0;
    trial.Run(158 - begins);
    trial.others_agree = 0.25;
    trial.Run(2 * 160);
    EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise))) << begins;
  }
}

// Each site's data may be the common one, another, one that the model knows, or one that the peers
// undo. It may change at any time, and the loss then jumps.
TEST(Jury, NoMixOfSoundDataIsRefused) {
  const std::vector<Trial::Site> kinds{{.loss = 2},
                                       {.common = 0.5F, .loss = 9},
                                       {.common = 0, .own = 0.3F, .loss = 6},
                                       {.common = 0, .loss = 1.2},
                                       {.common = -0.5F, .own = 0.2F, .loss = 3}};
  for (unsigned seed = 0; seed < 24; ++seed) {
    std::mt19937 dice(seed);
    Trial trial(1 + seed % 4);
    if (seed % 3 != 0) trial.others_agree = 0.1 * static_cast<double>(1 + dice() % 5);
    for (int phase = 0; phase < 5; ++phase) {
      const Trial::Site& of_peers = kinds[dice() % 2];
      std::ranges::fill(trial.sites, of_peers);
      trial.sites[0] = kinds[dice() % kinds.size()];
      for (Trial::Site& site : trial.sites) {
        site.grain = 0.7F;
        if (seed % 5 == 0) site.loss.reset();
      }
      if (dice() % 4 == 0) trial.jury = Jury();
      trial.Run(20 + static_cast<int>(dice() % 80));
    }
    ASSERT_EQ(trial.findings, 0) << seed;
  }
}

TEST(Jury, NoiseIsFoundByTheGrainThatItHasLost) {
  Trial trial(3);
  trial.sites[0] = {.common = 0.1F, .grain = 1};
  trial.Run(160);
  trial.sites[0] = {.common = 0};
  trial.Run(80);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
}

TEST(Jury, NoiseIsFoundAgainAfterAnOperatorsLongQuarantine) {
  Trial trial(3);
  trial.Run(40);
  trial.sites[0].common = 0;
  trial.Run(60);
  ASSERT_EQ(trial.broken.erase("0"), 1U);
  trial.aside = "0";
  trial.Run(600);
  trial.aside.clear();
  trial.Run(60);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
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

TEST(Jury, ASlowNoisySiteIsFoundAndReleasedInAsManyOfItsOwnSteps) {
  Trial trial(3);
  trial.sites[0].rounds = 4;
  trial.Run(4 * 40);
  trial.sites[0].common = 0;
  trial.Run(4 * 60);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
  trial.sites[0] = {.rounds = 4};
  trial.Run(4 * 80);
  EXPECT_THAT(trial.broken, IsEmpty());
}

TEST(Jury, SitesThatLeftInTheMiddleOfAStintDoNotEndTheReviews) {
  Trial trial(3);
  trial.others_agree = 0.25;
  trial.Run(40);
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
  trial.Run(40);
  EXPECT_LT(trial.jury.EvidenceOn("0")->agreement().value().own, -0.8);
  EXPECT_EQ(trial.findings, 0);
}

TEST(Jury, ASiteThatComesBackWithOtherDataIsReleased) {
  Trial trial(3);
  trial.Run(40);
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
      trial.jury = Jury();
      trial.sites[0] = {};
      trial.Run(60);
      trial.sites[0] = {.common = 0, .momentum = momentum};
      trial.Run(60);
      EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
    }
  }
}

TEST(Jury, NoiseFromTheFirstStepIsFoundIfTheNeighboursWorkLowersItsLossAsTheirOwn) {
  const Trial::Site learns{.loss = 5, .climb = -0.05};
  const std::vector<Trial::Site> odd{{.common = 0, .loss = 5, .climb = -0.05},
                                     {.common = 0, .loss = 3},
                                     {.common = 0, .loss = 50, .climb = -0.5},
                                     {.common = 0, .own = 0.3F, .loss = 5, .climb = -0.05},
                                     {.common = 0, .loss = 5, .climb = -0.05, .grain = 0.7F}};
  for (const Trial::Site& site : odd) {
    Trial trial(3);
    trial.sites = {site, learns, learns};
    trial.Run(120);
    EXPECT_EQ(trial.findings, &site == odd.data() ? 1 : 0) << &site - odd.data();
  }
}

TEST(Jury, NoNoiseThatASiteAddsForPrivacyIsRefused) {
  for (unsigned seed = 0; seed < 24; ++seed) {
    std::mt19937 dice(seed);
    Trial trial(seed % 2 == 0 ? 1 : 3 + dice() % 3);
    if (trial.sites.size() == 1 || dice() % 2 == 0) trial.others_agree = 0.25;
    std::ranges::fill(trial.sites, Trial::Site{.loss = 8, .climb = -0.05, .grain = 0.7F});
    trial.Run(static_cast<int>(seed % 3) * 40);
    Trial::Site& site = trial.sites[0];
    site.noise = static_cast<float>(std::pow(10, 1 + dice() % 3));
    site.is_even = true;
    trial.Run(160);
    EXPECT_EQ(trial.findings, 0) << seed;
  }
}

// Muon with a low momentum leaves such updates, whether its new data is another language or one
// that the model knows.
TEST(Jury, ASiteThatHasLittleGrainIsNotRefusedWhenItsCourseAndAgreementEnd) {
  for (const std::size_t count : {1, 3}) {
    for (const int grainy_steps : {0, 40}) {
      Trial trial(count);
      trial.others_agree = 0.25;
      trial.Run(grainy_steps);
      trial.sites[0].grain = 0;
      trial.Run(140);
      trial.sites[0].common = 0;
      trial.Run(100);
      EXPECT_EQ(trial.findings, 0) << count << " " << grainy_steps;
    }
  }
}

TEST(Jury, NorIsItIfItLearnsItsOwnDataSlowlyAndHasItsNeighboursLoss) {
  Trial trial(3);
  for (Trial::Site& site : trial.sites) site = {.loss = 3, .climb = -0.006};
  trial.sites[0].common = 0;
  trial.Run(360);
  EXPECT_EQ(trial.findings, 0);
}

// A sound one sends the same, as in the test before the last.
TEST(Jury, KnownBugNoiseIsFoundAtASiteThatNeverHadGrain) {
  Trial trial(3);
  trial.sites[0].grain = 0;
  trial.Run(40);
  trial.sites[0].common = 0;
  trial.Run(60);
  KnownBug([&] { EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise))); });
}

// A site that adds noise for privacy sends the same.
TEST(Jury, KnownBugGradientsThatAreReplacedByEvenNoiseAreFound) {
  Trial trial(3);
  trial.Run(40);
  trial.sites[0] = {.common = 0, .is_even = true};
  trial.Run(100);
  EXPECT_TRUE(trial.jury.EvidenceOn("0")->is_low());
  KnownBug([&] { EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise))); });
}

// A sound site sends the same if its inputs are white, and the model already fits its data.
TEST(Jury, KnownBugNoiseFromTheFirstStepIsFoundThoughTheLossIsFlat) {
  Trial trial(3);
  trial.sites[0].common = 0;
  trial.Run(100);
  EXPECT_TRUE(trial.jury.EvidenceOn("0")->is_low());
  KnownBug([&] { EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise))); });
}

TEST(Jury, NoiseIsFoundInLongUpdatesThoughItHasATraceOfADirection) {
  Trial trial(3);
  for (Trial::Site& site : trial.sites) site = {.common = 0.5F, .momentum = 0, .steps = 64};
  trial.Run(12);
  trial.sites[0].common = 0;
  trial.sites[0].own = 0.12F;
  trial.Run(12);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
}

// Its noise is even, and has no grain.
constexpr Trial::Site kWhite{.grain = 0, .is_even = true};

TEST(Jury, KnownBugANoisySiteIsFoundThoughAllNoiseIsWhite) {
  for (const std::size_t count : {3, 14}) {
    for (const int sound_steps : {40, 160}) {
      Trial trial(count);
      std::ranges::fill(trial.sites, kWhite);
      trial.Run(sound_steps);
      trial.sites[1].common = 0;
      trial.Run(60);
      KnownBug([&] { EXPECT_THAT(trial.broken, ElementsAre(Pair("1", Fault::kNoise))); });
    }
  }
}

TEST(Jury, KnownBugWhiteNoiseIsFoundInLongUpdates) {
  Trial trial(3);
  for (Trial::Site& site : trial.sites)
    site = {.common = 0.5F, .momentum = 0, .steps = 64, .grain = 0, .is_even = true};
  trial.Run(12);
  trial.sites[0].common = 0;
  trial.sites[0].own = 0.12F;
  trial.Run(12);
  KnownBug([&] { EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise))); });
}

// As in the stand-in, whose sites soon agree by little.
TEST(Jury, KnownBugNoiseIsFoundThoughThePeersAgreeByLittle) {
  const auto broken = [](float common) {
    Trial trial(3);
    std::ranges::fill(trial.sites, Trial::Site{.common = common, .grain = 0.56F});
    trial.Run(40);
    trial.sites[0] = {.common = 0};
    trial.Run(160);
    return trial.broken;
  };
  EXPECT_THAT(broken(0.08F), ElementsAre(Pair("0", Fault::kNoise)));
  KnownBug([&] { EXPECT_THAT(broken(0.05F), ElementsAre(Pair("0", Fault::kNoise))); });
}

TEST(Jury, NoiseThatLeavesManyValuesUnmovedIsNotReleased) {
  Trial trial(3);
  trial.Run(40);
  trial.sites[0] = {.common = 0, .momentum = 0};
  trial.Run(60);
  trial.sites[0].least = 0.8F;
  trial.Run(100);
  EXPECT_THAT(trial.broken, ElementsAre(Pair("0", Fault::kNoise)));
  EXPECT_EQ(trial.findings, 1);
}

// It holds a course of its own, and its loss rises by a tenth a step.
constexpr Trial::Site kRunsOff{.common = -0.2F, .own = 1, .climb = 0.5};

TEST(Jury, ALossThatClimbsIsNoFaultIfAllHaveItOrNobodyOpposesTheSite) {
  for (const double peers_climb : {0.0, 0.1, 0.3}) {
    Trial trial(3);
    trial.Run(40);
    trial.sites[0] = kRunsOff;
    if (peers_climb == 0) trial.sites[0].common = 0;
    trial.sites[1].climb = trial.sites[2].climb = peers_climb;
    trial.Run(100);
    EXPECT_EQ(trial.findings, 0) << peers_climb;
  }
}

TEST(Jury, ALossThatJumpsFarIsNoFaultHoweverItGoesOn) {
  for (const double climb : {0.3, 0.0, -0.1}) {
    Trial trial(3);
    trial.Run(40);
    trial.sites[0] = {.common = -0.8F, .own = 1, .loss = 15, .climb = climb};
    trial.Run(60);
    EXPECT_EQ(trial.findings, 0) << climb;
  }
}

// As measured in transformers: the loss rises with the share of the new data, and the peers begin
// to undo the site's work only once the model has learnt some of it.
TEST(Jury, ASiteThatBlendsInHarderDataIsNotRefused) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    std::mt19937 dice(seed);
    Trial trial(1 + seed % 3);
    if (trial.sites.size() == 1 || seed % 2 == 0) trial.others_agree = 0.15;
    trial.Run(40);
    Trial::Site& site = trial.sites[0];
    site = {.own = 1, .climb = 0.1 * static_cast<double>(2 + dice() % 6)};
    const int unopposed = 24 + static_cast<int>(dice() % 24);
    trial.Run(unopposed);
    site.common = -0.2F;
    trial.Run(unopposed);
    site.climb = 0;
    trial.Run(40);
    EXPECT_EQ(trial.findings, 0) << seed;
  }
}

// Its target moves away from its neighbours' in every step, and the model can't keep up.
TEST(Jury, DataThatKeepsDriftingAwayIsNoFault) {
  Trial trial(3);
  trial.Run(40);
  trial.sites[0] = {.common = -0.5F, .own = 0.5F, .climb = 0.1};
  trial.Run(60);
  EXPECT_EQ(trial.findings, 0);
}

TEST(Direction, NoiseIsEvenThoughTensorsHaveTheirOwnRatesAndMasks) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 dice(seed);
    std::vector<float> values;
    std::vector<std::uint64_t> seams;
    while (values.size() < 800 * kBlockValues) {
      seams.push_back(values.size());
      std::normal_distribution<float> noise(0, static_cast<float>(1 + dice() % 10));
      std::generate_n(std::back_inserter(values), 1 + dice() % 6000,
                      [&] { return seed % 2 == 0 && dice() % 3 == 0 ? 0 : noise(dice); });
    }
    const SwatchPlan plan(values.size());
    proto::Patches patches;
    plan.Take(0, values, patches);
    const Direction direction(JoinPatches(patches));
    EXPECT_NEAR(direction.Unevenness(plan.Across(seams)).value(), 1, 0.2) << seed;
    EXPECT_GT(direction.Unevenness({}), 1.25) << seed;
  }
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
