#include "global/leader/cut_policy.h"

#include <gmock/gmock.h>

#include "numeric/codec.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::Not;

// Five of Halvard's regions, scaled, that have run for long. The last one is put to the test.
class CutPolicyTest : public testing::Test {
 protected:
  static constexpr RegionId kLast = 4;

  CutPolicyTest() {
    for (RegionId region = 0; region <= kLast; ++region) {
      run_.hubs.push_back({.live = true,
                           .process = 1,
                           .uptime_s = 1000,
                           .votes = true,
                           .current = true,
                           .applied_version = 99,
                           .bytes_per_s = 866e3,
                           .bytes_per_bit = 1.25e6,
                           .step_s = 0.4,
                           .tokens_per_s = 1000,
                           .working = true});
    }
    Pass(0s);
  }

  void Pass(Duration time) { policy_.Review(run_, now_ += time); }
  HubFacts& last() { return run_.hubs[kLast]; }
  [[nodiscard]] HubRole role() const { return policy_.terms().hubs[kLast].role; }
  void SealOthers() {
    for (RegionId region = 0; region < kLast; ++region) run_.hubs[region].delta = {100};
  }

  // How long the cut waits for the last region, once the others have sealed.
  Duration Wait() {
    SealOthers();
    const Instant began = now_;
    while (policy_.Due(run_, now_).empty()) Pass(100ms);
    policy_.OnCut(run_, now_);
    return now_ - began;
  }

  // The run makes `versions`, while the last hub applies `applied`.
  bool HasRoomAfter(std::uint64_t versions, std::uint64_t applied) {
    run_.next_version += versions;
    last().applied_version += applied;
    Pass(1s);
    policy_.OnCut(run_, now_);
    return policy_.terms().step_bits < 1.2;
  }

  Duration TimeUntilPrompt() {
    const Instant began = now_;
    for (Pass(0s); role() != HubRole::kPrompt;) Pass(1s);
    return now_ - began;
  }

  ClusterConfig config_{.regions = {{"a"}, {"b"}, {"c"}, {"d"}, {"e"}}};
  RunFacts run_{.shards = 256, .values = 10'000'000, .next_version = 100};
  Instant now_{1h};
  CutPolicy policy_{config_, {}, now_};
};

TEST_F(CutPolicyTest, CutsAsSoonAsEveryRegionHasSealed) {
  EXPECT_THAT(policy_.Due(run_, now_), IsEmpty());
  SealOthers();
  EXPECT_THAT(policy_.Due(run_, now_), IsEmpty());
  last().delta = {100};
  EXPECT_THAT(policy_.Due(run_, now_), ElementsAre(0, 1, 2, 3, 4));
  EXPECT_EQ(policy_.terms().step_bits, 1.2);
}

TEST_F(CutPolicyTest, ARegionMayBeAddedWhileNoHubIsHeard) {
  for (HubFacts& hub : run_.hubs) hub.live = false;
  config_.regions.push_back({"f"});
  run_.hubs.emplace_back();
  Pass(1s);
  EXPECT_THAT(policy_.Due(run_, now_), IsEmpty());
}

TEST_F(CutPolicyTest, JudgesAThinLinkByItsFullestStripe) {
  config_.stripes = 4;
  run_.shards = 5;
  last().bytes_per_s *= 0.37;  // Enough for the usual steps, if the stripes were even.
  CutPolicy policy(config_, {}, now_);
  policy.Review(run_, now_);
  EXPECT_FALSE(policy.terms().hubs[kLast].left_behind);
  EXPECT_LT(policy.terms().step_bits, 1.2);
}

TEST_F(CutPolicyTest, WaitsLongerForARegionThatIsWorthMore) {
  const Duration for_equal = Wait();
  EXPECT_LT(for_equal, 3s);
  last().tokens_per_s = 10;
  Wait();
  EXPECT_LT(Wait(), for_equal / 2);
}

TEST_F(CutPolicyTest, DoesNotWaitForARoundThatLastsManyVersions) {
  last().step_s = 10;
  last().tokens_per_s = 100;
  EXPECT_EQ(Wait(), 0s);
  EXPECT_EQ(role(), HubRole::kPrompt);
}

TEST_F(CutPolicyTest, DeltasThatAreEarlyOrMissedTheirCutHurryNobody) {
  run_.cut_is_open = true;
  run_.hubs[0].delta = {100};
  last().delta = {99};
  EXPECT_THAT(policy_.Due(run_, now_), IsEmpty());
  Pass(1min);
  EXPECT_THAT(policy_.Due(run_, now_), IsEmpty());
}

TEST_F(CutPolicyTest, AHubOnProbationOwnsNothingAndItsWorkJoinsOnceItHasArrived) {
  ++last().process;
  Pass(0s);
  EXPECT_THAT(policy_.terms().owners, Not(Contains(kLast)));
  SealOthers();
  last().delta = {100};
  EXPECT_THAT(policy_.Due(run_, now_), ElementsAre(0, 1, 2, 3));
  last().delta = {.aimed_version = 100, .held = true};
  EXPECT_THAT(policy_.Due(run_, now_), ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(CutPolicyTest, HubsThatStartedTogetherKeepTheirShardsAsTheirProbationsEnd) {
  for (RegionId region = 0; region <= kLast; ++region) run_.hubs[region].uptime_s = 0.2 * region;
  CutPolicy policy(config_, {}, now_);
  policy.Review(run_, now_);
  const SlicePlan first = policy.terms().owners;
  for (int tick = 0; tick < 100; ++tick) {
    policy.Review(run_, now_ += 100ms);
    ASSERT_EQ(policy.terms().owners, first) << tick;
  }
}

TEST_F(CutPolicyTest, VersionsLeaveTheLeaderTimeToTellOfThem) {
  config_.regions.resize(32, {.replica = false});
  run_.values = 1000;
  last().bytes_per_bit = 125;
  const auto period_s = [this](double bytes_per_s) {
    HubFacts hub = last();
    hub.bytes_per_s = bytes_per_s;
    run_.hubs.assign(32, hub);
    CutPolicy policy(config_, {}, now_);
    policy.Review(run_, now_);
    return policy.period_s();
  };
  EXPECT_LT(period_s(1e6), 1);
  EXPECT_GT(period_s(1e5), 1.5);
}

TEST_F(CutPolicyTest, OnlyInAStopThatFewOwnersHoldUpDoesAHubWithoutAVoteFetch) {
  const auto fetchers = [this](std::uint32_t shards) {
    run_.shards = shards;
    CutPolicy policy(config_, {}, now_);
    policy.Review(run_, now_);
    policy.Review(run_, now_);
    return std::ranges::count(policy.terms().hubs, true, &Terms::Hub::fetches);
  };
  config_.regions[3].replica = config_.regions[kLast].replica = false;
  config_.regions.push_back({"f"});
  run_.hubs.push_back(run_.hubs[0]);
  EXPECT_EQ(fetchers(1), 0);
  last().leaving = true;
  EXPECT_EQ(fetchers(256), 0);
  EXPECT_EQ(fetchers(1), 2);
}

TEST_F(CutPolicyTest, AHubThatIsLeavingOrNotLiveOwnsNothing) {
  EXPECT_THAT(policy_.terms().owners, Contains(kLast));
  last().leaving = true;
  Pass(0s);
  EXPECT_THAT(policy_.terms().owners, Not(Contains(kLast)));
  EXPECT_EQ(role(), HubRole::kPrompt);
  EXPECT_THAT(policy_.terms().owners, Contains(1));
  run_.hubs[1].live = false;
  Pass(0s);
  EXPECT_THAT(policy_.terms().owners, Not(Contains(1)));
}

TEST_F(CutPolicyTest, EveryKindOfFailureDoublesTheProbationUntilTheHubHasLongStayedUp) {
  ++last().process;
  EXPECT_EQ(TimeUntilPrompt(), 5s);
  policy_.OnHeldUp(kLast, now_);
  EXPECT_EQ(TimeUntilPrompt(), 10s);
  last().live = false;
  Pass(30s);
  last().live = true;
  ++last().process;
  EXPECT_EQ(TimeUntilPrompt(), 20s);
  Pass(2min);
  ++last().process;
  EXPECT_EQ(TimeUntilPrompt(), 5s);
}

TEST_F(CutPolicyTest, AVersionThatIsHeldUpAgainAndAgainGetsMoreTimeUntilItIsMade) {
  const double usual_s = policy_.version_s();
  policy_.OnHeldUp(0, now_);
  policy_.OnHeldUp(1, now_);
  EXPECT_EQ(policy_.version_s(), 4 * usual_s);
  ++last().applied_version;
  Pass(0s);
  EXPECT_LT(policy_.version_s(), 2 * usual_s);
}

TEST_F(CutPolicyTest, ANewLeaderDoesNotRelyOnAYoungProcess) {
  last().uptime_s = 1;
  CutPolicy next(config_, policy_.terms().owners, now_);
  next.Review(run_, now_);
  EXPECT_THAT(next.terms().owners, Not(Contains(kLast)));
}

TEST_F(CutPolicyTest, HubsThatRestartTogetherAreAllReliedOn) {
  for (RegionId region = 1; region <= kLast; ++region) ++run_.hubs[region].process;
  EXPECT_EQ(TimeUntilPrompt(), 0s);
}

TEST_F(CutPolicyTest, ALinkThatFallsToAFifthIsShunnedAtOnceAndSlowsNobody) {
  last().bytes_per_s /= 5;
  Pass(0s);
  EXPECT_TRUE(policy_.Shuns(kLast));
  EXPECT_EQ(Wait(), 0s);
  EXPECT_LT(policy_.terms().seal_at - now_, 2s);
  EXPECT_EQ(policy_.terms().step_bits, 1.2);
  EXPECT_EQ(policy_.terms().hubs[kLast].delta_bits, kDitherBitsMin);
  EXPECT_TRUE(policy_.terms().hubs[kLast].streams);
  EXPECT_FALSE(policy_.terms().hubs[0].streams);
}

TEST_F(CutPolicyTest, ALinkIsJudgedByTheStepsIfThoseAreLargerThanTheDeltas) {
  for (HubFacts& hub : run_.hubs) hub.bytes_per_bit = static_cast<double>(run_.values) / 80;
  last().bytes_per_s /= 5;
  Pass(0s);
  EXPECT_FALSE(policy_.terms().hubs[kLast].left_behind);
  run_.step_bytes_per_bit = static_cast<double>(run_.values) / 8;
  policy_.OnCut(run_, now_);
  EXPECT_TRUE(policy_.terms().hubs[kLast].left_behind);
}

TEST_F(CutPolicyTest, RoomThatIsWithheldAfterARelapseIsNotUsedUp) {
  last().current = false;
  last().applied_version = 50;
  for (int crash = 0; crash < 5; ++crash) {
    ++last().process;
    Pass(1s);
  }
  run_.next_version += 1000;
  Pass(10s);
  policy_.OnCut(run_, now_);
  EXPECT_EQ(policy_.terms().step_bits, 1.2);
  Pass(10s);
  policy_.OnCut(run_, now_);
  EXPECT_LT(policy_.terms().step_bits, 1.2);
}

TEST_F(CutPolicyTest, HubsGetRoomAtOnceWhenMostHaveRelapsed) {
  for (int crash = 0; crash < 5; ++crash) {
    for (HubFacts& hub : std::span(run_.hubs).last(3)) {
      hub.current = false;
      hub.applied_version = 50;
      ++hub.process;
    }
    Pass(1s);
  }
  policy_.OnCut(run_, now_);
  EXPECT_LT(policy_.terms().step_bits, 1.2);
}

TEST_F(CutPolicyTest, AHubThatIsFarBehindGetsRoomButNotForEver) {
  last().current = false;
  last().applied_version = 50;
  EXPECT_EQ(role(), HubRole::kPrompt);
  Pass(0s);
  EXPECT_EQ(role(), HubRole::kFarBehind);
  EXPECT_LT(policy_.terms().step_bits, 1.2);
  EXPECT_FALSE(HasRoomAfter(CatchUpRoom::kStint, 0));
}

TEST_F(CutPolicyTest, RoomIsALongerPeriodWhereFewerBitsWouldNotShrinkTheBuffers) {
  run_.buffer_values = 350'000;
  last().current = false;
  last().applied_version = 50;
  Pass(0s);
  policy_.OnCut(run_, now_);
  const Instant beat = now_ = policy_.terms().seal_at;
  policy_.OnCut(run_, now_);
  // For the new step, a pass of the sketch, and an old step.
  const double buffers_s = 4 * 350'000 / last().bytes_per_s;
  EXPECT_GT(ToSeconds(policy_.terms().seal_at - beat), 3 * buffers_s);
}

TEST_F(CutPolicyTest, AHubThatUsedUpItsRoomGetsMoreOnceItMoves) {
  last().current = false;
  EXPECT_TRUE(HasRoomAfter(1, 0));
  EXPECT_FALSE(HasRoomAfter(CatchUpRoom::kStint + 50, 0));
  EXPECT_TRUE(HasRoomAfter(3, 1));
}

TEST_F(CutPolicyTest, AHubKeepsItsRoomWhileItGainsAndElseGetsItNowAndThen) {
  last().current = false;
  last().applied_version = 0;
  Pass(0s);
  EXPECT_FALSE(HasRoomAfter(CatchUpRoom::kStint, CatchUpRoom::kStint - 1));
  EXPECT_FALSE(HasRoomAfter(CatchUpRoom::kRest - 1, CatchUpRoom::kRest - 1));
  EXPECT_TRUE(HasRoomAfter(1, 1));
  for (int stint = 0; stint < 5; ++stint) {
    EXPECT_TRUE(HasRoomAfter(CatchUpRoom::kStint, CatchUpRoom::kStint + 10));
  }
}

TEST_F(CutPolicyTest, OnceACutIsHeldUpOnlyHubsThatReachAllOthersOwnShards) {
  run_.hubs[2].no_route.set(3);
  run_.hubs[3].no_route.set(kLast);
  Pass(0s);
  // Every hub that dies or starts is out of reach for a moment, and that is no reason to move.
  EXPECT_THAT(policy_.terms().owners, Contains(3));
  policy_.OnHeldUp(0, now_);
  Pass(5min);
  EXPECT_THAT(policy_.terms().owners, testing::Each(testing::AnyOf(0, 1)));
  run_.hubs[3].live = false;
  Pass(0s);
  policy_.OnCut(run_, now_);
  EXPECT_THAT(policy_.terms().owners, testing::IsSupersetOf({0, 1, 2, 4}));
}

TEST(Owners, EachReachesAMajorityOfTheVoters) {
  ClusterConfig config;
  RunFacts run{.shards = 256, .values = 10'000'000, .next_version = 100};
  for (RegionId region = 0; region < 7; ++region) {
    const bool votes = region < 3;
    config.regions.push_back({.replica = votes});
    run.hubs.push_back({.live = true,
                        .process = 1,
                        .uptime_s = 1000,
                        .votes = votes,
                        .current = true,
                        .applied_version = 99,
                        .bytes_per_s = 866e3,
                        .no_route = votes ? 0b1111000U : 0b0000111U});
  }
  CutPolicy policy(config, {}, Instant(1h));
  policy.Review(run, Instant(1h));
  policy.OnHeldUp(0, Instant(1h));
  policy.Review(run, Instant(1h + 5min));
  ASSERT_FALSE(policy.terms().owners.empty());
  EXPECT_THAT(policy.terms().owners, testing::Each(testing::AnyOf(0, 1, 2)));
}

}  // namespace
}  // namespace headwater
