#include "client/site/session.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "headwater/reader.h"

namespace headwater {
namespace {

using testing::ElementsAre;

// Converts to whichever message a call takes.
struct Text {
  template <typename Message>
  operator Message() const {  // NOLINT(google-explicit-constructor)
    Message message;
    EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message)) << text;
    return message;
  }
  std::string text;
};

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    Connect("hub_nonce: 1");
    session_.OnModel(Text{"kind: WHOLE label { hub_nonce: 1 round: 7 version { number: 3 } }"});
  }

  void Connect(const std::string& welcome) {
    session_.OnDisconnect();
    ASSERT_TRUE(session_.OnWelcome(Text{"bits: 8 model_bits: 8 " + welcome}).ok());
  }

  // Answers a call with a new update.
  std::uint64_t Offer() {
    session_.OnCall({});
    EXPECT_TRUE(session_.called());
    const std::uint64_t update = session_.BeginSeal({.steps = 4, .tokens = 40});
    EXPECT_FALSE(session_.TakeOffer());
    session_.OnSealed(update);
    return session_.TakeOffer().value().update();
  }

  bool Accepts(const std::string& model) { return session_.CheckModel(Text{model}).ok(); }
  bool IsNews(const std::string& receipt) {
    EXPECT_TRUE(session_.OnReceipt(Text{receipt}).ok());
    return !session_.TakeNews().empty();
  }

  // As "first-last verdict".
  std::vector<std::string> TakeFates() {
    std::vector<std::string> fates;
    for (const Fates::News& news : session_.TakeNews()) {
      if (const Fate* fate = std::get_if<Fate>(&news)) {
        fates.push_back(fmt::format("{}-{} {}", fate->first_update, fate->last_update,
                                    VerdictName(fate->verdict)));
      }
    }
    return fates;
  }

  void Upload() {
    const std::uint64_t update = Offer();
    const std::string credit = fmt::format("update: {0} site_session: 9 site_update: {0}", update);
    EXPECT_TRUE(*session_.OnCredit(Text{credit}));
  }

  Session session_{{}, std::nullopt};
};

TEST_F(SessionTest, SealsOnlyWhenCalled) {
  EXPECT_FALSE(session_.wants_seal());
  EXPECT_EQ(Offer(), 1);
  EXPECT_FALSE(session_.wants_seal());
  EXPECT_TRUE(*session_.OnCredit(Text{"update: 1"}));
  EXPECT_FALSE(session_.OnCredit(Text{"update: 1"}).ok());
}

TEST_F(SessionTest, OffersALostUpdateAgainToTheSameHub) {
  Offer();
  Connect("hub_nonce: 1 remembers: true last_taken: 0");
  session_.OnCall({});
  EXPECT_FALSE(session_.wants_seal());
  EXPECT_EQ(session_.TakeOffer().value().update(), 1);

  Connect("hub_nonce: 1 remembers: true last_taken: 1");
  EXPECT_EQ(Offer(), 2);
}

TEST_F(SessionTest, NeverOffersANewHubWhatAnOldOneMayHaveTaken) {
  Upload();
  Connect("hub_nonce: 2");
  Connect("hub_nonce: 2 remembers: true last_taken: 0");
  EXPECT_FALSE(session_.Outcome());
  EXPECT_EQ(session_.OnModel(Text{"kind: WHOLE label { hub_nonce: 2 }"}), 1);
  EXPECT_EQ(Offer(), 2);
}

TEST_F(SessionTest, AsksTheOldHubAgainForTheReceiptOfWhatItMayHaveTaken) {
  Upload();
  Connect("hub_nonce: 2");
  EXPECT_EQ(session_.Hello().last_receipt(), 0);
  Connect("hub_nonce: 1 remembers: true last_taken: 1");
  EXPECT_TRUE(IsNews("first_update: 1 last_update: 1 refusal: 'replaced'"));
  EXPECT_EQ(session_.Outcome().value().error().code, ErrorCode::kRefused);
}

TEST_F(SessionTest, OffersANewHubWhatNoHubHasTaken) {
  Upload();
  Offer();
  Connect("hub_nonce: 2");
  Connect("hub_nonce: 3");
  EXPECT_THAT(TakeFates(), ElementsAre());
  EXPECT_EQ(session_.OnModel(Text{"kind: WHOLE label { hub_nonce: 3 }"}), 1);
  session_.OnCall({});
  EXPECT_FALSE(session_.wants_seal());
  EXPECT_EQ(session_.TakeOffer().value().update(), 2);
}

TEST_F(SessionTest, DropsAnUpdateWhoseCodesANewHubCannotRead) {
  Offer();
  session_.OnDisconnect();
  ASSERT_TRUE(session_.OnWelcome(Text{"bits: 4 model_bits: 8 hub_nonce: 2"}).ok());
  EXPECT_THAT(TakeFates(), ElementsAre("1-1 refused_closed"));
  EXPECT_EQ(session_.OnModel(Text{"kind: WHOLE label { hub_nonce: 2 }"}), 1);
  EXPECT_EQ(Offer(), 2);
}

TEST_F(SessionTest, SaysAtItsNextPlanThatItLacksItsPartOfAPeersUpdate) {
  session_.OnCall({});
  EXPECT_FALSE(session_.OnPlan());
  session_.OnPeerOffered();
  EXPECT_FALSE(session_.TakeOffer());
  EXPECT_TRUE(session_.OnPlan());
  EXPECT_FALSE(session_.wants_seal());
  EXPECT_EQ(session_.TakeOffer().value().update(), 0);
  EXPECT_EQ(Offer(), 1);
}

TEST_F(SessionTest, DroppedUpdatesDoNotStopItFromSealing) {
  for (std::uint64_t crash = 1; crash <= 2 * Session::kMaxUnsettled; ++crash) {
    Offer();
    Connect("hub_nonce: 1 remembers: true last_taken: 0");
    session_.OnPeers(
        Text{fmt::format("updates {{ steps_before: {} credited_by: 7 }}", 4 * (crash - 1))});
  }
  session_.OnCall({});
  EXPECT_TRUE(session_.wants_seal());
}

TEST_F(SessionTest, StopsSealingWhileModelsAreLate) {
  for (std::uint64_t update = 0; update < Session::kMaxUnsettled; ++update) Offer();
  session_.OnCall({});
  EXPECT_FALSE(session_.wants_seal());
  session_.OnModel(Text{"settled_update: 1"});
  EXPECT_TRUE(session_.wants_seal());
}

TEST_F(SessionTest, TakesNoOlderVersionAndNoSecondDigest) {
  EXPECT_TRUE(Accepts("kind: WHOLE label { hub_nonce: 1 version { number: 3 } }"));
  EXPECT_TRUE(Accepts("kind: WHOLE label { hub_nonce: 1 version { number: 4 } }"));
  EXPECT_FALSE(Accepts("kind: WHOLE label { hub_nonce: 1 version { number: 2 } }"));
  EXPECT_FALSE(
      Accepts("kind: WHOLE label { hub_nonce: 1 version { number: 3 digest { low: 9 } } }"));
  EXPECT_EQ(Session({}, Version{5, {}}).Hello().newest_seen().number(), 5);
}

TEST_F(SessionTest, TakesADifferenceOnlyFromTheModelThatItHolds) {
  EXPECT_TRUE(Accepts("base_round: 7 label { hub_nonce: 1 version { number: 3 } }"));
  EXPECT_FALSE(Accepts("base_round: 6 label { hub_nonce: 1 version { number: 3 } }"));
  EXPECT_FALSE(Accepts("kind: OWN label { hub_nonce: 1 version { number: 3 } }"));
}

TEST_F(SessionTest, ReportsEachReceiptOnceEvenIfARefusalOvertakes) {
  Offer();
  Offer();
  const std::string first = "first_update: 1 last_update: 1 delta { sequence: 1 }";
  const std::string second = "first_update: 2 last_update: 2 refusal: 'NaN'";
  EXPECT_TRUE(IsNews(second));
  EXPECT_EQ(session_.Hello().last_receipt(), 0);
  EXPECT_FALSE(IsNews(second));
  EXPECT_TRUE(IsNews(first));
  EXPECT_FALSE(IsNews(first));
  EXPECT_EQ(session_.Hello().last_receipt(), 2);
  EXPECT_EQ(session_.reset_due(), 2);
}

TEST_F(SessionTest, OnlyTheVerdictOnItsOwnDeltaConfirmsAnUpdate) {
  Offer();
  EXPECT_FALSE(session_.Outcome());
  IsNews("first_update: 1 last_update: 1 delta { incarnation: 1 sequence: 2 }");
  EXPECT_FALSE(session_.Outcome());
  session_.OnJudged(Text{"delta { incarnation: 1 sequence: 1 } verdict: 1"});
  EXPECT_FALSE(session_.Outcome());
  session_.OnJudged(Text{"delta { incarnation: 1 sequence: 2 } verdict: 1"});
  EXPECT_TRUE(session_.Outcome().value().ok());

  Upload();
  IsNews("first_update: 2 last_update: 2 delta { incarnation: 1 sequence: 3 }");
  session_.OnJudged(Text{"delta { incarnation: 1 sequence: 3 } verdict: 2"});
  EXPECT_EQ(session_.Outcome().value().error().code, ErrorCode::kRefused);
}

TEST_F(SessionTest, KeepsTheLastPeriodThatAHubKnew) {
  session_.OnCall(Text{"period_s: 90"});
  Connect("hub_nonce: 2");
  session_.OnCall({});
  EXPECT_EQ(session_.period_s(), 90);
}

TEST_F(SessionTest, AsksEachNewHubForTheVerdictsThatItAwaits) {
  Upload();
  Upload();
  IsNews("first_update: 1 last_update: 1 delta { incarnation: 1 sequence: 2 }");
  IsNews("first_update: 2 last_update: 2 delta { incarnation: 1 sequence: 2 }");
  Connect("hub_nonce: 2");
  Connect("hub_nonce: 3");
  ASSERT_EQ(session_.Hello().awaits_size(), 1);
  EXPECT_FALSE(session_.Outcome());
  session_.OnJudged(Text{"delta { incarnation: 1 sequence: 2 } verdict: 3"});
  EXPECT_THAT(TakeFates(), ElementsAre("1-2 refused_closed"));
  EXPECT_EQ(session_.Hello().awaits_size(), 0);
}

TEST_F(SessionTest, LearnsFromThePastWhatBecameOfUpdatesWithNoReceipt) {
  Upload();
  Upload();
  Connect("hub_nonce: 2");
  EXPECT_THAT(TakeFates(), ElementsAre());
  session_.OnPast(
      Text{"updates { session: 9 first_update: 1 last_update: 1 judged { verdict: 1 } }"
           "updates { session: 8 first_update: 2 last_update: 2 judged { verdict: 1 } }"});
  EXPECT_THAT(TakeFates(), ElementsAre("1-1 applied"));
  EXPECT_EQ(session_.Hello().unanswered().first_updates().at(9), 2);
  session_.OnPast(Text{"complete: true"});
  EXPECT_THAT(TakeFates(), ElementsAre("2-2 refused_closed"));
  EXPECT_EQ(session_.reset_due(), 0);
}

TEST_F(SessionTest, LosesAnUpdateWhoseOtherPartWentToAHubThatIsGone) {
  for (const std::string peer : {"credited_by: 7", "credited_by: 2 abandoned: true"}) {
    const std::uint64_t update = Offer();
    const std::uint64_t before = session_.Hello().newest().steps_before();
    Connect("hub_nonce: 2 remembers: true last_taken: 0");
    session_.OnPeers(
        Text{fmt::format("updates {{ steps_before: {} credited_by: 2 }}"
                         "updates {{ steps_before: 99 credited_by: 7 }}",
                         before)});
    EXPECT_THAT(TakeFates(), ElementsAre());
    session_.OnPeers(Text{fmt::format("updates {{ steps_before: {} {} }}", before, peer)});
    EXPECT_THAT(TakeFates(), ElementsAre(fmt::format("{0}-{0} refused_closed", update)));
    EXPECT_EQ(session_.reset_due(), 0);
  }
}

TEST_F(SessionTest, ARestartedRankTakesNoOlderUpdateOfItsPeersForItsOwn) {
  session_.OnCrew(6);
  Offer();
  Connect("hub_nonce: 2");
  session_.OnPeers(Text{"updates { first_crew: 5 credited_by: 1 }"});
  EXPECT_THAT(TakeFates(), ElementsAre());
  session_.OnPeers(Text{"updates { first_crew: 6 credited_by: 1 }"});
  EXPECT_THAT(TakeFates(), ElementsAre("1-1 refused_closed"));
}

TEST_F(SessionTest, TakesTheRefusalThatOnlyAnotherRankHeardFromAHubThatIsGone) {
  Upload();
  Connect("hub_nonce: 2");
  session_.OnPeers(Text{"updates { credited_by: 1 refusal: 'NaN' }"});
  session_.OnPast(Text{"complete: true"});
  EXPECT_THAT(TakeFates(), ElementsAre("1-1 refused_update"));
  EXPECT_EQ(session_.reset_due(), 1);
  EXPECT_EQ(session_.Hello().newest().refusal(), "NaN");
}

TEST_F(SessionTest, HearsOnceOfARefusedUpdateInWhichItHadNoPart) {
  Upload();
  IsNews("first_update: 1 last_update: 1 delta { incarnation: 1 sequence: 1 }");
  for (int times = 0; times < 2; ++times) {
    session_.OnPeers(Text{"updates { steps_before: 4 refusal: 'different steps' }"});
  }
  session_.OnJudged(Text{"delta { incarnation: 1 sequence: 1 } verdict: 1"});
  EXPECT_THAT(TakeFates(), ElementsAre("2-1 refused_update", "1-1 applied"));
  EXPECT_THAT(session_.Outcome().value().error().message, testing::HasSubstr("different steps"));
}

TEST_F(SessionTest, StartsAgainWhenAnotherRankRestartsAndLetsTheHubRefuseItsPart) {
  session_.OnCrew(5);
  Offer();
  Connect("hub_nonce: 1 remembers: true last_taken: 0");
  session_.OnCrew(5);
  EXPECT_EQ(session_.reset_due(), 0);
  session_.OnCrew(6);
  ASSERT_NE(session_.reset_due(), 0);
  session_.OnReset(40);
  session_.OnCall({});
  EXPECT_EQ(session_.TakeOffer().value().update(), 1);
  IsNews("first_update: 1 last_update: 1 refusal: 'different steps'");
  EXPECT_EQ(Offer(), 2);
  EXPECT_EQ(session_.reset_due(), 0);
  IsNews("first_update: 2 last_update: 2 refusal: 'NaN'");
  EXPECT_EQ(session_.reset_due(), 41);
}

TEST_F(SessionTest, TakesAPeersRefusalOfTheFirstOfTwoUpdatesInFlight) {
  Upload();
  Upload();
  Connect("hub_nonce: 2");
  session_.OnPeers(Text{"updates { credited_by: 1 refusal: 'NaN' }"});
  session_.OnPast(Text{"complete: true"});
  EXPECT_THAT(TakeFates(), ElementsAre("1-1 refused_update", "2-2 refused_closed"));
  EXPECT_EQ(session_.reset_due(), 1);
  EXPECT_EQ(session_.Hello().refused_before().refusal(), "NaN");
}

// Updates are taken, refused or lost at random, and the loop resets some time after a refusal.
TEST_F(SessionTest, AnOfferSaysWhetherAnUpdateBeneathItWasRefused) {
  std::mt19937 random(1);
  bool has_refused = false;
  int hub = 1;
  for (int round = 0; round < 500; ++round) {
    session_.OnCall({});
    const std::uint64_t update = session_.BeginSeal({.steps = 1, .tokens = 1});
    session_.OnSealed(update);
    const bool resets = session_.reset_due() != 0 && random() % 2 == 0;
    if (resets) session_.OnReset(session_.reset_due());
    ASSERT_EQ(session_.TakeOffer().value().follows_refused(), has_refused) << round;
    ASSERT_TRUE(*session_.OnCredit(Text{fmt::format("update: {}", update)}));
    const std::string updates = fmt::format("first_update: {0} last_update: {0} ", update);
    if (random() % 2 == 0) {
      Connect(fmt::format("hub_nonce: {}", ++hub));
    } else if (has_refused || random() % 4 == 0) {
      IsNews(updates + "refusal: 'it is huge'");
      has_refused = true;
    } else {
      IsNews(updates + "delta { sequence: 1 }");
    }
    if (resets) has_refused = false;
  }
}

}  // namespace
}  // namespace headwater
