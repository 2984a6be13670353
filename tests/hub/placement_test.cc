#include "hub/machines/placement.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "main/known_bug.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr int kSpare = -1;
constexpr Duration kStep = 100ms;

// A region's machines, and as much of the ledger as placement sees: a head that hears a holder of
// every stripe gets the next incarnation, which supersedes the head before it.
class Region {
 public:
  struct Machine {
    std::optional<Placement> placement;  // Empty while it is down.
    std::optional<Claim> disk;
    bool paused = false;
    int side = 0;
    bool has_sites = false;  // As the head it hands in work, which other regions see.
    std::uint64_t incarnation = 0;
    std::vector<MachineId> hub;  // The machines of that incarnation.
  };

  Region(std::uint32_t stripes, std::uint32_t spares, bool head_may_move = true)
      : stripes_(stripes), head_may_move_(head_may_move), all_(stripes + spares) {
    for (MachineId machine = 0; machine < all_.size(); ++machine) Wipe(machine);
    for (MachineId machine = 0; machine < all_.size(); ++machine) Start(machine);
    Run(3s);
  }

  Machine& operator[](MachineId machine) { return all_[machine]; }
  [[nodiscard]] MachineId size() const { return static_cast<MachineId>(all_.size()); }
  [[nodiscard]] std::uint64_t grants() const { return grants_; }

  void Start(MachineId machine, bool stands_back = false) {
    all_[machine].incarnation = 0;
    all_[machine].placement.emplace(
        Placement::Rules{machine, size(), stripes_, 5s, stands_back, head_may_move_},
        all_[machine].disk, now_);
  }
  void Kill(MachineId machine) {
    all_[machine].placement.reset();
    all_[machine].paused = false;
  }
  void Wipe(MachineId machine) {
    Kill(machine);
    all_[machine].disk = machine < stripes_ ? std::optional(Claim{machine.value()}) : std::nullopt;
  }

  void Run(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      now_ += kStep;
      for (MachineId machine = 0; machine < size(); ++machine) {
        if (Runs(machine)) Step(machine);
      }
    }
  }

  // The stripe on each machine's disk.
  [[nodiscard]] std::vector<int> Stripes() const {
    std::vector<int> stripes(all_.size());
    std::ranges::transform(all_, stripes.begin(), [](const Machine& machine) {
      return machine.disk ? static_cast<int>(machine.disk->stripe) : kSpare;
    });
    return stripes;
  }

 private:
  [[nodiscard]] bool Runs(MachineId machine) const {
    return all_[machine].placement && !all_[machine].paused;
  }

  void Step(MachineId self) {
    Machine& own = all_[self];
    Placement& placement = own.placement.value();
    placement.Advance(now_);
    for (MachineId other = 0; other < size(); ++other) {
      if (other == self || all_[other].side != own.side) continue;
      if (Runs(other)) placement.OnHeard(other, all_[other].placement.value().stance());
      if (!all_[other].placement) placement.OnLost(other);
    }
    if (placement.AsksAboutHead() && std::ranges::any_of(all_, [this](const Machine& head) {
          return head.placement && head.has_sites && head.incarnation == grants_;
        })) {
      placement.OnHeadWorks();
    }
    if (placement.settled() && placement.HolderOf(0) == self) {
      Lead(own);
    } else {
      own.incarnation = 0;
    }
    own.disk = placement.stance().claim;
  }

  void Lead(Machine& head) {
    Placement& placement = head.placement.value();
    if (head.incarnation != 0 && head.incarnation != grants_) return placement.Supersede();
    std::vector<MachineId> hub;
    for (StripeId stripe = 0; stripe < stripes_; ++stripe) {
      const std::optional<MachineId> holder = placement.HolderOf(stripe);
      if (!holder || !Runs(*holder) || all_[*holder].side != head.side) return;
      hub.push_back(*holder);
    }
    if (std::exchange(head.hub, hub) == hub && head.incarnation != 0) return;
    head.incarnation = ++grants_;
    for (const MachineId machine : hub) all_[machine].placement.value().RaiseIncarnation(grants_);
  }

  std::uint32_t stripes_;
  bool head_may_move_;
  std::vector<Machine> all_;
  Instant now_;
  std::uint64_t grants_ = 0;
};

TEST(Placement, TheHigherIncarnationWinsThenTheHomeThenTheLowerIndex) {
  EXPECT_TRUE(Outranks(5, {2, 8}, 2, {2, 7}));
  EXPECT_TRUE(Outranks(2, {2, 7}, 1, {2, 7}));
  EXPECT_TRUE(Outranks(4, {2, 0}, 5, {2, 0}));
  EXPECT_FALSE(Outranks(5, {2, 0}, 4, {2, 0}));
}

TEST(Placement, AHolderWithoutTheWanGivesWayOnlyToASpareThatHasIt) {
  Region region(2, 2);
  const auto run = [&region](Duration duration, bool isolated,
                             const std::set<MachineId>& reaching) {
    for (; duration > 0s; duration -= kStep) {
      region[1].placement.value().OnWan(isolated);
      for (const MachineId spare : {2, 3}) {
        Placement& placement = region[spare].placement.value();
        if (const auto stripe = placement.StripeToScout()) {
          placement.OnScouted(*stripe, reaching.contains(spare));
        }
      }
      region.Run(kStep);
    }
  };
  run(60s, true, {});
  EXPECT_TRUE(region[0].placement.value().StanceOf(1).value().cut_off);
  // The other regions return, and a spare is the first to see that. Then they go again.
  run(1s, true, {2, 3});
  run(1s, false, {2, 3});
  run(60s, true, {});
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, kSpare, kSpare));

  run(12s, true, {3});
  EXPECT_THAT(region.Stripes(), ElementsAre(0, kSpare, kSpare, 1));
}

// A holder has just begun its work, long after its process started. A spare reaches the other
// regions.
class UnfoundHolder : public testing::Test {
 protected:
  UnfoundHolder() {
    Run(30s);
    holder_.OnWork(true);
    holder_.OnWan(true);
  }

  void Run(Duration time) {
    for (const Instant end = now_ + time; now_ < end;) {
      holder_.OnHeard(1, {.willing = true, .scouted = 0});
      holder_.Advance(now_ += kStep);
    }
  }

  Instant now_;
  Placement holder_{{0, 2, 1, 2s}, Claim{0, 7}, now_};
};

TEST_F(UnfoundHolder, KeepsItsStripeWhileOtherRegionsLookForIt) {
  Run(8s);
  holder_.OnWan(false);
  Run(30s);
  EXPECT_TRUE(holder_.stance().claim);
}

TEST_F(UnfoundHolder, HasNoSuchPatienceOnceItWasFound) {
  holder_.OnWan(false);
  holder_.OnWan(true);
  Run(4s);
  EXPECT_FALSE(holder_.stance().claim);
}

// A worker's links begin anew under each head.
TEST_F(UnfoundHolder, IsPatientAgainWhenItsWorkBeginsAgain) {
  holder_.OnWan(false);
  Run(30s);
  holder_.OnWork(false);
  holder_.OnWork(true);
  holder_.OnWan(true);
  Run(8s);
  EXPECT_TRUE(holder_.stance().claim);
}

TEST_F(UnfoundHolder, GivesWayIfNobodyFindsItHoweverOftenItsWorkBegins) {
  for (int start = 0; start < 3; ++start) {
    Run(4s);
    holder_.OnWork(false);
    holder_.OnWork(true);
    holder_.OnWan(true);
  }
  EXPECT_FALSE(holder_.stance().claim);
}

TEST(Placement, TheFirstSpareTakesOverAfterTheTimeAndNotBefore) {
  Region region(3, 2);
  region.Kill(1);
  region.Run(4800ms);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, 2, kSpare, kSpare));
  region.Run(400ms);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, 2, 1, kSpare));
  region.Start(1);
  region.Run(1min);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, kSpare, 2, 1, kSpare));
}

TEST(Placement, OneLongTroubleOfItsDiskMakesAMachineGiveUpIfASpareIsWilling) {
  Region region(2, 1);
  Placement& placement = region[1].placement.value();
  for (const Duration began : {1s, 2s}) {
    placement.OnDisk(Instant(began));
    region.Run(59s);
    EXPECT_FALSE(placement.ShouldGiveUp());
  }
  region.Run(2s);
  EXPECT_TRUE(placement.ShouldGiveUp());
  region.Kill(2);
  region.Run(1s);
  EXPECT_FALSE(placement.ShouldGiveUp());
}

TEST(Placement, HoldersWhoseDisksHangTogetherGiveUpOnlyIfEachHasASpare) {
  for (const std::uint32_t spares : {1, 2}) {
    Region region(3, spares);
    for (const MachineId machine : {1, 2}) region[machine].placement.value().OnDisk(Instant(1s));
    region.Run(2min);
    for (const MachineId machine : {1, 2})
      EXPECT_EQ(region[machine].placement.value().ShouldGiveUp(), spares == 2);
  }
}

// The first `busy` machines are in one call after another for an hour, as with checkpoints that
// never end. Returns those that would give way at some time.
std::set<int> GiveWayWhileBusy(int busy, Duration call, double rate, double spare_rate,
                               bool last_hangs = false) {
  constexpr int kSpareMachine = 3;
  Region region(kSpareMachine, 1);
  region[kSpareMachine].placement.value().OnCopies({.warm = StripeSet().set()});
  region[kSpareMachine].placement.value().OnDiskRate(spare_rate);
  std::set<int> giving;
  for (Duration time{}; time < 1h; time += call) {
    for (int machine = 0; machine < busy; ++machine) {
      Placement& placement = region[machine].placement.value();
      placement.OnOtherReplicas({.in_reach = true});
      placement.OnDiskRate(rate);
      placement.OnDisk(Instant(last_hangs && machine == busy - 1 ? Duration() : time));
      if (placement.ShouldGiveUp()) giving.insert(machine);
    }
    region.Run(call);
  }
  return giving;
}

TEST(Placement, ADiskThatIsAsQuickAsTheSparesStaysHoweverBusyItIs) {
  for (const Duration call : {2s, 20s}) {
    EXPECT_THAT(GiveWayWhileBusy(1, call, 200e6, 300e6), ElementsAre());
    EXPECT_THAT(GiveWayWhileBusy(1, call, 20e6, 300e6), ElementsAre(0));
  }
}

TEST(Placement, AQuickSpareDoesNotMakeAllHoldersGiveWay) {
  EXPECT_THAT(GiveWayWhileBusy(3, 2s, 250e6, 5e9), ElementsAre());
}

TEST(Placement, AHungDiskGivesWayBesideSlowOnes) {
  EXPECT_THAT(GiveWayWhileBusy(3, 2s, 250e6, 5e9, /*last_hangs=*/true), ElementsAre(2));
}

TEST(Placement, AHeadThatIsSupersededByASpareThatHasGivenWayGoesOn) {
  Region region(2, 1);
  Placement& head = region[0].placement.value();
  const std::uint64_t stint = head.stint();
  head.Supersede();
  EXPECT_FALSE(head.settled());
  region.Run(1min);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, kSpare));
  EXPECT_TRUE(head.settled());
  EXPECT_NE(head.stint(), stint);
}

TEST(Placement, AHeadLearnsWhatWasShownInItsPlaceOnlyIfEveryMachineKnows) {
  Region region(1, 2);
  const auto elsewhere = [&] {
    region.Run(1s);
    return region[0].placement.value().ShownElsewhere();
  };
  EXPECT_EQ(elsewhere(), std::nullopt);
  region[0].placement.value().NoteShown({9, 5}, /*serves=*/true);
  EXPECT_EQ(elsewhere(), Shown());

  region.Kill(0);
  region.Run(6s);
  region[1].placement.value().NoteShown({12, 7}, /*serves=*/true);
  region[0].disk = Claim{0, 100};
  region.Start(0);
  EXPECT_EQ(elsewhere(), (Shown{12, 7}));

  region.Kill(1);
  EXPECT_EQ(elsewhere(), std::nullopt);
  region.Start(1);
  EXPECT_EQ(elsewhere(), std::nullopt);
}

TEST(Placement, APauseInsideADiskCallIsNoTrouble) {
  Region region(2, 1);
  region[1].placement.value().OnDisk(Instant(1s));
  for (const MachineId machine : {0, 1, 2}) region[machine].paused = true;
  region.Run(1h);
  for (const MachineId machine : {0, 1, 2}) region[machine].paused = false;
  region.Run(1s);
  EXPECT_FALSE(region[1].placement.value().ShouldGiveUp());
}

TEST(Placement, AMachineThatGaveUpLetsTheSpareInAndReturnsIfNoneCame) {
  for (const bool spare_lives : {true, false}) {
    Region region(2, 1);
    if (!spare_lives) region.Kill(2);
    region.Start(1, /*stands_back=*/true);
    region.Run(6s);
    EXPECT_EQ(region.Stripes()[2], spare_lives ? 1 : kSpare);
    region.Run(1min);
    EXPECT_EQ(region.Stripes()[1], spare_lives ? kSpare : 1);
  }
}

TEST(Placement, AMachineThatGaveUpReturnsAtOnceIfAnotherStripeIsVacant) {
  Region region(3, 1);
  region.Kill(2);
  region.Start(1, /*stands_back=*/true);
  region.Run(15s);
  EXPECT_THAT(region[0].placement.value().holders(), testing::Each(testing::Ne(std::nullopt)));
}

TEST(Placement, AReturningHeadDoesNotWaitForItsSpareWhileAStripeIsVacant) {
  Region region(3, 1);
  Placement& spare = region[3].placement.value();
  spare.OnCopies({.warm = StripeSet().set()});
  region.Kill(0);
  region.Run(4s);
  region.Kill(2);
  while (!spare.stance().claim) region.Run(kStep);
  spare.OnWork(true);
  spare.OnOtherReplicas({true, true});
  ASSERT_TRUE(spare.stance().takes_over);
  region.Start(0);
  region.Run(10s);
  EXPECT_THAT(region[1].placement.value().holders(), ElementsAre(0, 1, 3));
}

TEST(Placement, TwoSparesTakeTwoStripesAndADeadSpareIsPassedOver) {
  Region region(4, 3);
  for (const MachineId machine : {0, 2, 4}) region.Kill(machine);
  region.Run(6s);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, 2, 3, kSpare, 0, 2));
}

TEST(Placement, ASparesOwnPauseSaysNothingOfTheOthers) {
  Region region(1, 1);
  region[1].paused = true;
  region.Run(1min);
  region[1].paused = false;
  region[0].paused = true;
  region.Run(4s);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, kSpare));
}

TEST(Placement, ASpareThatHearsTooFewStripesTakesNoneEvenAsItReturns) {
  Region region(4, 1);
  region[3].side = region[4].side = 1;
  region.Run(1min);
  region[1].side = 1;
  region.Run(1s);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, 2, 3, kSpare));
}

TEST(Placement, ASpareWithAConflictingFileTakesNothing) {
  Instant now;
  Placement spare({.self = 1, .machines = 2}, std::nullopt, now);
  for (; now < Instant(1min); now += kStep) {
    spare.OnRefused(0);
    spare.Advance(now);
  }
  EXPECT_EQ(spare.stance().claim, std::nullopt);
}

TEST(Placement, IdleHeadsThatCannotHearEachOtherSwapEverMoreRarely) {
  Region region(1, 1);
  region[1].side = 1;
  const std::uint64_t before = region.grants();
  region.Run(50s);
  EXPECT_THAT(region.Stripes(), ElementsAre(kSpare, 0));
  region.Run(2h);
  EXPECT_EQ(region.grants() - before, 5);

  // Once they hear each other, a death is made good at the usual pace.
  region[1].side = 0;
  region.Run(1s);
  region.Kill(1);
  region.Run(6s);
  EXPECT_EQ(region.Stripes()[0], 0);
}

TEST(Placement, MachinesThatAllHearEachOtherTakeStripesHoweverFewAreHeld) {
  Region region(2, 1);
  for (MachineId machine = 0; machine < region.size(); ++machine) region.Kill(machine);
  for (MachineId machine = 0; machine < region.size(); ++machine) {
    region[machine].disk.reset();
    region.Start(machine);
  }
  region.Run(15s);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, kSpare));
}

void Disturb(Region& region, std::mt19937_64& random) {
  const auto machine = static_cast<MachineId>(random() % region.size());
  switch (random() % 5) {
    case 0:
      return region.Kill(machine);
    case 1:
      return region.Wipe(machine);
    case 2:
      region[machine].paused = !region[machine].paused;
      return;
    case 3:
      region[machine].side = static_cast<int>(random() % 2);
      return;
    default:
      if (!region[machine].placement) region.Start(machine);
  }
}

TEST(Placement, AfterAnyFaultsEachStripeHasOneHolderForGood) {
  for (std::uint64_t seed = 1; seed <= 300; ++seed) {
    std::mt19937_64 random(seed);
    const auto stripes = static_cast<std::uint32_t>(1 + random() % 5);
    Region region(stripes, static_cast<std::uint32_t>(1 + random() % 3));
    for (int fault = 0; fault < 40; ++fault) {
      Disturb(region, random);
      region.Run(kStep * (random() % 80));
    }
    for (MachineId machine = 0; machine < region.size(); ++machine) {
      region[machine].paused = false;
      region[machine].side = 0;
      if (!region[machine].placement) region.Start(machine);
    }
    region.Run(20s);
    const std::vector<int> settled = region.Stripes();
    for (StripeId stripe = 0; stripe < stripes; ++stripe) {
      ASSERT_EQ(std::ranges::count(settled, stripe), 1) << "seed " << seed << ", stripe " << stripe;
    }
    const std::uint64_t grants = region.grants();
    region.Run(30s);
    ASSERT_EQ(region.Stripes(), settled) << "seed " << seed;
    ASSERT_EQ(region.grants(), grants) << "seed " << seed;
  }
}

TEST(Placement, WhereTheHeadMayNotMoveASpareTakesOnlyAWorkersStripe) {
  Region region(2, 1, /*head_may_move=*/false);
  EXPECT_FALSE(region[0].placement.value().HearsWillingSpare());
  EXPECT_TRUE(region[1].placement.value().HearsWillingSpare());
  region.Kill(0);
  region.Run(60s);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, kSpare));
  region.Start(0);
  region.Kill(1);
  region.Run(10s);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, 1));
}

TEST(Placement, HeadsThatCannotHearEachOtherSettleForGood) {
  Region region(1, 1);
  region[0].has_sites = region[1].has_sites = true;
  region[1].side = 1;
  region.Run(50s);
  const std::uint64_t before = region.grants();
  region.Run(2h);
  EXPECT_EQ(region.grants(), before);

  region.Kill(1);
  region.Run(61s);
  EXPECT_EQ(region.grants(), before + 1);
}

TEST(Placement, AHeadThatOnlyStoodAsideTriesAgainEachMinute) {
  Region region(1, 1);
  region.Kill(0);
  for (int time = 0; time < 4; ++time) {
    region.Run(63s);
    ASSERT_EQ(region.Stripes()[1], 0);
    region[1].placement.value().Withdraw();
    region.Run(5s);
    ASSERT_EQ(region.Stripes()[1], kSpare);
  }
}

TEST(Placement, OfHeadsThatCannotHearEachOtherTheOneWithTheSitesStays) {
  Region region(1, 1);
  region[0].has_sites = true;
  region[1].side = 1;
  const std::uint64_t before = region.grants();
  region.Run(2h);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, kSpare));
  EXPECT_EQ(region.grants(), before + 2);
}

// Machine 2, of a region of two stripes, once it has taken stripe 1 and works under machine 0.
class NewWorker : public testing::Test {
 protected:
  NewWorker() {
    Run(6s);
    placement_.OnWork(true);
  }

  void Run(Duration duration) {
    for (const Instant end = now_ + duration; now_ < end;) {
      placement_.Advance(now_ += kStep);
      placement_.OnHeard(0, head_);
    }
  }

  bool KeepsItsStripe() {
    EXPECT_TRUE(placement_.stance().claim);
    placement_.OnHeard(1, {.claim = Claim{1, 7}});
    return placement_.stance().claim.has_value();
  }

  Instant now_{1h};
  Stance head_{.claim = Claim{0, 7}};
  Placement placement_{{.self = 2, .machines = 3, .stripes = 2}, std::nullopt, now_};
};

TEST_F(NewWorker, KeepsItsStripeFromABetterClaimOnlyWhileItsHubRuns) {
  EXPECT_TRUE(KeepsItsStripe());
  EXPECT_EQ(placement_.HolderOf(1), MachineId(1));
  placement_.OnWork(false);
  EXPECT_FALSE(KeepsItsStripe());
}

TEST_F(NewWorker, GivesWayIfItLacksTheWanAndItsHeadDoesNot) {
  placement_.OnWan(true);
  head_.cut_off = true;
  Run(6s);
  EXPECT_TRUE(KeepsItsStripe());
  head_.cut_off = false;
  Run(1s);
  EXPECT_TRUE(KeepsItsStripe()) << "links come back one by one";
  Run(5s);
  EXPECT_FALSE(KeepsItsStripe());
}

TEST_F(NewWorker, GivesWayIfItsDiskFails) {
  placement_.OnDisk(now_);
  Run(6s);
  EXPECT_FALSE(KeepsItsStripe());
}

// Machine 0 comes back while machine 1 has been at work in its place.
class ReturningHead : public testing::Test {
 protected:
  explicit ReturningHead(StripeSet warm = {}) {
    spare_.OnCopies({.warm = warm});
    spare_.OnLost(0);
    while (!spare_.stance().claim) spare_.Advance(now_ += kStep);
    spare_.OnWork(true);
    spare_.OnOtherReplicas({true, true});
    head_ = Placement({0, 2, 1, 2s}, Claim{0, 7}, now_);
    Run(5s);
  }

  void Run(Duration time) {
    for (const Instant end = now_ + time; now_ < end; now_ += kStep) {
      spare_.OnHeard(0, head_.stance());
      head_.OnHeard(1, spare_.stance());
      head_.Advance(now_);
      spare_.Advance(now_);
    }
  }

  Instant now_;
  Placement spare_{{1, 2, 1, 2s}, std::nullopt, now_};
  Placement head_{{0, 2, 1, 2s}, std::nullopt, now_};
};

TEST_F(ReturningHead, LetsItsSpareFinishAndBecomesTheNextSpare) {
  EXPECT_FALSE(head_.settled());
  spare_.RaiseIncarnation(8);
  Run(1s);
  EXPECT_EQ(spare_.HolderOf(0), 1);
  EXPECT_TRUE(head_.stance().willing);
}

TEST_F(ReturningHead, IsNotTheHolderBeforeItHasHeardItsSpare) {
  head_ = Placement({0, 2, 1, 2s}, Claim{0, 7}, now_);
  spare_.OnHeard(0, head_.stance());
  EXPECT_EQ(spare_.HolderOf(0), 1);
}

TEST_F(ReturningHead, TakesItsStripeBackOnceTheRunNeedsItsVote) {
  spare_.OnOtherReplicas({});
  Run(1s);
  EXPECT_TRUE(head_.settled());
  EXPECT_FALSE(spare_.stance().claim);
  EXPECT_FALSE(head_.Vacate());
}

TEST_F(ReturningHead, TakesItsStripeBackFromASpareThatGetsNowhere) {
  Run(Placement::kBackoff * 2s);
  EXPECT_TRUE(head_.settled());
  EXPECT_FALSE(spare_.stance().claim);
}

class ReturningHeadOfAWarmSpare : public ReturningHead {
 protected:
  ReturningHeadOfAWarmSpare() : ReturningHead(StripeSet().set(0)) {}
};

TEST_F(ReturningHeadOfAWarmSpare, WaitsWhileALargeStripeLoads) {
  Run(2min);
  spare_.RaiseIncarnation(8);
  Run(1s);
  EXPECT_EQ(spare_.HolderOf(0), 1);
  EXPECT_TRUE(head_.stance().willing);
}

TEST_F(ReturningHeadOfAWarmSpare, TakesItsStripeBackOnceTheRunNeedsItsVote) {
  spare_.OnOtherReplicas({});
  Run(1s);
  EXPECT_EQ(spare_.HolderOf(0), 0);
}

TEST_F(ReturningHeadOfAWarmSpare, TakesItsStripeBackInTheEnd) {
  Run(5min);
  EXPECT_EQ(spare_.HolderOf(0), 0);
}

TEST(Placement, ASlowHeadStaysUnlessItHasItsTurnAndItsSpareIsWarmAndQuickerAndCouldRecover) {
  const auto gives_up = [](bool warm, bool quicker, bool could_recover, bool has_turn = true) {
    Placement head({0, 2, 1, 2s}, Claim{0, 7}, Instant());
    head.OnTurn(has_turn);
    head.OnOtherReplicas({.in_reach = could_recover});
    for (Instant now; now < Instant(1min); now += 20ms) {
      head.OnHeard(1, {.willing = true, .copies = {1, warm ? 1U : 0U}, .slow_disk = !quicker});
      head.OnDisk(std::chrono::floor<std::chrono::seconds>(now));
      head.Advance(now);
    }
    return head.ShouldGiveUp();
  };
  EXPECT_TRUE(gives_up(true, true, true));
  EXPECT_FALSE(gives_up(false, true, true));
  EXPECT_FALSE(gives_up(true, false, true));
  EXPECT_FALSE(gives_up(true, true, false));
  EXPECT_FALSE(gives_up(true, true, true, false));
}

TEST(Placement, ASpareWhoseEverySyncIsSlowSaysSoThoughItsDiskIdles) {
  Placement spare({1, 2, 1, 2s}, std::nullopt, Instant());
  spare.OnSyncs(500ms);
  EXPECT_TRUE(spare.stance().slow_disk);
  spare.OnSyncs(5ms);
  EXPECT_FALSE(spare.stance().slow_disk);
}

// A stalled head makes nothing to copy, so the spare's syncs are all from before its trouble.
TEST(Placement, KnownBugASlowHeadStaysWhileItsSparesDiskIsUntried) {
  Placement head({0, 2, 1, 2s}, Claim{0, 7}, Instant());
  Placement spare({1, 2, 1, 2s}, std::nullopt, Instant());
  head.OnOtherReplicas({.in_reach = true});
  spare.OnSyncs(5ms);
  for (Instant now; now < Instant(1min); now += 20ms) {
    head.OnHeard(1, {.willing = true, .copies = {1, 1}, .slow_disk = spare.stance().slow_disk});
    head.OnDisk(std::chrono::floor<std::chrono::seconds>(now));
    head.Advance(now);
    spare.Advance(now);
  }
  KnownBug([&] { EXPECT_FALSE(head.ShouldGiveUp()); });
}

TEST(Placement, ASpareReplacesADiskWhoseEveryCallTakesHalfAMinute) {
  Region region(2, 1);
  Placement& placement = region[1].placement.value();
  for (Duration began{}; began < 1h && !placement.ShouldGiveUp(); began += 30s) {
    placement.OnDisk(Instant(began));
    region.Run(30s);
  }
  EXPECT_TRUE(placement.ShouldGiveUp());
}

TEST(Placement, ADiskThatIsBusyOrNowAndThenSlowStays) {
  Region region(2, 1);
  Placement& placement = region[1].placement.value();
  for (int call = 0; call < 1000; ++call) {
    placement.OnDisk(Instant(1s * call));
    region.Run(call % 10 == 0 ? 40s : 4s);
    ASSERT_FALSE(placement.ShouldGiveUp()) << call;
  }
}

TEST(Placement, WhereTheHeadMayNotMoveMachine0LeavesAWorkersStripeForAVacantStripe0) {
  Region region(2, 1, /*head_may_move=*/false);
  for (MachineId machine = 0; machine < 3; ++machine) region.Kill(machine);
  region[0].disk = Claim{1, 5};
  region[1].disk.reset();
  region[2].disk = Claim{0, 5};
  for (MachineId machine = 0; machine < 3; ++machine) region.Start(machine);
  region.Run(60s);
  EXPECT_THAT(region.Stripes(), ElementsAre(1, kSpare, 0));
  region.Wipe(2);
  region.Start(2);
  region.Run(20s);
  EXPECT_THAT(region.Stripes(), ElementsAre(0, 1, kSpare));
}

}  // namespace
}  // namespace headwater
