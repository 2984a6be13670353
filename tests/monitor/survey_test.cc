#include "monitor/survey.h"

#include <gtest/gtest.h>

#include "monitor/samples.h"
#include "monitor/summary.h"
#include "proto/global.pb.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

proto::SurveyMessage::Body Parsed(const std::string& bytes) {
  EXPECT_TRUE(Survey::Owns(bytes));
  proto::SurveyMessage message;
  EXPECT_TRUE(message.ParseFromString(bytes));
  return message.body();
}

proto::HubSummary Summary(int sites) {
  return Summarize(SampleStatus(0, 40, sites), {}, SampleConfig(1));
}

class SurveyTest : public testing::Test {
 protected:
  void Begin() { question_ = Parsed(survey_.Begin({1, 2}, false, now_).value()); }
  void Answer(RegionId from) {
    survey_.OnReply(from, Parsed(Survey().Reply(question_, Summary(3))), now_);
  }

  Survey survey_;
  proto::SurveyMessage::Body question_;
  Instant now_ = Instant() + 1h;
};

TEST_F(SurveyTest, ItsMessagesCantBeTakenForTheGlobalTiers) {
  EXPECT_EQ(
      proto::HubMessage::descriptor()->FindFieldByNumber(proto::SurveyMessage::kBodyFieldNumber),
      nullptr);
}

TEST_F(SurveyTest, ASilentHubIsWaitedForOnceAndShownAgainWhenItAnswers) {
  Begin();
  Answer(1);
  EXPECT_FALSE(survey_.settled(now_));
  EXPECT_FALSE(survey_.Begin({1, 2}, false, now_ + 300ms));
  EXPECT_TRUE(survey_.settled(now_ += Survey::kPatience));
  Begin();
  Answer(1);
  EXPECT_TRUE(survey_.settled(now_));
  EXPECT_EQ(survey_.heard(2), nullptr);
  Answer(2);
  now_ += 1s;
  Begin();
  Answer(2);
  EXPECT_FALSE(survey_.settled(now_));
  EXPECT_EQ(survey_.heard(1), nullptr);
  EXPECT_NE(survey_.heard(2), nullptr);
}

TEST_F(SurveyTest, AHubThatAnswersLateIsShownByItsLastReply) {
  Begin();
  now_ += 900ms;
  Answer(1);
  Begin();
  EXPECT_TRUE(survey_.settled(now_));
  EXPECT_NE(survey_.heard(1), nullptr);
  now_ += 1s;
  Begin();
  EXPECT_EQ(survey_.heard(1), nullptr);
}

TEST_F(SurveyTest, AHubBehindRelaysIsWaitedForLonger) {
  survey_.SetRoutes({.relayed = {2, 3, 4}, .far = {3, 4}});
  Begin();
  Answer(1);
  EXPECT_FALSE(survey_.settled(now_ += 3 * Survey::kPatience));
  Answer(2);
  EXPECT_TRUE(survey_.settled(now_));
  EXPECT_NE(survey_.heard(2), nullptr);
}

TEST_F(SurveyTest, IgnoresMalformedRepliesAndThoseOfHubsNotAsked) {
  Begin();
  Answer(3);
  proto::SurveyMessage::Body reply = Parsed(Survey().Reply(question_, Summary(3)));
  reply.mutable_reply()->clear_site_counts();
  survey_.OnReply(1, reply, now_);
  EXPECT_EQ(survey_.heard(1), nullptr);
  EXPECT_EQ(survey_.heard(3), nullptr);
}

TEST_F(SurveyTest, ABriefReplyHasTheWorstSitesFirst) {
  HubStatus status = SampleStatus(0, 40, 100);
  for (int site = 0; site < 20; ++site) status.region.sites[site].state = "removed";
  status.region.sites[99].state = "refused";
  const auto reply = Parsed(survey_.Reply({}, Summarize(status, {}, SampleConfig(1)))).reply();
  EXPECT_EQ(reply.sites_size(), Survey::kTroubledSites);
  EXPECT_EQ(reply.sites(0).name(), "site-99");
  EXPECT_EQ(WorkingSites(reply.site_counts()), 79);
}

// Somebody at each of 32 hubs asks for every site ten times a second, and all 1,000 are in one.
TEST(SurveyLoadTest, StaysUnderOnePercentOfAThinLink) {
  constexpr RegionId kRegions = 32;
  constexpr double kBytesPerS = 7.7e6 / 8;
  constexpr int kSeconds = 300;
  std::vector<Survey> hubs(kRegions);
  std::vector<double> sent(kRegions);
  std::vector<double> received(kRegions);
  const auto carry = [&](RegionId from, RegionId to, const std::string& bytes) {
    sent[from] += static_cast<double>(bytes.size()) + Survey::kOverheadBytes;
    received[to] += static_cast<double>(bytes.size()) + Survey::kOverheadBytes;
    return Parsed(bytes);
  };
  const std::array summaries{Summary(1000), Summary(0)};
  int surveys = 0;
  for (Instant now; now < Instant() + kSeconds * 1s; now += 100ms) {
    for (RegionId self = 0; self < kRegions; ++self) {
      std::vector<RegionId> peers;
      for (RegionId turn = 1; turn < kRegions; ++turn) peers.push_back((self + turn) % kRegions);
      hubs[self].SetBudget(kBytesPerS, now);
      const std::optional<std::string> question = hubs[self].Begin(peers, true, now);
      if (!question) continue;
      ++surveys;
      for (const RegionId peer : peers) {
        const std::string reply =
            hubs[peer].Reply(carry(self, peer, *question), summaries.at(peer == 0 ? 0 : 1));
        hubs[self].OnReply(peer, carry(peer, self, reply), now);
      }
    }
  }
  EXPECT_LT(std::ranges::max(sent) / kSeconds, 0.01 * kBytesPerS);
  EXPECT_LT(std::ranges::max(received) / kSeconds, 0.01 * kBytesPerS);
  EXPECT_GT(surveys, kRegions * kSeconds / 8);
  std::printf("busiest link %.2f%%, a survey every %.1f s\n",
              100 * std::ranges::max(sent) / kSeconds / kBytesPerS,
              1.0 * kRegions * kSeconds / surveys);
}

}  // namespace
}  // namespace headwater
