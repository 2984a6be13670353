#include "client/site/recipe_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <deque>
#include <functional>
#include <numbers>

#include "base/recipe.h"
#include "main/known_bug.h"

namespace headwater {
namespace {

using testing::HasSubstr;
using Schedule = std::function<double(int)>;

constexpr double kPeak = 0.01;

RecipeCheck SiteWith(const std::string& name, double peak, double step_per_rate = 1) {
  proto::Recipe own;
  own.set_author(name);
  proto::Recipe::Ceiling& ceiling = CeilingIn(own, "AdamW");
  ceiling.set_rate(peak);
  ceiling.set_step_per_rate(step_per_rate);
  return RecipeCheck(own, true);
}

// Sites that step in turn, and a ledger that they hear `lag` steps late, except during an outage.
struct Job {
  struct Loop {
    double made_with = kPeak;  // Its optimizer's rate.
    Schedule rate;
    int joins = 0;
    int leaves = 1'000'000;
    std::optional<RecipeCheck> check;
    std::optional<int> stopped_at;
    std::string error;
  };

  void Train(int steps) {
    for (const int end = step + steps; step < end; ++step) {
      const bool is_down = step >= outage.first && step < outage.second;
      heard.push_back(ledger);
      if (std::cmp_greater(heard.size(), lag + 1)) heard.pop_front();
      for (Loop& loop : loops) {
        if (step >= loop.joins && step < loop.leaves && !loop.stopped_at) Step(loop, is_down);
      }
    }
  }

  void Step(Loop& loop, bool is_down) {
    if (!loop.check) {
      if (is_down) return;
      loop.check = SiteWith(std::to_string(&loop - loops.data()), loop.made_with);
      Take(loop.check->Claim());
      loop.check->Hear(ledger);
      loop.check->SetProgress(step, step);
      loop.check->SetTokens(tokens(step), tokens(step));
    }
    RecipeCheck& check = *loop.check;
    if (!is_down) check.Hear(heard.front());
    check.OnSeal(step);
    if (!is_down && step % 8 == 0) {
      const int known = std::max(step - lag, loop.joins);
      check.SetProgress(known, known);
      check.SetTokens(tokens(known), tokens(known));
      check.OnFate(std::max(0, step - lag));
    }
    if (const Status status = check.BeforeStep("AdamW", loop.rate(step)); !status.ok()) {
      loop.stopped_at = step;
      loop.error = status.error().message;
      return;
    }
    EXPECT_GE(*check.CountStep(1), loop.rate(step));
    if (!is_down) Take(check.Claim());
  }

  void Take(const proto::RecipeClaim& claim) {
    if (!claim.has_change() || claim.change().changed_at() != ledger.changed_at()) return;
    ledger = claim.change();
    ledger.set_changed_at(ledger.changed_at() + 1);
  }

  std::vector<Loop> loops;
  Schedule tokens = [](int at) { return at; };  // The run's. A site has one in a step.
  int lag = 4;
  std::pair<int, int> outage;
  int step = 0;
  proto::Recipe ledger;
  std::deque<proto::Recipe> heard;
};

double Linear(int step) { return kPeak * std::min(1.0, (step + 1) / 100.0); }

const std::vector<std::pair<std::string, Schedule>> kWarmUps{
    {"linear", Linear},
    {"from zero", [](int step) { return kPeak * std::min(1.0, step / 100.0); }},
    {"short", [](int step) { return kPeak * std::min(1.0, (step + 1) / 5.0); }},
    {"from a start", [](int step) { return std::lerp(1e-6, kPeak, std::min(1.0, step / 100.0)); }},
    {"cosine",
     [](int step) {
       return kPeak * (1 - std::cos(std::numbers::pi * std::min(1.0, step / 100.0))) / 2;
     }},
    {"root",
     [](int step) { return kPeak * std::min((step + 1) / 100.0, 10 / std::sqrt(step + 1)); }},
    {"restarts", [](int step) { return Linear(step) * (1 - step % 200 / 200.0); }},
};

TEST(RecipeCheck, StopsNoSoundWarmUpWhateverRateItsOptimizerWasMadeWith) {
  for (const auto& [name, rate] : kWarmUps) {
    for (const double made_with : {kPeak, kPeak / 10, 0.0, rate(0)}) {
      for (const std::pair<int, int>& outage : {std::pair(0, 0), {1, 300}, {12, 60}, {70, 500}}) {
        for (const int first_leaves : {10, 1000}) {
          Job job{.outage = outage};
          for (const int joins : {0, 0, 30, 150, 550})
            job.loops.push_back({made_with, rate, joins});
          job.loops[0].leaves = first_leaves;
          job.Train(700);
          for (const Job::Loop& loop : job.loops) {
            EXPECT_EQ(loop.error, "")
                << name << ", made with " << made_with << ", down from " << outage.first
                << ", joined at " << loop.joins << ", stopped at " << loop.stopped_at.value_or(0);
          }
          EXPECT_FALSE(job.ledger.ceilings(0).has_rising()) << name;
          EXPECT_LE(job.ledger.ceilings(0).rate(), kPeak) << name;
        }
      }
    }
  }
}

TEST(RecipeCheck, StopsNoWarmUpThatBeginsAfterAStepAtTheOptimizersRate) {
  const Schedule rate = [](int step) { return step == 0 ? kPeak / 10 : Linear(step / 10); };
  Job job{.loops = {{kPeak / 10, rate}, {kPeak / 10, rate}}};
  job.Train(1100);
  for (const Job::Loop& loop : job.loops) EXPECT_EQ(loop.error, "");
}

TEST(RecipeCheck, StopsNoWarmUpByTokensWhenManySitesComeToCount) {
  for (const int sites : {8, 96}) {
    for (const int alone : {0, 50}) {
      const Schedule tokens = [=](int step) {
        return step + (sites - 1) * std::max(0, step - alone);
      };
      // A loop knows the tokens of the last version, and its own since.
      const Schedule rate = [=](int step) {
        const int known = std::max(0, step / 8 * 8 - 4);
        return kPeak * std::min(1.0, (tokens(known) + step - known + 1) / 4000);
      };
      Job job{.loops = {{0, rate}, {0, rate}}, .tokens = tokens};
      job.Train(700);
      for (const Job::Loop& loop : job.loops) EXPECT_EQ(loop.error, "") << sites << " " << alone;
    }
  }
}

TEST(RecipeCheck, TheFirstSiteCannotClimbPastTheCeilingOnceItsRateHasFallen) {
  Job job{.loops = {{kPeak, [](int step) { return step < 300 ? Linear(step) : kPeak / 2; }}}};
  job.Train(400);
  job.loops[0].rate = [](int step) { return kPeak / 2 * std::pow(1.02, step - 400); };
  job.Train(300);
  EXPECT_EQ(job.loops[0].stopped_at, 506);
  EXPECT_EQ(job.ledger.ceilings(0).rate(), kPeak);
}

TEST(RecipeCheck, LetsAScheduleJumpOrBeCutUnderItsPeakEvenInAnOutage) {
  const Schedule jumps = [](int step) { return step < 120 || step > 300 ? kPeak / 1000 : kPeak; };
  Job job{.loops = {{kPeak, jumps}, {kPeak, jumps}, {kPeak / 100, Linear}}, .outage = {100, 200}};
  job.loops[2].rate = [](int) { return kPeak / 100; };
  job.Train(400);
  for (const Job::Loop& loop : job.loops) EXPECT_EQ(loop.error, "");
  EXPECT_EQ(Differences(job.loops[2].check->Claim().own(), job.ledger),
            "its peak rate for AdamW is 0.0001, and the run's is 0.01");
}

TEST(RecipeCheck, StopsARateThatJumpsBeforeItsStepWithOrWithoutAHubOrAPeer) {
  for (const int at : {40, 150, 600}) {
    for (const double made_with : {kPeak, 0.0}) {
      for (const std::size_t wrong : {0, 1}) {
        for (const std::pair<int, int>& outage : {std::pair(0, 0), {20, 1000}}) {
          Job job{.loops = {{made_with, Linear}, {made_with, Linear}}, .outage = outage};
          job.loops[wrong].rate = [=](int step) { return Linear(step) * (step < at ? 1 : 15); };
          job.Train(700);
          EXPECT_EQ(job.loops[wrong].stopped_at, at);
          EXPECT_EQ(job.loops[1 - wrong].error, "");
        }
      }
    }
  }
}

TEST(RecipeCheck, TheFirstVersionsLeapsExcuseNoJumpOfALevelRate) {
  RecipeCheck check = SiteWith("first", kPeak);
  for (int step = 0; step < 40; ++step) {
    ASSERT_TRUE(check.BeforeStep("AdamW", kPeak).ok() && check.CountStep(1).ok());
  }
  check.SetProgress(40, 40);
  EXPECT_FALSE(check.BeforeStep("AdamW", 100 * kPeak).ok());
}

TEST(RecipeCheck, StopsAWrongPeakBeforeItsWarmUpBegins) {
  Job job{.loops = {{kPeak, Linear}, {8 * kPeak, [](int step) { return 8 * Linear(step); }}}};
  job.Train(1);
  EXPECT_THAT(job.loops[1].error, HasSubstr("for AdamW is 0.08, and the run's is 0.01"));
}

TEST(RecipeCheck, StopsAWarmUpToAWrongRateThatOnlyItsLoopKnows) {
  for (const double made_with : {kPeak, 0.0}) {
    const Schedule wrong = [](int step) { return 100 * Linear(step); };
    Job job{.loops = {{made_with, Linear}, {made_with, wrong}, {made_with, wrong, 300}}};
    job.Train(400);
    EXPECT_LT(job.loops[1].stopped_at.value_or(400), 16);
    EXPECT_EQ(job.loops[2].stopped_at, 300);
    EXPECT_EQ(job.ledger.ceilings(0).rate(), kPeak);
  }
}

TEST(RecipeCheck, TheFirstSitesNextProcessCannotWarmUpPastASettledCeiling) {
  Job job{.loops = {{kPeak, Linear}}};
  job.Train(400);
  job.loops[0] = {kPeak, [](int step) { return 100 * Linear(step - 400); }};
  job.Train(100);
  EXPECT_EQ(job.loops[0].stopped_at, 404);
  EXPECT_EQ(job.ledger.ceilings(0).rate(), kPeak);
}

TEST(RecipeCheck, KnownBugAFirstSiteWithAWrongRateIsStoppedOnceTwoPeersDisagree) {
  const Schedule wrong = [](int step) { return 30 * Linear(step); };
  Job job{.loops = {{30 * kPeak, wrong}, {kPeak, Linear}, {kPeak, Linear}}};
  job.Train(300);
  KnownBug([&] { EXPECT_TRUE(job.loops[0].stopped_at); });
}

TEST(RecipeCheck, KnownBugASiteThatGoesBackToThePeakLateInADecayIsStopped) {
  const Schedule decays = [](int step) { return step < 200 ? Linear(step) : kPeak / 40; };
  Job job{.loops = {{kPeak, decays}, {kPeak, decays}, {kPeak, decays}}};
  job.Train(300);
  job.loops[2].rate = Linear;
  job.Train(100);
  KnownBug([&] { EXPECT_TRUE(job.loops[2].stopped_at); });
}

TEST(RecipeCheck, AGroupThatTheLoopAddsMayHaveItsOwnRate) {
  Job job{.loops = {{kPeak, Linear}, {kPeak, Linear}}};
  job.Train(300);
  ASSERT_TRUE(job.loops[1].check->State(SiteWith("", 10 * kPeak).Claim().own()).ok());
  job.loops[1].rate = [](int) { return 10 * kPeak; };
  job.Train(20);
  EXPECT_EQ(job.loops[1].error, "");
  EXPECT_EQ(job.ledger.ceilings(0).rate(), 10 * kPeak);
}

TEST(RecipeCheck, ADeclaredScheduleHoldsBothWaysAndAllowsForALeapOfTheRunsStep) {
  Job job{.loops = {{0, Linear},
                    {0, [](int step) { return Linear(step) / 100; }},
                    {0, [](int step) { return Linear(step) * (step < 200 ? 1 : 1.5); }}}};
  job.ledger.set_changed_at(1);
  CeilingIn(job.ledger, "").set_rate(kPeak);
  for (const int step : {0, 99}) {
    job.ledger.add_schedule()->set_step(step);
    job.ledger.mutable_schedule()->rbegin()->set_rate(Linear(step));
  }
  job.Train(10);
  EXPECT_THAT(job.loops[1].error,
              HasSubstr("is 1e-06, and the run's schedule has 0.0001 at step 0"));
  RecipeCheck leaps = *job.loops[0].check;
  leaps.SetProgress(300, 300);
  EXPECT_TRUE(leaps.BeforeStep("AdamW", Linear(10)).ok());
  // The first version may hold only a few of the steps that a quick site has made by then.
  RecipeCheck quick = *job.loops[0].check;
  for (int step = 10; step < 90; ++step) ASSERT_TRUE(quick.CountStep(1).ok());
  quick.SetProgress(6, 6);
  EXPECT_TRUE(quick.BeforeStep("AdamW", Linear(90)).ok());
  // Its loop's count then stands still, also if none of those steps is taken.
  quick.OnSeal(1000);
  quick.OnFate(1000);
  EXPECT_TRUE(quick.BeforeStep("AdamW", Linear(90)).ok());
  job.Train(300);
  EXPECT_EQ(job.loops[0].error, "");
  EXPECT_EQ(job.loops[2].stopped_at, 200);
  EXPECT_EQ(job.ledger.changed_at(), 1);
}

TEST(RecipeCheck, AsksForALargestStepOnlyWhereNoneFollowsAndTheRunHasNone) {
  RecipeCheck sgd = SiteWith("sgd", 0.1, 0);
  EXPECT_THAT(sgd.Check().error().message, HasSubstr("largest_step=X"));
  EXPECT_FALSE(sgd.Claim().has_change());
  proto::Recipe run = SiteWith("adam", kPeak, 2).Claim().change();
  run.mutable_ceilings(0)->set_optimizer("Lion");
  run.set_changed_at(5);
  sgd.Hear(run);
  EXPECT_TRUE(sgd.Check().ok());
  EXPECT_EQ(*sgd.CountStep(1), 2 * kPeak);
  run.set_changed_at(4);
  run.set_largest_step(1);
  sgd.Hear(run);
  EXPECT_EQ(*sgd.CountStep(1), 2 * kPeak);
}

TEST(RecipeCheck, AStatedStepShrinksWithTheRateAfterItsPeak) {
  proto::Recipe own = SiteWith("site", 1, 0).Claim().own();
  own.set_largest_step(8);
  RecipeCheck check(own, true);
  for (const auto& [rate, step] : {std::pair(0.0, 8), {0.1, 8}, {1, 8}, {0.5, 4}, {0, 1}, {1, 8}}) {
    ASSERT_TRUE(check.BeforeStep("AdamW", rate).ok());
    EXPECT_EQ(*check.CountStep(1), step) << rate;
  }
}

TEST(Recipe, RefusesFiguresAndTextsThatNoRecipeHas) {
  const auto is_refused = [](const std::function<void(proto::Recipe&)>& change) {
    proto::Recipe recipe;
    change(recipe);
    return !CheckRecipe(recipe).ok();
  };
  EXPECT_FALSE(is_refused([](auto& recipe) { recipe.set_largest_step(INFINITY); }));
  EXPECT_TRUE(is_refused([](auto& recipe) { recipe.set_largest_step(NAN); }));
  EXPECT_TRUE(is_refused([](auto& recipe) { CeilingIn(recipe, "a").set_rate(-1); }));
  EXPECT_TRUE(is_refused([](auto& recipe) { SettingIn(recipe, "a").set_value("\x1b[2J"); }));
  EXPECT_TRUE(is_refused([](auto& recipe) { SettingIn(recipe, std::string(1 << 16, 'a')); }));
  EXPECT_TRUE(is_refused([](auto& recipe) { recipe.add_schedule(), recipe.add_schedule(); }));
}

}  // namespace
}  // namespace headwater
