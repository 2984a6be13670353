#include "work/weigher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>
#include <numeric>
#include <random>

#include "main/known_bug.h"
#include "work/lateness.h"

namespace headwater {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::ElementsAre;

struct Trainer {
  int ticks_a_step = 1;
  double batch = 1000;
  double noise = 0;
  // The size of its step at a tick.
  std::function<double(int)> size = [](int) { return 1; };
  int joins_at = 0;

  int steps = 0;  // Not handed in yet.
  double unsent = 0;
  double pull = 0;   // Its steps, times their weights and how far each follows the gradient.
  double moved = 0;  // Their sizes, times their weights.
  double tokens = 0;
  double least_cap = 1;
  int limited = 0;
};

// Rounds of two ticks. Returns the largest sum of a round's weights.
double Train(std::vector<Trainer>& trainers, int ticks = 2000) {
  Weigher weigher;
  double most = 0;
  const auto all = [](const std::string&) { return true; };
  for (int tick = 1; tick <= ticks; ++tick) {
    std::vector<Contribution> work;
    for (Trainer& one : trainers) {
      if (tick > one.joins_at && tick % one.ticks_a_step == 0) {
        ++one.steps;
        one.unsent += one.size(tick);
      }
      if (tick % 2 != 0 || one.steps == 0) continue;
      work.push_back({std::to_string(&one - trainers.data()),
                      {one.batch, 1.0 * one.ticks_a_step, one.batch, one.noise},
                      1.0 * std::exchange(one.steps, 0),
                      std::exchange(one.unsent, 0)});
    }
    if (work.empty()) continue;
    const Instant now = Instant() + std::chrono::seconds(tick);
    const std::vector<Weight> weights = weigher.Enter(work, all, now);
    const double scale = weigher.Close(all, now).value().scale();
    double total = 0;
    for (std::size_t at = 0; at < work.size(); ++at) {
      Trainer& one = trainers[std::stoul(work[at].member)];
      const double weight = scale * weights[at].claim * weights[at].cap * weights[at].limit;
      one.pull += weight * work[at].steps * std::pow(one.batch, one.noise / 2);
      one.moved += weight * work[at].size;
      one.tokens += work[at].steps * one.batch;
      one.least_cap = std::min(one.least_cap, weights[at].cap);
      one.limited += weights[at].limit < 1 ? 1 : 0;
      total += weight;
    }
    most = std::max(most, total);
  }
  return most;
}

double ShareOf(const std::vector<Trainer>& all, double Trainer::*field) {
  double sum = 0;
  for (const Trainer& one : all) sum += one.*field;
  return all.back().*field / sum;
}

TEST(Say, IsTheShareOfTheTokensForStepsUpToFourTimesApart) {
  for (const double noise : {0.0, 1.0}) {
    for (const int ticks : {1, 2, 3, 4}) {
      for (const double batch : {250, 1000, 4000, 16000}) {
        for (const std::size_t quick : {1, 5}) {
          std::vector<Trainer> all(quick, {.noise = noise});
          all.push_back({ticks, batch, noise});
          EXPECT_LE(Train(all), 1.6001);
          EXPECT_NEAR(ShareOf(all, &Trainer::pull), ShareOf(all, &Trainer::tokens), 0.005)
              << noise << " " << ticks << " " << batch << " " << quick;
          EXPECT_EQ(all.back().least_cap, 1);
        }
      }
    }
  }
}

TEST(Say, MembersOfOnePaceGetAWeightedMean) {
  std::vector<Trainer> all{{.batch = 1000}, {.batch = 3000}};
  EXPECT_DOUBLE_EQ(Train(all, 100), 1);
  EXPECT_DOUBLE_EQ(all[0].pull, 25);
}

TEST(Say, AVerySlowMemberIsCappedAndHoldsNobodyBack) {
  std::vector<Trainer> large{{}, {25, 25'000}};
  EXPECT_LE(Train(large), 1.6001);
  EXPECT_LT(large[1].least_cap, 0.25);

  std::vector<Trainer> small{{}, {25, 1000}};
  Train(small);
  EXPECT_GT(small[0].pull, 0.85 * 2000);
  EXPECT_GT(small[1].least_cap, 0.7);
}

TEST(Say, LeavesNoRoomForAMemberThatHasStoppedOrLeft) {
  for (const bool left : {false, true}) {
    Weigher weigher;
    const auto expected = [left](const std::string&) { return !left; };
    std::vector<double> scales;
    for (int round = 0; round < 5; ++round) {
      const Instant now = Instant() + std::chrono::seconds(round);
      std::vector<Contribution> work{{"stays"}, {"stops"}};
      work.resize(round == 0 ? 2 : 1);
      weigher.Enter(work, expected, now);
      scales.push_back(weigher.Close(expected, now).value().scale());
    }
    EXPECT_EQ(scales,
              (left ? std::vector{0.5, 1.0, 1.0, 1.0, 1.0} : std::vector{0.5, 0.5, 0.5, 1.0, 1.0}));
  }
}

TEST(SizeLimit, CutsABurstOfOneMemberDownToItsPeers) {
  for (const std::size_t members : {2, 3, 12}) {
    std::vector<Trainer> all(members);
    all.back().size = [](int tick) { return tick > 100 && tick <= 110 ? 30 : 1; };
    Train(all, 200);
    EXPECT_EQ(all.back().limited, 5);
    EXPECT_EQ(all.front().limited, 0);
    EXPECT_NEAR(all.back().moved, all.front().moved, 0.01 * all.front().moved);
  }
}

TEST(SizeLimit, NeverGetsUsedToAMemberThatIsFarOut) {
  for (const int from : {0, 100}) {
    std::vector<Trainer> all(3);
    all.back().size = [from](int tick) { return tick > from ? 30 : 1; };
    Train(all);
    EXPECT_EQ(all.back().limited, (2000 - from) / 2);
  }
}

TEST(SizeLimit, CostsHonestMembersNothing) {
  const auto warm_from = [](int start) {
    return [start](int tick) { return std::min(1.0, (tick - start - 1) / 500.0); };
  };
  const auto restart = [](int tick) { return std::pow(1.02, -(tick % 400)); };
  const std::vector<std::vector<Trainer>> runs{
      {{.size = warm_from(0)}, {.size = warm_from(6), .joins_at = 6}},
      {{.size = warm_from(0)}, {.size = warm_from(300), .joins_at = 300}},
      {{.size = restart}, {.size = restart}},
      {{.size = restart}},
      {{}, {.size = [](int tick) { return std::max(0.0, 1 - tick / 1000.0); }}},
      {{}, {}, {.size = [](int) { return 8; }}},
      {{}, {}, {.ticks_a_step = 40}}};
  for (std::vector<Trainer> all : runs) {
    Train(all);
    EXPECT_THAT(all, Each(testing::Field(&Trainer::limited, 0)));
  }
}

TEST(SizeLimit, AChangeByAllCostsOnlyTheWorkThatComesBeforeMostHaveMadeIt) {
  const auto jump_after = [](int last) {
    return [last](int tick) { return tick > last ? 30 : 1; };
  };
  for (const int members : {2, 3, 12}) {
    for (const int rounds_ahead : {0, 1, 3}) {
      std::vector<Trainer> all(members, {.size = jump_after(100)});
      all.back().size = jump_after(100 - 2 * rounds_ahead);
      Train(all, 200);
      EXPECT_EQ(all.back().limited, rounds_ahead) << members;
      all.pop_back();
      EXPECT_THAT(all, Each(testing::Field(&Trainer::limited, 0))) << members;
    }
  }
}

TEST(SizeLimit, AMemberThatIsFarOutStaysLimitedWhileAllShrink) {
  const auto settling = [](int tick) { return 0.2 + std::pow(0.9, tick); };
  std::vector<Trainer> all(3, {.size = settling});
  all.back().size = [&](int tick) { return 20 * settling(tick); };
  Train(all, 200);
  EXPECT_EQ(all.back().limited, 100);
  EXPECT_EQ(all.front().limited, 0);
}

// As Adam's steps do, at the start.
double Settling(int tick) { return 1e-4 * (0.25 + std::pow(0.6, tick)); }

TEST(SizeLimit, AMemberThatIsFarOutDoesNotPassByItsPeersFirstSteps) {
  std::vector<Trainer> all(3, {.size = [](int tick) { return tick <= 2 ? 4 : 1; }});
  all.back().size = [](int tick) { return tick <= 2 ? 120 : 15; };
  Train(all, 200);
  EXPECT_EQ(all.back().limited, 100);
}

TEST(SizeLimit, OnePieceThatPassesDoesNotFreeANewMemberThatIsFarOut) {
  std::vector<Trainer> all(3);
  all.back().size = [](int tick) { return tick == 5 || tick == 6 ? 9 : 17; };
  Train(all, 200);
  EXPECT_EQ(all.back().limited, 99);
}

TEST(SizeLimit, AMemberThatIsFarOutIsLimitedAlthoughItBeganAlone) {
  for (const int late : {2, 10, 100, 1000}) {
    const auto sound = [late](int tick) { return Settling(tick - late); };
    std::vector<Trainer> all(3, {.size = sound, .joins_at = late});
    all.back() = {.size = [](int tick) { return 20 * Settling(tick); }};
    Train(all, late + 400);
    EXPECT_GE(all.back().limited, 180) << late;
    EXPECT_EQ(all.front().limited, 0) << late;
  }
}

TEST(SizeLimit, AMemberThatBeganAloneIsNotLimitedWhileItsPeersWarmUpOrCoolDown) {
  for (const int late : {10, 100, 1000}) {
    const auto rate = [](int tick) {
      return 1e-4 * std::clamp(std::min(tick, 4000 - tick) / 1000.0, 1e-3, 1.0);
    };
    const auto later = [&](int tick) { return rate(tick - late); };
    std::vector<Trainer> all(3, {.size = later, .joins_at = late});
    all.back() = {.size = [&](int tick) { return rate(std::min(tick, 1000)); }};
    Train(all, 6000);
    EXPECT_THAT(all, Each(testing::Field(&Trainer::limited, 0))) << late;
  }
}

// Beside weights of 0.02. It has a warm-up, a decay and a warm restart.
double SoundRate(int tick) {
  return 1e-4 * std::min(1.0, tick / 100.0) * std::pow(1.01, -(tick % 400));
}

TEST(SizeLimit, OfTwoMembersTheOneWithTooLowARateDoesNotSilenceTheOther) {
  for (const int late : {-200, -10, 0, 10}) {
    std::vector<Trainer> all{
        {.size = SoundRate, .joins_at = std::max(0, late)},
        {.size = [](int tick) { return SoundRate(tick) / 100; }, .joins_at = std::max(0, -late)}};
    Train(all);
    EXPECT_THAT(all, Each(testing::Field(&Trainer::limited, 0))) << late;
  }
}

TEST(SizeLimit, ABurstIsStillCutBesideAPeerWithTooLowARate) {
  std::vector<Trainer> all{
      {.size = [](int tick) { return tick > 200 && tick <= 210 ? 3e-3 : 1e-4; }},
      {.size = [](int) { return 1e-6; }}};
  Train(all, 400);
  EXPECT_EQ(all.front().limited, 5);
}

TEST(SizeLimit, OfTwoMembersTheOneWithTooHighARateIsLimitedIfItIsLateOrUnlikely) {
  for (const auto& [rate, late] : {std::pair(1e-4, 0), std::pair(1e-6, 200)}) {
    std::vector<Trainer> all{{.size = [rate = rate](int) { return rate; }},
                             {.size = [rate = rate](int) { return 30 * rate; }, .joins_at = late}};
    Train(all);
    EXPECT_EQ(all.back().limited, (2000 - late) / 2 - (late == 0 ? 1 : 0)) << late;
  }
}

TEST(SizeLimit, KnownBugASoundLateMemberIsNotLimitedByItsOnlyPeersLowRate) {
  const Trainer late{.size = [](int) { return 1e-4; }, .joins_at = 200};
  const Trainer too_low{.size = [](int) { return 1e-6; }};
  std::vector two{late, too_low};
  Train(two);
  KnownBug([&] { EXPECT_EQ(two.front().limited, 0); });
  std::vector three{late, too_low, Trainer{.size = late.size}};
  Train(three);
  EXPECT_EQ(three.front().limited, 0);
}

// Members whose sizes vary by chance around their `rates`. One with a rate of 0 delivers nothing.
class Members {
 public:
  explicit Members(std::size_t count, unsigned seed = 1) : rates(count, 1), dice_(seed) {}

  // The limit of each, for so many steps of noise.
  std::vector<double> Round(double steps = 2) {
    now_ += FromSeconds(steps);
    weigher_.HearOutsiders(outsiders_);
    std::vector<Contribution> work;
    for (std::size_t at = 0; at < rates.size(); ++at) {
      const double step = 1e-5 * rates[at] * (0.9 + 0x1p-32 * 0.2 * static_cast<double>(dice_()));
      if (step == 0) continue;
      work.push_back({.member = std::to_string(at),
                      .steps = steps,
                      .size = step * (steps_agree ? steps : std::sqrt(steps)),
                      .step = tell_steps ? step : 0,
                      .restarted = std::exchange(restarted, false)});
    }
    const auto expected = [this](const std::string& name) {
      return only_pause || rates.at(std::stoul(name)) > 0;
    };
    const std::vector<Weight> weights = weigher_.Enter(work, expected, now_);
    weigher_.Close(expected, now_);
    std::vector<double> limits(rates.size(), 1);
    for (std::size_t at = 0; at < work.size(); ++at)
      limits[std::stoul(work[at].member)] = weights[at].limit;
    return limits;
  }

  // How often each is limited in so many rounds.
  std::vector<int> Limited(int rounds) {
    std::vector<int> counts(rates.size());
    for (int round = 0; round < rounds; ++round) {
      std::ranges::transform(Round(), counts, counts.begin(),
                             [](double limit, int count) { return count + (limit < 1 ? 1 : 0); });
    }
    return counts;
  }

  // They work at this rate, in pieces of so many steps.
  void SetOutsiders(double rate, double steps = 2) {
    outsiders_ = StepSize::Of(1e-5 * rate * (steps_agree ? steps : std::sqrt(steps)), steps);
  }

  void ReplaceWeigher() {
    const Weigher old = std::exchange(weigher_, Weigher());
    for (std::size_t at = 0; at < rates.size(); ++at)
      weigher_.Recall(std::to_string(at), SizeLimit(old.LimitOf(std::to_string(at)).record()));
  }

  std::vector<double> rates;
  bool only_pause = true;  // Or else those that deliver nothing have left.
  bool tell_steps = false;
  bool steps_agree = false;
  bool restarted = false;  // The first that delivers.

 private:
  std::mt19937 dice_;
  Instant now_;
  StepSize outsiders_;
  Weigher weigher_;
};

TEST(SizeLimit, OutsidersSettleWhetherALateMemberOrItsOnlyPeerIsWrong) {
  for (const auto& [outsiders, limited] : {std::pair(100, 0), {1, 40}, {4, 40}, {0, 40}}) {
    Members all(2);
    all.SetOutsiders(outsiders);
    all.rates = {1, 0};
    all.Limited(100);
    all.rates[1] = 100;
    EXPECT_THAT(all.Limited(40), ElementsAre(0, limited)) << outsiders;
    all.SetOutsiders(100);
    EXPECT_THAT(all.Limited(40), Each(0)) << outsiders;
    all.SetOutsiders(0);
    EXPECT_THAT(all.Limited(40), Each(0)) << "they have left";
    all.rates[1] = 2000;
    all.SetOutsiders(100);
    EXPECT_THAT(all.Limited(10), ElementsAre(0, 10)) << outsiders;
  }
}

TEST(SizeLimit, OutsidersWhoAreNoLongerHeardFreeNobodyInADecay) {
  Members all(2);
  all.SetOutsiders(1);
  all.rates = {1, 0};
  all.Limited(40);
  all.SetOutsiders(0);
  for (int round = 0; round < 300; ++round) {
    const double rate = std::lerp(1.0, 0.1, std::min(1.0, round / 200.0));
    all.rates = {rate, 20 * rate};
    ASSERT_LT(all.Round()[1], 1) << round;
  }
}

TEST(SizeLimit, OutsidersWhoAreHeardSeldomClearAMemberForGood) {
  Members all(2);
  all.rates = {1, 0};
  all.Limited(100);
  all.rates[1] = 100;
  all.Limited(10);
  all.SetOutsiders(100);
  all.Round();
  all.SetOutsiders(0);
  EXPECT_THAT(all.Limited(500), Each(0));
}

TEST(SizeLimit, OutsidersChangeNoLimitIfTheyHaveThePeersRateOrLess) {
  const auto limits = [](unsigned seed, bool has_outsiders) {
    std::mt19937 dice(seed);
    Members all(2, seed);
    all.steps_agree = dice() % 2 == 0;
    std::vector<std::vector<double>> rounds;
    for (int round = 0; round < 100; ++round) {
      const double rate = std::pow(8, dice() % 3);
      if (dice() % 10 == 0) all.rates[0] = rate;
      const double steps = std::pow(20, dice() % 3);
      if (has_outsiders) all.SetOutsiders(seed % 2 == 0 ? 1 : 0.01, steps);
      rounds.push_back(all.Round(dice() % 20 == 0 ? 400 : 2));
    }
    return rounds;
  };
  for (unsigned seed = 0; seed < 50; ++seed)
    ASSERT_EQ(limits(seed, true), limits(seed, false)) << seed;
}

TEST(SizeLimit, ANewWeigherGivesTheSameLimitsWheneverItTakesOver) {
  constexpr int kRounds = 100;
  const auto limits = [](unsigned seed, int replaced_at) {
    std::mt19937 dice(seed);
    Members all(2 + seed % 4, seed);
    std::vector<std::vector<double>> rounds;
    for (int round = 0; round < kRounds; ++round) {
      const double rate = std::pow(8, dice() % 4);
      if (dice() % 10 == 0) all.rates[dice() % all.rates.size()] = rate;
      if (round == replaced_at) all.ReplaceWeigher();
      rounds.push_back(all.Round());
    }
    return rounds;
  };
  for (unsigned seed = 0; seed < 12; ++seed) {
    const auto undisturbed = limits(seed, kRounds);
    for (int at = 1; at < kRounds; ++at)
      ASSERT_EQ(limits(seed, at), undisturbed) << seed << " " << at;
  }
}

TEST(SizeLimit, NoAbsenceOrRestartFreesAWrongMemberOrLimitsASoundOne) {
  for (unsigned seed = 0; seed < 200; ++seed) {
    std::mt19937 dice(seed);
    Members all(3 + seed % 4, seed);
    all.Limited(static_cast<int>(dice() % 3) * 20);
    const std::size_t wrong = (all.rates.size() - 1) / 2;
    std::fill_n(all.rates.begin(), wrong, 100);
    all.Limited(1 + static_cast<int>(dice() % 30));
    for (int phase = 0; phase < 10; ++phase) {
      const int rounds = 1 + static_cast<int>(dice() % 40);
      std::vector<int> expected;
      for (double& rate : all.rates) {
        rate = static_cast<double>(dice() % 2) * (expected.size() < wrong ? 100 : 1);
        expected.push_back(rate > 1 ? rounds : 0);
      }
      all.only_pause = dice() % 2 == 0;
      if (dice() % 3 == 0) all.ReplaceWeigher();
      ASSERT_EQ(all.Limited(rounds), expected) << seed << " " << phase;
    }
  }
}

TEST(SizeLimit, ARateThatGoesWrongIsLimitedWhilePeersPauseButNotOnceTheyHaveLeft) {
  for (const bool only_pause : {true, false}) {
    Members all(3);
    all.only_pause = only_pause;
    all.Limited(40);
    all.rates = {1, 0, 0};
    all.Limited(10);
    all.rates[0] = 100;
    EXPECT_EQ(all.Limited(40)[0], only_pause ? 40 : 0);
    all.rates = {100, 1, 1};
    EXPECT_THAT(all.Limited(100), ElementsAre(testing::Gt(80), 0, 0));
  }
}

TEST(SizeLimit, AMendedMemberMayBeginANewPhaseAlone) {
  for (const double rate : {2, 100}) {
    Members all(3);
    all.only_pause = false;
    all.Limited(40);
    all.rates = {1, 0.01, 0.01};
    all.Limited(10);
    all.rates[0] = 100;
    all.Limited(100);
    all.rates = {rate, 0, 0};
    all.restarted = true;
    EXPECT_EQ(all.Limited(40)[0], rate == 2 ? 0 : 40);
  }
}

TEST(SizeLimit, APhaseThatBeginsAtTheEndOfADecayCountsOnceTheLastHasLeft) {
  for (const std::ptrdiff_t each : {1, 2, 3}) {
    Members all(2 * each);
    all.only_pause = false;
    for (const auto& [last, next] : {std::pair(1.0, 0.0), {0.001, 0}, {0.001, 1}, {0, 1}}) {
      std::fill(std::fill_n(all.rates.begin(), each, last), all.rates.end(), next);
      EXPECT_EQ(all.Limited(80).back(), last * next > 0 ? 80 : 0) << each;
    }
  }
}

// Adam's first steps are 4 times its later ones.
double AdamsSize(int round) { return std::max(1.0, 4 / std::sqrt(1.0 + round)); }

// The rounds in which a member is limited after its peers have ended their 200. From round `from`
// it has `times` their rate, which decays to `end`.
int LimitedAfterItsPeers(double times, int from, double end, bool only_pause, unsigned seed = 1) {
  Members all(3 + seed % 3, seed);
  all.only_pause = only_pause;
  for (int round = 0; round < 200; ++round) {
    std::ranges::fill(all.rates, AdamsSize(round) * std::lerp(1.0, end, round / 199.0));
    if (round >= from) all.rates[0] *= times;
    if (round == static_cast<int>(seed * 37 % 250)) all.ReplaceWeigher();
    all.Round();
  }
  std::fill(all.rates.begin() + 1, all.rates.end(), 0);
  return all.Limited(40)[0];
}

TEST(SizeLimit, AWrongRateStaysLimitedIfItsMemberEndsLast) {
  for (unsigned seed = 0; seed < 12; ++seed) {
    for (const double end : {1.0, 0.1, 0.01}) {
      for (const auto& [times, from] : {std::pair(15, 0), {30, 0}, {30, 20}, {100, 100}}) {
        EXPECT_EQ(LimitedAfterItsPeers(times, from, end, seed % 2 == 0, seed), 40)
            << seed << " " << end << " " << times << " " << from;
      }
    }
  }
}

// A next phase at that rate sends the same.
TEST(SizeLimit, KnownBugSoDoesOneThatWasNeverFarAboveTheRunsLargestSize) {
  KnownBug([] { EXPECT_EQ(LimitedAfterItsPeers(30, 160, 0.1, false), 40); });
}

// Its only peer may have been the wrong one.
TEST(SizeLimit, KnownBugSoDoesOneThatHadOnlyOnePeer) {
  Members all(2);
  all.only_pause = false;
  all.rates = {1, 0};
  all.Limited(100);
  all.rates[1] = 30;
  EXPECT_EQ(all.Limited(100)[1], 100);
  all.rates[0] = 0;
  KnownBug([&] { EXPECT_EQ(all.Limited(40)[1], 40); });
}

// Adam at 15 to 20 times the rate swings, and makes such work. So may a sound site's other data.
TEST(SizeLimit, KnownBugWorkOfEightTimesThePeersSizeIsLimitedFromTheStart) {
  Members all(3);
  all.rates[0] = 8;
  KnownBug([&] { EXPECT_GT(all.Limited(100)[0], 90); });
}

TEST(SizeLimit, TheLargeFirstStepsOfANextPhaseDoNotKeepItLimited) {
  for (const double rate : {1, 2, 3}) {
    for (const double end : {0.5, 0.25, 0.1}) {
      for (const double before : {0, 1}) {
        Members all(3);
        all.only_pause = false;
        for (const double last : {1.0, end}) {
          all.rates = {before * last, last, last};
          all.Limited(80);
        }
        for (int round = 0; round < 40; ++round) {
          all.rates[0] = rate * AdamsSize(round);
          all.Round();
        }
        all.rates = {rate, 0, 0};
        EXPECT_EQ(all.Limited(40)[0], 0) << rate << " " << end << " " << before;
      }
    }
  }
}

TEST(SizeLimit, APeerThatHungInTheWarmUpLimitsNoSizeThatHasCountedSince) {
  Members all(3);
  all.rates = {0.01, 0.01, 0};
  all.Limited(10);
  for (int round = 1; round <= 100; ++round) {
    all.rates = {0, 0.01 * round, 0};
    all.Round();
  }
  all.rates = {0, 0, 0};
  all.Limited(5);
  all.rates = {0, 0, 1};
  EXPECT_THAT(all.Limited(20), Each(0));
}

TEST(SizeLimit, APhaseThatBeginsAtTheEndOfADecayCountsThoughTheLastStaysJoined) {
  for (const auto& [before, rounds] : {std::pair(0.0, 40), {0, 80}, {1, 40}, {1, 80}}) {
    for (const double rate : {1, 4}) {
      Members all(3);
      for (const std::vector<double>& rates : {std::vector<double>{1, 1, before},
                                               {0.001, 0.001, 0.001 * before},
                                               {0.001, 0.001, rate}}) {
        all.rates = rates;
        all.Limited(rounds);
      }
      all.rates = {0, 0, rate};
      EXPECT_EQ(all.Limited(2).back(), 2) << "its peers may only be late";
      EXPECT_EQ(all.Limited(40).back(), rate == 1 ? 0 : 40) << before;
      all.rates = {0.001, 0.001, rate};
      all.Limited(80);
      EXPECT_THAT(all.Limited(10), ElementsAre(0, 0, 10)) << before;
    }
  }
}

TEST(SizeLimit, TwoMembersThatChangeInEachOthersPauseAreFreeOnceTheyMeet) {
  Members all(2);
  all.Limited(40);
  for (const std::vector<double>& rates : {std::vector<double>{100, 0}, {0, 100}}) {
    all.rates = rates;
    all.Limited(10);
  }
  all.rates = {100, 100};
  EXPECT_THAT(all.Limited(10), Each(0));
}

TEST(SizeLimit, NoiseInALongWarmUpOfNewcomersDoesNotLimitTheFirstMember) {
  Members all(3);
  all.rates = {1, 0, 0};
  all.Limited(100);
  for (int round = 1; round <= 1000; ++round) {
    all.rates[1] = all.rates[2] = round / 1000.0;
    ASSERT_THAT(all.Round(), Each(1)) << round;
  }
}

// Steps 2 to 41 of a linear warm-up have 24 times the size of the first.
TEST(SizeLimit, TheSecondPieceOfAWarmUpIsNotLimitedThoughThePeersHaveOnlySentTheirFirst) {
  Members all(3);
  all.tell_steps = true;
  all.Round(1);
  all.rates = {24, 0, 0};
  EXPECT_EQ(all.Round(40)[0], 1);
}

TEST(SizeLimit, ARateThatGoesWrongDoesNotHideInLongWork) {
  for (const bool tell_steps : {false, true}) {
    Members all(3);
    all.tell_steps = tell_steps;
    all.Limited(40);
    all.rates[0] = 20;
    EXPECT_THAT(all.Round(800), ElementsAre(DoubleNear(0.05, 0.02), 1, 1));
  }
}

TEST(SizeLimit, NorDoesItInTheLongWorkOfOneMemberAlone) {
  for (const bool restarts : {false, true}) {
    for (const double peers : {0, 1}) {
      Members all(3);
      all.tell_steps = true;
      all.Limited(40);
      if (restarts) all.ReplaceWeigher();
      all.rates = {0, peers, peers};
      if (peers > 0) all.Limited(400);
      all.rates = {20, 0, 0};
      if (!restarts || peers > 0) {
        EXPECT_LT(all.Round(800)[0], 0.1) << restarts << " " << peers;
      }
    }
  }
}

// The first to come back to a restarted judge may as well have been warming up, with all its peers.
TEST(SizeLimit, KnownBugNorDoesItIfNoPeerIsBackYet) {
  const auto limit = [](double growth, double rate) {
    Members all(3);
    all.tell_steps = true;
    for (int round = 0; round < 20; ++round) {
      std::ranges::fill(all.rates, 1 + growth * round);
      all.Round();
    }
    all.ReplaceWeigher();
    all.rates = {rate, 0, 0};
    return all.Round(800)[0];
  };
  EXPECT_EQ(limit(1, 240), 1);
  KnownBug([&] { EXPECT_LT(limit(0, 20), 0.1); });
}

// A C++ loop with `overlap`, or with a stale mirror, doesn't show its site the single steps.
TEST(SizeLimit, KnownBugNorDoesItIfThatMemberCannotTellItsSteps) {
  Members all(3);
  all.Limited(40);
  all.rates = {20, 0, 0};
  KnownBug([&] { EXPECT_LT(all.Round(800)[0], 0.1); });
}

TEST(SizeLimit, AnOnlyMemberThatWarmsUpWhileItsJudgeIsDownIsNotLimited) {
  for (const double rate : {20, 1000}) {
    for (const int restarts : {1, 2}) {
      Members all(3);
      all.only_pause = false;
      all.Limited(20);
      all.rates = {1, 0, 0};
      for (int restart = 0; restart < restarts; ++restart) {
        EXPECT_EQ(all.Limited(10)[0], 0);
        all.ReplaceWeigher();
      }
      all.steps_agree = true;
      all.rates[0] = rate;
      EXPECT_EQ(all.Round(800)[0], 1) << rate;
      EXPECT_EQ(all.Limited(40)[0], 0) << rate;
    }
  }
}

// The limit of the first that returns from 800 steps alone, which were at `rate` times the last.
double LimitOfFirstBack(int rounds_before, double rate) {
  Members all(3);
  all.only_pause = false;
  all.steps_agree = true;
  all.Limited(rounds_before);
  all.ReplaceWeigher();
  all.rates = {rate, 0, 0};
  return all.Round(800)[0];
}

TEST(SizeLimit, AWarmUpThatGoesOnInAnOutageIsNotLimitedWheneverThePeersReturn) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    Members all(2 + seed % 4, seed);
    all.only_pause = dice() % 2 == 0;
    all.steps_agree = dice() % 2 == 0;
    all.tell_steps = dice() % 2 == 0;
    const auto warm_steps = static_cast<double>(200 + dice() % 3000);
    const auto rate = [&](double from, double steps) {
      double sum = 0;
      for (int step = 1; step <= steps; ++step) sum += std::min(1.0, (from + step) / warm_steps);
      return sum / steps;
    };
    double step = 0;
    // Those in this range deliver their last `steps`.
    const auto round = [&](std::ptrdiff_t from, std::ptrdiff_t to, double steps) {
      std::ranges::fill(all.rates, 0);
      std::fill(all.rates.begin() + from, all.rates.begin() + to, rate(step - steps, steps));
      return all.Round(steps);
    };
    const auto train = [&](std::ptrdiff_t members, unsigned rounds) {
      for (unsigned at = 0; at < rounds; ++at) {
        step += 2;
        ASSERT_THAT(round(0, members, 2), Each(1)) << seed << " at step " << step;
      }
    };
    const std::ptrdiff_t members = std::ssize(all.rates);
    train(members, 4 + dice() % 60);
    const double crashed_at = step;
    if (dice() % 4 != 0) all.ReplaceWeigher();
    step += static_cast<double>(50 + dice() % 2000);
    if (all.only_pause) {
      // Rounds without work show that the peers don't work.
      for (int at = 0; at < 3; ++at) round(0, 0, 2);
    }
    ASSERT_THAT(round(0, 1, step - crashed_at), Each(1)) << seed;
    train(1, dice() % 40);
    ASSERT_THAT(round(1, members, step - crashed_at), Each(1)) << seed;
    train(members, 40);
  }
}

TEST(SizeLimit, NoWarmUpExcusesARateThatJumpsInAnOutageLateInTheRun) {
  EXPECT_LT(LimitOfFirstBack(2000, 8), 0.2);
  EXPECT_LT(LimitOfFirstBack(20, 100), 0.02);
}

// The judge doesn't know that the first 40 steps had one rate, and so leaves room for a warm-up.
TEST(SizeLimit, KnownBugNorOneEarlyInARunThatHasNoWarmUp) {
  KnownBug([] { EXPECT_LT(LimitOfFirstBack(20, 30), 0.1); });
}

// A wrong rate looks the same.
TEST(SizeLimit, KnownBugAScheduleThatJumpsInAnOutageIsNotLimitedWhileThePeersAreLate) {
  KnownBug([] { EXPECT_EQ(LimitOfFirstBack(2000, 8), 1); });
}

// All follow one schedule, which rises or falls while the first is away.
TEST(SizeLimit, KnowingItsStepsLimitsNoSoundLongWork) {
  const auto limit = [](unsigned seed, bool tell_steps) {
    std::mt19937 dice(seed);
    Members all(2 + seed % 3, seed);
    all.tell_steps = tell_steps;
    all.steps_agree = dice() % 2 == 0;
    all.Limited(40);
    const double growth = std::pow(1.01, static_cast<int>(dice() % 7) - 3);
    double rate = 1;
    for (int round = 0; round < 100; ++round) {
      std::ranges::fill(all.rates, rate *= growth);
      all.rates[0] = 0;
      all.Round();
    }
    if (dice() % 2 == 0) all.ReplaceWeigher();
    std::ranges::fill(all.rates, 0);
    all.rates[0] = (1 + rate) / 2;
    return all.Round(200)[0];
  };
  for (unsigned seed = 0; seed < 200; ++seed)
    EXPECT_EQ(limit(seed, true) == 1, limit(seed, false) == 1) << seed;
}

TEST(Lateness, WorkOlderThanSIsDiscountedAndThenRefused) {
  EXPECT_THAT((std::vector{Discount(0, 4), Discount(4, 4), Discount(9, 4), Discount(19, 4)}),
              ElementsAre(1, 1, DoubleNear(0.5, 1e-9), DoubleNear(0.25, 1e-9)));
  EXPECT_FALSE(TooOld(1, 40, 4));
  EXPECT_TRUE(TooOld(1, 41, 4));
}

TEST(Weigher, WeighsOtherUnitsByTheirStepsAndForgetsOneThatHasGone) {
  Weigher weigher;
  const Contribution steps{"steps", {1, 1, 1}, 1, 1, Unit::kSteps};
  const Contribution tokens{"tokens", {512, 1, 512}, 1, 1, Unit::kTokens};
  const auto both = [](const std::string&) { return true; };
  const double first = weigher.Enter({&steps, 1}, both, {}).at(0).claim;
  EXPECT_EQ(weigher.Enter({&tokens, 1}, both, {}).at(0).claim, first);
  EXPECT_DOUBLE_EQ(weigher.Close(both, {}).value().scale() * first, 0.5);

  const auto one = [](const std::string& name) { return name == "tokens"; };
  double batch = 0;
  for (int round = 0; round < 2; ++round) {
    const double claim = weigher.Enter({&tokens, 1}, one, {}).at(0).claim;
    const Say say = weigher.Close(one, {}).value();
    EXPECT_DOUBLE_EQ(say.scale() * claim, 1);
    batch = say.together().batch;
  }
  EXPECT_NEAR(batch, 512, 1e-6);
}

}  // namespace
}  // namespace headwater
