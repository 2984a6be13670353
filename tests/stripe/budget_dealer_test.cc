#include "global/head/budget_dealer.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

namespace headwater {
namespace {

using namespace std::chrono_literals;
using Report = proto::StripeReport;

constexpr std::uint32_t kStripes = 8;

// Stripes that hear their orders late, and whose bytes go on at the old rate for a while.
class Dealing : public testing::Test {
 protected:
  struct Stripe {
    Report::Backlog backlog = Report::NO_BACKLOG;
    bool paused = false;
    std::deque<proto::BudgetShare> unheard;
    proto::BudgetShare heard;
    std::uint64_t sent_serial = 0;
    std::deque<double> recent_shares = std::deque<double>(9, 1.0 / kStripes);
  };

  void Run(Duration span, std::uint32_t peers = 7) {
    for (const Instant end = now_ + span; now_ < end; now_ += 100ms) {
      dealer_.Advance(usual_, peers, now_);
      double used = 0;
      for (std::uint32_t index = 0; index < kStripes; ++index) used += Step(index);
      ASSERT_LE(used, 1 + 1e-6);
    }
  }

  [[nodiscard]] double Share(std::uint32_t stripe) const {
    return stripes_[stripe].recent_shares.back();
  }

  [[nodiscard]] double link() const { return dealer_.bytes_per_s(now_); }

  std::vector<Stripe> stripes_{kStripes};
  std::vector<UsualShare> usual_ =
      std::vector(kStripes, UsualShare{1.0 / kStripes, 1.0 / kStripes});

 private:
  double Step(std::uint32_t index) {
    Stripe& stripe = stripes_[index];
    const proto::BudgetShare& order = dealer_.order(index);
    if (std::exchange(stripe.sent_serial, order.serial()) != order.serial()) {
      stripe.unheard.push_back(order);
    }
    if (!stripe.paused && !stripe.unheard.empty()) {
      stripe.heard = stripe.unheard.front();
      stripe.unheard.pop_front();
    }
    Report report;
    report.set_backlog(stripe.backlog);
    report.set_bytes_per_s(static_cast<float>(Share(index)));
    report.set_share_serial(stripe.heard.serial());
    if (!stripe.paused) dealer_.Take(index, report, now_);
    stripe.recent_shares.push_back(stripe.heard.serial() > 0 ? stripe.heard.share() : Share(index));
    stripe.recent_shares.pop_front();
    return std::ranges::max(stripe.recent_shares);
  }

  BudgetDealer dealer_{kStripes};
  Instant now_;
};

TEST_F(Dealing, ASpareFetchesWithMostOfTheLinkAndThenGivesItBack) {
  stripes_[3].backlog = Report::FETCHING;
  Run(2s);
  EXPECT_GT(Share(3), 0.75);
  stripes_[3].backlog = Report::NO_BACKLOG;
  Run(2s);
  for (std::uint32_t stripe = 0; stripe < kStripes; ++stripe) EXPECT_EQ(Share(stripe), 0.125);
}

TEST_F(Dealing, ALoanForFetchingDoesNotMakeTheLinkLookThin) {
  stripes_[3].backlog = Report::FETCHING;
  Run(3s);
  EXPECT_NEAR(link(), 1, 1e-6);
  stripes_[3].backlog = Report::NO_BACKLOG;
  Run(3s);
  EXPECT_NEAR(link(), 1, 1e-6);
  // A hub that serves still takes part in versions, at the pace of the stripes that lend.
  stripes_[3].backlog = Report::SERVING;
  Run(3s, 2);
  EXPECT_NEAR(link(), 0.5, 1e-6);
}

TEST_F(Dealing, PeersLendJustEnoughToFillOneLinkTogether) {
  stripes_[3].backlog = Report::SERVING;
  for (const std::uint32_t peers : {2U, 7U, 31U}) {
    Run(2s, peers);
    EXPECT_NEAR(peers * (Share(3) - Share(0)), 1, 1e-6);
  }
}

TEST_F(Dealing, SharesStayEqualWhenAllStripesAreBehind) {
  for (Stripe& stripe : stripes_) stripe.backlog = Report::FETCHING;
  Run(2s);
  EXPECT_EQ(Share(0), 0.125);
}

TEST_F(Dealing, SharesFollowEachPlanWithinTheBudgetAndTheLinkLooksNoThinner) {
  ClusterConfig config{.regions = std::vector<RegionConfig>(8, {.budget_mbit_s = 100})};
  config.stripes = kStripes;
  usual_ = UsualShares(config, 0, {});
  Run(200ms);
  ASSERT_NEAR(link(), 1, 0.01);
  Run(3s);
  std::mt19937 random(1);
  for (int plan = 0; plan < 100; ++plan) {
    std::vector<RegionId> owners(20);
    for (RegionId& owner : owners) owner = static_cast<std::uint32_t>(random() % 3);
    usual_ = UsualShares(config, 0, owners);
    for (auto ticks = 2 + random() % 30; ticks > 0; --ticks) {
      Run(200ms);
      ASSERT_NEAR(link(), 1, 1e-6);
    }
  }
  usual_ = UsualShares(config, 0, std::vector<RegionId>{1, 1, 0, 1, 1, 1, 1, 1});
  Run(5s);
  EXPECT_NEAR(Share(2), 7 * Share(1), 1e-6);
  EXPECT_NEAR(Share(2), 0.5, 0.01);
}

TEST_F(Dealing, OnAThinBudgetEachStripeKeepsWhatItsMessagesNeed) {
  ClusterConfig config{.regions = std::vector<RegionConfig>(11, {.budget_mbit_s = 2})};
  config.stripes = kStripes;
  usual_ = UsualShares(config, 0, std::vector<RegionId>{1, 1, 0, 1, 1, 1, 1, 1});
  stripes_[3].backlog = Report::FETCHING;
  Run(3s);
  EXPECT_NEAR(Share(0), 0.15, 1e-6);
  EXPECT_GE(Share(1), 0.08);
  EXPECT_GT(Share(3), 0.29);
}

TEST_F(Dealing, TheBudgetHoldsHoweverNeedsChangeAndStripesPause) {
  std::mt19937 random(1);
  for (int change = 0; change < 3000; ++change) {
    Stripe& stripe = stripes_[random() % kStripes];
    stripe.backlog =
        random() % 4 == 0 ? static_cast<Report::Backlog>(random() % 3) : Report::NO_BACKLOG;
    stripe.paused = random() % 8 == 0;
    Run(100ms * (random() % 10));
  }
  for (Stripe& stripe : stripes_) {
    stripe.backlog = Report::NO_BACKLOG;
    stripe.paused = false;
  }
  Run(60s);
  for (std::uint32_t stripe = 0; stripe < kStripes; ++stripe) EXPECT_EQ(Share(stripe), 0.125);
}

}  // namespace
}  // namespace headwater
