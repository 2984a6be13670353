#include "region/head/open_delta.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace headwater::regional {
namespace {

using testing::HasSubstr;

// S is 4.
class OpenDeltaTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kValues = 1024;

  OpenDeltaTest() {
    delta_.Reset(layout_);
    delta_.SetWeights(1);
  }

  SiteUpdate UpdateOf(const std::string& site, std::uint64_t base, double size = 1e-3) {
    return {.site = site,
            .sources = {{1, ++updates_}},
            .layout = layout_,
            .tokens = 100,
            .steps = 2,
            .base_version = base,
            .squares = {.parameters = size * size * kValues}};
  }

  SiteUpdate LongUpdateOf(const std::string& site) {
    SiteUpdate update = UpdateOf(site, 50, 0.5);
    update.steps = 1000;
    update.tokens = 50'000;
    return update;
  }

  std::vector<UpdateOutcome> Round(const std::vector<SiteUpdate>& updates, std::uint64_t version) {
    plain_.clear();
    for (const auto& weight : delta_.Enter(updates, version, {})) {
      plain_.push_back(weight && weight->plain);
    }
    return delta_.EndRound(version, 1, {}).outcomes;
  }

  std::shared_ptr<const Layout> layout_ =
      std::make_shared<const Layout>(*Layout::Of({{.name = "w", .shape = {32, 32}}}));
  OpenDelta delta_{{}, [](const std::string&) { return true; }};
  std::uint64_t updates_ = 0;
  std::vector<bool> plain_;
};

TEST_F(OpenDeltaTest, ADeltaIsAsOldAsItsOldestWork) {
  const auto outcomes = Round({UpdateOf("new", 50), UpdateOf("older", 47)}, 50);
  EXPECT_EQ(outcomes[1].share, 0.5F);
  EXPECT_EQ(delta_.Close(50).base, 47);
}

TEST_F(OpenDeltaTest, OldWorkIsDiscountedOutsideTheWhiteningAndAgesNobodyElses) {
  const auto outcomes = Round({UpdateOf("new", 50), UpdateOf("old", 41)}, 50);
  EXPECT_EQ(outcomes[0].share, 0.5F);
  EXPECT_EQ(outcomes[1].share, 0.25F);
  EXPECT_EQ(outcomes[1].cutback.discount(), 0.5F);
  EXPECT_EQ(plain_, (std::vector{false, true}));
  const ClosedDelta closed = delta_.Close(50);
  EXPECT_EQ(closed.base, 50);
  EXPECT_THAT(closed.rebased, testing::ElementsAre(testing::Pair(41, 9)));
}

TEST_F(OpenDeltaTest, ADiscountOutlivesBothNormalizationsOfALoneSite) {
  EXPECT_EQ(Round({UpdateOf("old", 41)}, 50)[0].share, 0.5F);
  EXPECT_EQ(delta_.Close(50).steps, 2);
}

TEST_F(OpenDeltaTest, WorkIsOlderByAVersionForEachDeltaThatWaitsBeforeIt) {
  for (int deltas = 0; deltas < 3; ++deltas) delta_.Close(53);
  EXPECT_FLOAT_EQ(Round({UpdateOf("site", 50)}, 53)[0].cutback.discount(), 5.0F / 7);
}

TEST_F(OpenDeltaTest, DeltasThatWereJudgedLateAgeNoLaterWork) {
  Round({UpdateOf("site", 50)}, 50);
  delta_.Close(50);
  delta_.Judged(54);
  EXPECT_FALSE(Round({UpdateOf("site", 52)}, 54)[0].cutback.has_discount());
}

TEST_F(OpenDeltaTest, NoUpdateIsDiscountedForAnAgeThatItDoesNotReach) {
  std::mt19937 random(1);
  std::uint64_t newest = 50;
  std::uint64_t held = newest;
  std::deque<ClosedDelta> unjudged;
  int exact = 0;
  for (int event = 0; event < 3000; ++event) {
    const std::uint64_t kind = random() % 6;
    if (kind == 0) Round({UpdateOf("site", held - random() % 7)}, held);
    if (kind == 1 && delta_.base()) unjudged.push_back(delta_.Close(held));
    if (kind == 2) held = newest;
    if (kind < 3) continue;
    delta_.SetNewest(++newest);
    if (kind == 3 || unjudged.empty()) continue;
    for (const auto& [base, age] : unjudged.front().rebased) {
      ASSERT_LE(age, newest - 1 - base) << event;
      exact += age == newest - 1 - base ? 1 : 0;
    }
    unjudged.pop_front();
    delta_.Judged(newest);
  }
  EXPECT_GT(exact, 10);
}

TEST_F(OpenDeltaTest, FarOlderWorkIsRefusedAndBookedWithTheNextDelta) {
  EXPECT_THAT(Round({UpdateOf("hung", 12)}, 88)[0].refusal, HasSubstr("stale"));
  EXPECT_FALSE(delta_.base());
  SiteUpdate fresh = UpdateOf("hung", 88);
  fresh.last_reset = 1;
  Round({fresh}, 88);
  EXPECT_THAT(delta_.Close(50).tally.refused_tokens(), testing::ElementsAre(100, 0));
}

TEST_F(OpenDeltaTest, ARefusalCoversLaterUpdatesOfItsSessionOnly) {
  Round({UpdateOf("hung", 12)}, 88);
  SiteUpdate next = UpdateOf("hung", 88);
  EXPECT_THAT(Round({next}, 88)[0].refusal, HasSubstr("on top of"));
  next.sources = {{2, 1}};
  EXPECT_EQ(Round({next}, 88)[0].refusal, "");
}

TEST_F(OpenDeltaTest, TheTallyHasTheShareOfSitesWhoseLossIsOverdue) {
  const auto silent_share = [this](std::optional<double> loss) {
    SiteUpdate speaker = UpdateOf("speaker", 50);
    speaker.loss = loss;
    Round({speaker, UpdateOf("mute", 50)}, 50);
    return delta_.Close(50).tally.silent();
  };
  EXPECT_EQ(silent_share(2), 0.5F);
  EXPECT_EQ(silent_share({}), 0.5F);
  EXPECT_EQ(silent_share({}), 1);
}

TEST_F(OpenDeltaTest, WorkOnAReplacedModelIsRefused) {
  SiteUpdate broken = UpdateOf("broken", 50);
  broken.squares.finite = false;
  const std::vector<SiteUpdate> updates{UpdateOf("sound", 50), broken};
  static_cast<void>(delta_.Enter(updates, 50, {}));
  delta_.Reset(std::make_shared<const Layout>(*layout_));
  for (const auto& outcomes : {delta_.EndRound(50, 1, {}).outcomes, Round(updates, 50)}) {
    EXPECT_THAT(outcomes.at(0).refusal, HasSubstr("replaced"));
  }
}

TEST_F(OpenDeltaTest, WorkThatIsTooOldForTheRunDoesNotJoinThatOfARegionThatIsBehind) {
  delta_.SetNewest(60);
  const auto outcomes = Round({UpdateOf("hung", 20), UpdateOf("sound", 50)}, 50);
  EXPECT_THAT(outcomes[0].refusal, HasSubstr("stale"));
  EXPECT_EQ(outcomes[1].refusal, "");
  EXPECT_TRUE(delta_.Close(50).rebased.empty());
  // Its sites still train together when none of their work can count.
  delta_.SetNewest(100);
  EXPECT_EQ(Round({UpdateOf("sound", 50)}, 50)[0].refusal, "");
}

TEST_F(OpenDeltaTest, AnUpdateThatIsLargerThanItsStepsAllowIsRefusedAndItsSamplesAreNotDone) {
  std::vector updates{UpdateOf("sound", 0), UpdateOf("bad", 0, 0.05)};
  for (SiteUpdate& update : updates) {
    update.allowance = {.steps = 2e-3};
    proto::Trained& samples = update.trained.emplace_back();
    samples.add_places(update.site == "bad" ? 8 : 0);
    samples.add_places(8);
  }
  const std::vector<UpdateOutcome> outcomes = Round(updates, 0);
  EXPECT_EQ(outcomes[0].share, 1);
  EXPECT_THAT(outcomes[1].refusal, HasSubstr("16.7 times what its 2 steps allow"));
  EXPECT_TRUE(outcomes[1].trained.empty());
  const ClosedDelta closed = delta_.Close(0);
  EXPECT_THAT(closed.tally.trained().at(0).places(), testing::ElementsAre(0, 8));
  EXPECT_DOUBLE_EQ(closed.allowed.whole, 4 * Allowance::kRoom * 2e-3 * 32);
}

TEST_F(OpenDeltaTest, TheTallySaysWhichSamplesAndTokensWereDiscountedForTheirAge) {
  std::vector updates{UpdateOf("new", 50), UpdateOf("old", 31)};
  *updates[0].trained.emplace_back().mutable_places() = data::Encode(data::Spans{{0, 8}});
  *updates[1].trained.emplace_back().mutable_places() = data::Encode(data::Spans{{8, 16}});
  Round(updates, 50);
  const proto::Tally tally = delta_.Close(50).tally;
  EXPECT_THAT(tally.discounted_tokens(), testing::ElementsAre(0, 75));
  ASSERT_EQ(tally.trained(0).discounted_size(), 1);
  EXPECT_EQ(tally.trained(0).discounted(0).discount(), 0.25F);
  EXPECT_EQ(data::Ranges(tally.trained(0).discounted(0).places()), data::Ranges(data::Span{8, 16}));
}

TEST_F(OpenDeltaTest, AnUpdateOnTopOfOneThatAnEarlierHubRefusedIsRefused) {
  SiteUpdate update = UpdateOf("site", 0);
  update.follows_refused = true;
  EXPECT_THAT(Round({update}, 0)[0].refusal, HasSubstr("on top of"));
}

TEST_F(OpenDeltaTest, SitesThatReturnOneByOneAddTheProgressOfAnOutageOnce) {
  double total = 0;
  for (const char* site : {"first", "second", "third"}) {
    total += Round({LongUpdateOf(site)}, 50)[0].share;
    EXPECT_EQ(plain_, std::vector{true});
  }
  EXPECT_NEAR(total, 1, 0.02);
  const ClosedDelta closed = delta_.Close(50);
  EXPECT_NEAR(closed.counted_steps, 1000, 20);
  EXPECT_TRUE(closed.tally.discounted_tokens().empty()) << "an outage's mean is no discount";
}

TEST_F(OpenDeltaTest, ASiteThatIsLaterByHalfOfTheOutageDoesNotAddItAgain) {
  Round({LongUpdateOf("first")}, 50);
  SiteUpdate late = LongUpdateOf("second");
  late.steps = 1500;
  const Instant now = Instant() + FromSeconds(500 * late.step_s);
  delta_.Enter({&late, 1}, 50, now);
  EXPECT_LT(delta_.EndRound(50, 1, now).outcomes[0].share, 0.02);
}

TEST_F(OpenDeltaTest, SitesThatAreKnownToReturnWaitForEachOtherAndCountInFull) {
  Round({UpdateOf("first", 50), UpdateOf("second", 50)}, 50);
  const std::vector both{LongUpdateOf("first"), LongUpdateOf("second")};
  EXPECT_TRUE(delta_.AwaitsPeers(both[0], std::span(both).first(1), {}));
  for (const SiteUpdate& update : both) EXPECT_FALSE(delta_.AwaitsPeers(update, both, {}));
  for (const SiteUpdate& update : both) EXPECT_FLOAT_EQ(Round({update}, 50)[0].share, 0.5F);
}

TEST_F(OpenDeltaTest, AnUpdateOnTopOfARefusedOneIsNotHeldForItsPeers) {
  Round({UpdateOf("first", 50), UpdateOf("second", 50)}, 50);
  const std::vector alone{LongUpdateOf("first")};
  ASSERT_TRUE(delta_.AwaitsPeers(alone[0], alone, {}));
  Round({UpdateOf("first", 0)}, 50);
  EXPECT_FALSE(delta_.AwaitsPeers(alone[0], alone, {}));
}

TEST_F(OpenDeltaTest, ASiteThatMissedTheEndOfAnOutageIsOlderByItsLength) {
  delta_.SetMissedOutage({52, 97});
  EXPECT_FLOAT_EQ(Round({LongUpdateOf("late")}, 52)[0].share, 0.05F);
}

// As when a restarted hub has adopted some versions before its sites' work comes.
TEST_F(OpenDeltaTest, ALongUpdateIsNotAddedInFullToVersionsThatHaveItsProgress) {
  EXPECT_LT(Round({LongUpdateOf("site")}, 58)[0].share, 0.6);
}

TEST_F(OpenDeltaTest, TheRegionCountsNoMoreStepsThanSitesThatPauseInTurn) {
  for (int round = 0; round < 100; ++round) {
    std::vector updates{UpdateOf("one", 0), UpdateOf("two", 0)};
    if (round >= 25 && round < 75) updates.erase(updates.begin() + round / 50);
    const Instant now(std::chrono::seconds(2 * round));
    delta_.Enter(updates, 0, now);
    delta_.EndRound(0, 2, now);
  }
  const ClosedDelta closed = delta_.Close(0);
  EXPECT_NEAR(closed.steps - closed.made_up_steps, 150, 10);
}

TEST_F(OpenDeltaTest, AWhitenedRegionCountsAsOneLargerBatch) {
  Round({UpdateOf("one", 0), UpdateOf("two", 0)}, 0);
  EXPECT_NEAR(delta_.Close(50).stride.batch, 100, 1e-6);
}

}  // namespace
}  // namespace headwater::regional
