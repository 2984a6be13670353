// G ends with the work that was applied, once, however the outer rule changes on the way.
#include <gtest/gtest.h>

#include <array>
#include <cmath>
#include <random>
#include <vector>

#include "global/leader/beat.h"
#include "global/leader/update_rule.h"
#include "global/stripe/global_model.h"

namespace headwater {
namespace {

constexpr double kSteps = 10;
constexpr std::array kOneRegion{1.0F};

// One region's versions, which a leader picks the rules for and a stripe applies.
class Walk {
 public:
  void Work(const ClusterConfig& config, int versions, float step, double steps = kSteps) {
    for (int version = 0; version < versions; ++version) {
      Apply(RuleAfter(config, last_, OuterRuleFor(config, kOneRegion, steps, {1e6})), step);
    }
  }
  void EndOutage(const ClusterConfig& config) {
    std::array<proto::DeltaHeader, 1> deltas;
    deltas[0].set_length(100);
    Apply(RuleAfter(config, last_, OutageRule(last_, deltas)), 5);
  }
  // The leader can read only the `known` newest rules.
  void Close(std::size_t known = SIZE_MAX) {
    Apply(ClosingRule(last_, std::span(earlier_).first(std::min(known, earlier_.size()))), 1);
  }
  void WorkLast(const RunSoFar& run, float step) {
    Apply(RuleAfter({}, last_, RuleOfLastWork(last_, OuterRuleFor({}, kOneRegion, 1, run))), step);
  }
  // Under the default rule.
  void Work(std::span<const float> shares, double steps, const RunSoFar& run, float step) {
    Apply(RuleAfter({}, last_, OuterRuleFor({}, shares, steps, run)), step);
  }
  [[nodiscard]] const proto::OuterRule& last() const { return last_; }
  [[nodiscard]] double surplus() const { return weights_[0] - applied_; }

  // What G has beyond the sum of the steps, once M has faded.
  [[nodiscard]] double Surplus(const ClusterConfig& config) {
    Work(config, 600, 0);
    return surplus();
  }

  void Apply(proto::OuterRule rule, float step) {
    SetArithmetic(++version_, last_, rule);
    ApplyStep(std::vector(kBlockValues, step), rule, momentum_, weights_);
    applied_ += step;
    earlier_.insert(earlier_.begin(), last_);
    last_ = rule;
  }

 private:
  std::vector<float> weights_ = std::vector<float>(kBlockValues);
  std::vector<float> momentum_ = weights_;
  proto::OuterRule last_;
  std::vector<proto::OuterRule> earlier_;
  std::uint64_t version_ = 0;
  double applied_ = 0;
};

// Each has a gain of 1 in one region, at kSteps.
std::vector<ClusterConfig> Rules() {
  return {{},
          {.outer_rate = static_cast<float>(1 - std::exp(-kSteps / 45))},
          {.outer_momentum = 0.95F},
          {.outer_momentum = 0.5F},
          {.outer_momentum = 0.0F},
          {.outer_rate = 0.02F, .outer_momentum = 0.98F},
          {.outer_rate = 0.1F, .outer_momentum = 0.9F},
          {.outer_rate = 0.3F, .outer_momentum = 0.7F},
          {.outer_rate = 1.0F, .outer_momentum = 0.0F}};
}

enum class Event { kNone, kOutage, kClosing, kRestore, kFailover };

Walk WalkThrough(const ClusterConfig& from, const ClusterConfig& to, Event event, int after) {
  Walk walk;
  walk.Work(from, 30, 1);
  walk.Work(to, after, 1);
  // Only the default rule knows outages.
  if (event == Event::kOutage && to.whitens()) walk.EndOutage(to);
  if (event == Event::kClosing) walk.Close();
  // To a version of the old rule, which the new one then meets again.
  if (event == Event::kRestore) (walk = {}).Work(from, 10, 1);
  // To a hub that still has the old file.
  if (event == Event::kFailover && from.whitens() == to.whitens()) walk.Work(from, 2, 1);
  walk.Work(to, 20, 1);
  return walk;
}

TEST(RuleChange, GEndsWithWhatWasAppliedWhateverHappensMeanwhile) {
  const std::vector<ClusterConfig> rules = Rules();
  for (std::size_t pair = 0; pair < rules.size() * rules.size(); ++pair) {
    const ClusterConfig& from = rules[pair / rules.size()];
    const ClusterConfig& to = rules[pair % rules.size()];
    for (const Event event :
         {Event::kNone, Event::kOutage, Event::kClosing, Event::kRestore, Event::kFailover}) {
      for (const int after : {0, 1, 5, 46}) {
        EXPECT_NEAR(WalkThrough(from, to, event, after).Surplus(to), 0, 0.01)
            << "rule " << pair / rules.size() << " to " << pair % rules.size() << ", event "
            << static_cast<int>(event) << " after " << after;
      }
    }
  }
}

TEST(RuleChange, AClosingVersionHoldsEachStepOfOneRegionOnceAndOfSeveralAtLeastOnce) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    const auto upto = [&](float most) { return most * static_cast<float>(dice() % 1000) / 1000; };
    const std::size_t most_regions = seed % 2 == 0 ? 1 : 8;
    const unsigned marked = dice() % 60;
    Walk walk;
    RunSoFar run{upto(2000)};
    for (unsigned version = 0; version < 60; ++version) {
      const std::size_t regions = 1 + dice() % most_regions;
      run.drift.set_version_steps(std::exp(upto(4)));
      run.drift.set_alignment(upto(0.4F) - 0.2F);
      run.drift.set_lasting(1);
      run.drift.set_recent(upto(2));
      walk.Work(std::vector(regions, 1 / static_cast<float>(regions)), std::exp(upto(5)), run,
                version == marked ? 1 : 0);
      run.steps += run.drift.version_steps();
      if (dice() % 40 == 0) walk.EndOutage({});
      if (dice() % 40 == 0) walk.Close();
    }
    if (dice() % 2 == 0) walk.WorkLast(run, 0);
    walk.Close(dice() % 80);
    ASSERT_GT(walk.surplus(), -1e-3) << seed;
    ASSERT_LT(walk.surplus(), most_regions == 1 ? 1e-3 : 4) << seed;
  }
}

TEST(RuleChange, AClosingVersionHoldsNoisyLastStepsJustOnceThoughOneRegionEndsLater) {
  const RunSoFar run{1000};
  for (const bool straggler : {false, true}) {
    Walk walk;
    for (int left = 50; left >= 0; --left)
      walk.Work(std::vector(4, 0.25F), kSteps, run, left == 0 ? 1 : 0);
    if (straggler) walk.WorkLast(run, 0);
    walk.Close();
    EXPECT_GT(walk.surplus(), -1e-4);
    EXPECT_LT(walk.surplus(), straggler ? 0.05 : 1e-4);
  }
}

TEST(RuleChange, AClosingVersionTakesNothingOfAStepThatHadNoLead) {
  const RunSoFar run{1000};
  for (std::size_t since = 0; since < 20; ++since) {
    for (const std::size_t known : {0, 1, 3, 100}) {
      Walk walk;
      walk.Work(kOneRegion, kSteps, run, 1);
      for (std::size_t made = 0; made < since; ++made)
        walk.Work(std::vector(4, 0.25F), kSteps, run, 0);
      walk.Close(known);
      EXPECT_GT(walk.surplus(), -1e-4) << since << " " << known;
    }
  }
}

double SurplusAtTheClosing(const ClusterConfig& config) {
  Walk walk;
  walk.Work(config, 30, 1);
  walk.Close();
  return walk.surplus();
}

TEST(RuleChange, AClosingVersionHoldsEachStepOnceUnderAUsersMomentum) {
  for (const ClusterConfig& config : Rules()) {
    if (!config.outer_momentum) continue;
    EXPECT_NEAR(SurplusAtTheClosing(config), 0, 1e-3) << *config.outer_momentum;
  }
}

TEST(RuleChange, AClosingVersionHoldsEachStepOnceUnderARateAlone) {
  EXPECT_NEAR(SurplusAtTheClosing(Rules()[1]), 0, 1e-3);
}

// The gain of a rate of 0.3 is 1 or more at any length.
TEST(RuleChange, AClosingVersionHoldsEachStepUnderARateAloneWhateverItsVersionsHold) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    const unsigned marked = dice() % 20;
    Walk walk;
    for (unsigned version = 0; version < 20; ++version)
      walk.Work({.outer_rate = 0.3F}, 1, version == marked ? 1 : 0, 1 + dice() % 40);
    walk.Close();
    ASSERT_GT(walk.surplus(), -1e-3) << seed;
  }
}

TEST(RuleChange, AShortLastVersionUnderARateAloneAddsNoWork) {
  const ClusterConfig config{.outer_rate = 0.3F};
  Walk walk;
  walk.Work(config, 30, 18, 18);
  walk.Work(config, 1, 1, 1);
  walk.Close();
  EXPECT_GT(walk.surplus(), -1e-3);
  EXPECT_LT(walk.surplus(), 18);  // The short version's own momentum moves M on for once.
}

TEST(RuleChange, AShortVersionUnderARateAloneTakesNothingOutOfG) {
  const ClusterConfig config{.outer_rate = 0.1F};
  RunSoFar run{1e6};
  run.drift.set_version_steps(18);
  Walk walk;
  for (int version = 1; version <= 60; ++version) {
    const double steps = version % 6 == 0 ? 1 : 18;
    const auto step = static_cast<float>(steps);
    const double before = walk.surplus();
    walk.Apply(RuleAfter(config, walk.last(), OuterRuleFor(config, kOneRegion, steps, run)), step);
    ASSERT_GT(walk.surplus() - before + step, 0) << version;
    run.drift.set_version_steps(static_cast<float>(UsualSteps(run.drift, steps)));
  }
}

TEST(RuleChange, AClosingVersionHoldsEachStepOfARunWithTheOldShortLook) {
  const ClusterConfig config{.outer_rate = 0.1F, .outer_momentum = 0.9F};
  proto::OuterRule old = OuterRuleFor(config, kOneRegion, kSteps, {1e6});
  old.set_look_ahead(0.1F * 0.9F * 0.9F);
  Walk walk;
  walk.Apply(old, 1);
  walk.Work(config, 30, 1);
  walk.Close();
  EXPECT_NEAR(walk.surplus(), 0, 1e-3);
}

TEST(RuleChange, APayOutToARateAloneKeepsItsGainWhateverItsVersionsHold) {
  for (const float gain : {0.5F, 1.0F, 1.5F}) {
    const ClusterConfig to{.outer_rate = gain * Rules()[1].outer_rate.value()};
    Walk walk;
    walk.Work({.outer_rate = gain * 0.02F, .outer_momentum = 0.98F}, 30, 1);
    for (int version = 0; version < 10; ++version) {
      for (const double steps : {1, 200, 3}) walk.Work(to, 1, 1, steps);
    }
    EXPECT_NEAR(walk.Surplus(to), 60 * (gain - 1), 0.01) << gain;
  }
}

}  // namespace
}  // namespace headwater
