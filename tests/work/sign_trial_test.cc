// A jury beside sites that really train, so that their losses answer to its trials.
#include <gmock/gmock.h>

#include <cmath>
#include <set>

#include "main/known_bug.h"
#include "sim/random.h"
#include "work/jury.h"

namespace headwater::judging {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kValues = 32 * kPatchValues;

// Each site descends a bowl of its own, whose bottom is `offset` away from the common one. The
// other regions, if there are any, are one sound site with two thirds of the share.
class Bowls {
 public:
  struct Site {
    float sign = 1;
    float offset = 0;
    float drift = 0;   // Of the offset, in each step.
    float growth = 1;  // Of the drift.
    double floor = 0.01;
    double spikes = 0;  // The share of batches with three times the loss.
    int slower = 1;
    int reports_every = 1;
  };
  struct Job {
    std::size_t sites = 3;
    bool has_others = false;
    bool is_adam = false;
    float rate = 0.02F;
    float momentum = 0.9F;
    float noise = 0.05F;
    int round_steps = 2;
    int version_steps = 8;
    int spare_versions = 1000;  // That a trial may last, before its work would be stale.
  };

  explicit Bowls(const Job& job, std::uint64_t seed = 1)
      : sites(job.sites), job_(job), dice_(seed), states_(job.sites) {
    for (std::size_t at = 0; at < kValues; ++at) {
      curvature_[at] = static_cast<float>(std::pow(0.03, dice_.Fraction()));
      bottom_[at] = Noise();
      apart_[at] = Noise();
    }
  }

  void MoveBottom() {
    std::ranges::generate(bottom_, [this] { return Noise(); });
  }

  void Run(int steps) {
    for (const int end = tick_ + steps; tick_ < end; ++tick_) {
      for (std::size_t at = 0; at < sites.size(); ++at) {
        if (tick_ % sites[at].slower == 0) Step(sites[at], states_[at], regional_);
      }
      if (tick_ % job_.round_steps == 0) Round();
      if (job_.has_others) FollowOthers();
    }
  }

  std::vector<Site> sites;
  std::set<std::string> broken;
  int findings = 0;
  int trials = 0;

 private:
  struct State {
    Swatch base = Swatch(kValues);  // With the work that no model has settled.
    Swatch work = Swatch(kValues);
    Swatch mean = Swatch(kValues);
    Swatch squares = Swatch(kValues);
    int made = 0;
    std::uint64_t version = 0;  // Of its update's first step.
    std::uint64_t merged = 0;
    double steps = 0;
    std::vector<double> losses;
    int deferred_until = 0;
  };

  float Noise() { return static_cast<float>(3.5 * dice_.Fraction() - 1.75); }
  static void Add(const Swatch& from, float weight, Swatch& to) {
    for (std::size_t at = 0; at < kValues; ++at) to[at] += weight * from[at];
  }

  void Step(Site& site, State& state, const Swatch& model) {
    site.offset += site.drift *= site.growth;
    const float fading = std::max(0.05F, 1 / static_cast<float>(++state.made));
    double loss = site.floor;
    for (std::size_t at = 0; at < kValues; ++at) {
      const float error = state.base[at] + state.work[at] - bottom_[at] - site.offset * apart_[at];
      loss += curvature_[at] * error * error / kValues;
      const float gradient = site.sign * (curvature_[at] * error + job_.noise * Noise());
      state.mean[at] += (1 - job_.momentum) * (gradient - state.mean[at]);
      state.squares[at] += fading * (gradient * gradient - state.squares[at]);
      state.work[at] -=
          job_.rate * state.mean[at] / (job_.is_adam ? std::sqrt(state.squares[at]) + 1e-8F : 0.1F);
    }
    loss *= (dice_.Chance(site.spikes) ? 3 : 1) * (1 + 0.1 * job_.noise * Noise());
    if (state.made % site.reports_every == 0) state.losses.push_back(loss);
    if (state.steps++ == 0) state.version = state.merged;
    state.base = model;
    state.merged = (tick_ - 1) / job_.version_steps;
  }

  void Round() {
    Swatch sum(kValues);
    bool is_trial = false;
    for (std::size_t at = 0; at < sites.size(); ++at) {
      State& state = states_[at];
      if (tick_ < state.deferred_until || state.steps == 0) continue;
      std::optional<double> loss;
      for (const double each : state.losses)
        loss = loss.value_or(0) + each / static_cast<double>(state.losses.size());
      const std::string name = std::to_string(at);
      is_trial |= jury_.Hear(name, state.work, state.steps, state.steps, 1.0 / sites[at].slower,
                             loss, state.version);
      if (!broken.contains(name)) Add(state.work, 1 / static_cast<float>(sites.size()), sum);
      Add(std::exchange(state.work, Swatch(kValues)), 1, state.base);
      state.steps = 0;
      state.losses.clear();
    }
    Add(sum, 1, delta_);
    if (!is_trial || !job_.has_others) Add(sum, 1, regional_);
    const Jury::Rulings rulings = jury_.Review([this](const std::string& site) {
      return broken.contains(site) ? Jury::Standing::kBroken : Jury::Standing::kCounts;
    });
    // A bowl's noise is white, so a site at its bottom sends nothing else.
    for (const auto& [site, fault] : rulings.findings) {
      if (fault == Fault::kOpposite && broken.insert(site).second) ++findings;
      if (fault == Fault::kNone) broken.erase(site);
    }
    for (const auto& [site, steps] : rulings.trials) {
      const std::size_t at = std::stoul(site);
      states_[at].deferred_until = tick_ + std::min(static_cast<int>(steps) * sites[at].slower,
                                                    job_.spare_versions * job_.version_steps);
      ++trials;
    }
  }

  void FollowOthers() {
    Site sound;
    Step(sound, others_, global_);
    if (tick_ % job_.version_steps != 0) return;
    jury_.Hear({.swatch = others_.work, .agreement = 0.2, .loss = others_.losses.back()});
    Add(std::exchange(others_.work, Swatch(kValues)), 2.0F / 3, global_);
    Add(std::exchange(delta_, Swatch(kValues)), 1.0F / 3, global_);
    others_.base = global_;
    for (std::size_t at = 0; at < kValues; ++at) regional_[at] += (global_[at] - regional_[at]) / 3;
  }

  Job job_;
  sim::Random dice_;
  std::vector<State> states_;
  State others_;
  Swatch curvature_ = Swatch(kValues);
  Swatch bottom_ = Swatch(kValues);
  Swatch apart_ = Swatch(kValues);
  Swatch regional_ = Swatch(kValues);
  Swatch delta_ = Swatch(kValues);
  Swatch global_ = Swatch(kValues);
  Jury jury_;
  int tick_ = 1;
};

Bowls SoundRun(std::uint64_t seed, std::optional<float> momentum = std::nullopt) {
  sim::Random dice(seed);
  const Bowls::Job job{.sites = 1 + seed % 4,
                       .has_others = seed % 4 == 0 || dice.Chance(0.5),
                       .is_adam = dice.Chance(0.5),
                       .rate = dice.OneOf({0.002F, 0.01F, 0.03F, 0.1F}),
                       .momentum = momentum.value_or(dice.OneOf({0.0F, 0.9F, 0.95F})),
                       .noise = dice.OneOf({0.0F, 0.1F, 1.0F}),
                       .round_steps = dice.OneOf({1, 2, 4}),
                       .version_steps = seed % 3 == 0 ? 30 : 8};
  Bowls run(job, seed);
  for (int phase = 0; phase < 4; ++phase) {
    run.Run(30 + static_cast<int>(dice.Below(120)));
    const Bowls::Site changed{.offset = dice.OneOf({run.sites[0].offset, 0.1F, 0.5F, -3.0F}),
                              .drift = dice.OneOf({0.0F, 0.003F, 0.03F, -0.1F}),
                              .growth = dice.OneOf({1.0F, 1.02F, 1.05F}),
                              .floor = dice.OneOf({0.0, 0.1, 1.0}),
                              .spikes = dice.OneOf({0.0, 0.0, 0.02, 0.3}),
                              .slower = dice.OneOf({1, 1, 3})};
    std::fill_n(run.sites.begin(), 1 + dice.Below(run.sites.size()), changed);
  }
  run.Run(100);
  return run;
}

TEST(SignTrial, NoJumpDriftOrTugOfSoundDataIsRefused) {
  int trials = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const Bowls run = SoundRun(seed);
    EXPECT_EQ(run.findings, 0) << seed;
    trials += run.trials;
  }
  EXPECT_GT(trials, 500);
}

// With a momentum of 0.95, its own steps really do raise its loss, three trials in a row.
TEST(SignTrial, ASiteThatCoastsOrSwingsUphillAfterAViolentChangeOfDataIsNotRefused) {
  for (const std::uint64_t seed : {679, 1725, 10417, 40121})
    EXPECT_EQ(SoundRun(seed, 0.95F).findings, 0) << seed;
}

// Such a momentum keeps as much of its pace as a wrong sign does.
TEST(SignTrial, KnownBugASiteThatCoastsUphillWithAHugeMomentumIsNotRefused) {
  KnownBug([&] { EXPECT_EQ(SoundRun(10115, 0.99F).findings, 0); });
}

// Both sites chase a fleeing target at a rate that makes the model swing, in time with the trials.
TEST(SignTrial, KnownBugASiteOfAJobThatSwingsOutOfControlIsNotRefused) {
  KnownBug([&] { EXPECT_EQ(SoundRun(501101).findings, 0); });
}

// At the very bottom of its own bowl, a site has no gradient that could have a wrong sign.
constexpr Bowls::Site kApart{.offset = 0.3F};

TEST(SignTrial, AFlippedSiteIsFoundStaysOutAndComesBackOnceMended) {
  for (const std::size_t count : {2, 3, 14}) {
    for (const int sound_steps : {0, 40, 160}) {
      Bowls run({.sites = count, .has_others = count == 2});
      run.sites[1] = kApart;
      run.Run(sound_steps);
      run.sites[1].sign = -1;
      run.Run(120 + sound_steps);  // The trials that it has passed put the next one off.
      EXPECT_THAT(run.broken, ElementsAre("1")) << count << " " << sound_steps;
      run.Run(100);
      EXPECT_EQ(run.findings, 1) << count << " " << sound_steps;
      run.sites[1] = {};
      run.MoveBottom();
      run.Run(80);
      EXPECT_THAT(run.broken, IsEmpty());
    }
  }
}

TEST(SignTrial, AFlippedRegionIsFound) {
  for (const std::size_t count : {1, 3, 12}) {
    Bowls run({.sites = count, .has_others = true});
    std::ranges::fill(run.sites, kApart);
    run.Run(40);
    for (Bowls::Site& site : run.sites) site.sign = -1;
    run.Run(120);
    EXPECT_EQ(run.broken.size(), count);
    run.Run(160);
    EXPECT_EQ(run.broken.size(), count);
    EXPECT_EQ(run.findings, count);
  }
}

TEST(SignTrial, LongVersionsDoNotHideALoneSitesFlip) {
  Bowls run({.sites = 1, .has_others = true, .version_steps = 40});
  run.sites[0] = kApart;
  run.sites[0].sign = -1;
  run.Run(160);
  EXPECT_THAT(run.broken, ElementsAre("0"));
}

// The default `max_staleness` leaves a trial two versions.
TEST(SignTrial, KnownBugShortVersionsDoNotHideAFlip) {
  const auto found = [](int version_steps) {
    Bowls run(
        {.sites = 1, .has_others = true, .version_steps = version_steps, .spare_versions = 2});
    run.sites[0] = kApart;
    run.Run(40);
    run.sites[0].sign = -1;
    run.Run(200);
    return run.broken.size();
  };
  EXPECT_EQ(found(8), 1);
  KnownBug([&] { EXPECT_EQ(found(1), 1); });
}

TEST(SignTrial, ASoundSiteAmongFlippedNeighboursKeepsItsShare) {
  Bowls run({.has_others = true});
  run.sites[1] = run.sites[2] = kApart;
  run.Run(40);
  run.sites[1].sign = run.sites[2].sign = -1;
  run.Run(120);
  EXPECT_THAT(run.broken, ElementsAre("1", "2"));
  EXPECT_EQ(run.findings, 2);
}

TEST(SignTrial, AFlipIsFoundThoughTheSiteIsSlowHasOtherDataOrSeldomReports) {
  for (const Bowls::Site& site : {Bowls::Site{.offset = 0.3F, .slower = 3},
                                  {.offset = 2},
                                  {.offset = 0.3F, .reports_every = 4}}) {
    Bowls run({});
    run.sites[0] = site;
    run.Run(60);
    run.sites[0].sign = -1;
    run.Run(120 * site.slower);
    EXPECT_THAT(run.broken, ElementsAre("0")) << site.slower << " " << site.offset;
  }
}

TEST(SignTrial, ASlowFlippedSiteIsReleasedInAsManyOfItsOwnSteps) {
  Bowls run({});
  run.sites[0] = {.offset = kApart.offset, .slower = 4};
  run.Run(4 * 40);
  run.sites[0].sign = -1;
  run.Run(4 * 120);
  ASSERT_THAT(run.broken, ElementsAre("0"));
  run.sites[0] = {.slower = 4};
  run.MoveBottom();
  run.Run(4 * 80);
  EXPECT_THAT(run.broken, IsEmpty());
}

TEST(SignTrial, AFlipIsFoundAtASiteThatHasBlendedInHarderData) {
  Bowls run({});
  run.Run(40);
  run.sites[0].drift = 0.03F;
  run.Run(40);
  ASSERT_EQ(run.findings, 0);
  run.sites[0] = {.sign = -1, .offset = run.sites[0].offset};
  run.Run(120);
  EXPECT_THAT(run.broken, ElementsAre("0"));
}

// No trial moves such a loss by a tenth, however far the site runs off.
constexpr Bowls::Site kFlatAndFlipped{.sign = -1, .offset = kApart.offset, .floor = 1e30};

TEST(SignTrial, KnownBugAWrongSignFromTheFirstStepIsFoundThoughTheLossIsFlat) {
  Bowls run({});
  run.sites[1] = kFlatAndFlipped;
  run.Run(160);
  KnownBug([&] { EXPECT_THAT(run.broken, ElementsAre("1")); });
}

TEST(SignTrial, KnownBugAFlippedRegionIsFoundThoughItsLossIsFlat) {
  Bowls run({.sites = 1, .has_others = true});
  run.sites[0].floor = kFlatAndFlipped.floor;
  run.Run(40);
  run.sites[0] = kFlatAndFlipped;
  run.Run(160);
  KnownBug([&] { EXPECT_THAT(run.broken, ElementsAre("0")); });
}

TEST(SignTrial, ALastingTugIsTriedEverLessOften) {
  Bowls run({});
  run.sites[0].offset = 2;
  run.Run(1000);
  EXPECT_GT(std::exchange(run.trials, 0), 0);
  run.Run(1000);
  EXPECT_LE(run.trials, 2 * 3);
}

// A sound site sends the same if it turns to data that its peers have been undoing.
TEST(SignTrial, KnownBugAFlippedSiteThatReportsNoLossIsFound) {
  Bowls run({});
  run.sites[0] = kApart;
  run.sites[0].reports_every = 1000;
  run.Run(40);
  run.sites[0].sign = -1;
  run.Run(200);
  KnownBug([&] { EXPECT_THAT(run.broken, ElementsAre("0")); });
}

}  // namespace
}  // namespace headwater::judging
