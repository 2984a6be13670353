#include "mesh/handshake_budget.h"

#include <gtest/gtest.h>

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kThin = 50e3;
constexpr std::size_t kRegions = 32;

class HandshakeBudgetTest : public ::testing::Test {
 protected:
  // Region 1 has a thin link.
  HandshakeBudgetTest() : handshakes_(1, egress_, ingress_) {
    std::vector<double> budgets(kRegions, 1000 * kThin);
    budgets[1] = kThin;
    handshakes_.Reconfigure(budgets);
  }

  void Tick() {
    now_ += 10ms;
    egress_.Advance(now_, kThin);
    ingress_.Advance(now_, kThin);
  }

  // Returns the bytes of bulk data that came in.
  double Fill(Duration duration) {
    double bytes = 0;
    for (const Instant end = now_ + duration; now_ < end; Tick()) {
      for (; !handshakes_.waiting(now_) && ingress_.Allows(100); bytes += 100) ingress_.Spend(100);
    }
    return bytes;
  }

  Instant now_{1h};
  Budget egress_{kThin, now_};
  Budget ingress_{kThin, now_};
  HandshakeBudget handshakes_;
};

TEST_F(HandshakeBudgetTest, AllPeersTogetherDialAThinLinkAtASmallShareOfIt) {
  HandshakeBudget wide(0, egress_, ingress_);
  std::vector<double> budgets(kRegions, 1000 * kThin);
  budgets[1] = kThin;
  wide.Reconfigure(budgets);
  std::size_t dials = 0;
  for (const Instant end = now_ + 100s; now_ < end; Tick()) {
    for (std::size_t allowed = wide.DialsAllowed(1, now_); allowed > 0; --allowed, ++dials) {
      wide.OnDial(1, now_);
    }
  }
  EXPECT_GT(dials, 20);
  EXPECT_LT(static_cast<double>(dials * (kRegions - 1)) * 450, 0.1 * kThin * 100);
  EXPECT_GT(wide.DialsAllowed(2, now_), 24);
}

TEST_F(HandshakeBudgetTest, ACrowdOfHandshakesTakesTurns) {
  std::size_t admitted = 0;
  for (const Instant end = now_ + kBudgetSpan; now_ < end; Tick()) {
    while (handshakes_.Admit(0, 0, now_)) ++admitted;
  }
  EXPECT_NEAR(static_cast<double>(admitted) * 1700, 0.97 * kThin * 5, 0.03 * kThin * 5);
}

TEST_F(HandshakeBudgetTest, AHandshakeGoesAheadOfBulkData) {
  Fill(10s);
  const Instant asked_at = now_;
  while (!handshakes_.Admit(0, 0, now_)) Fill(20ms);
  EXPECT_LT(now_ - asked_at, 200ms);
}

TEST_F(HandshakeBudgetTest, RoomIsKeptOnlyWhilePeersLackConnections) {
  std::vector<std::size_t> missing(kRegions, 3);
  missing[1] = 0;
  handshakes_.Expect(missing);
  EXPECT_LT(Fill(kBudgetSpan), 0.85 * kThin * 5);
  handshakes_.Expect(std::vector<std::size_t>(kRegions));
  EXPECT_GT(Fill(kBudgetSpan), 0.95 * kThin * 5);
}

TEST_F(HandshakeBudgetTest, ABudgetThatIsPutRightDialsAtOnce) {
  handshakes_.Reconfigure(std::vector<double>(kRegions, 125));
  handshakes_.OnDial(0, now_);
  Fill(3s);
  EXPECT_EQ(handshakes_.DialsAllowed(0, now_), 0);
  handshakes_.Reconfigure(std::vector<double>(kRegions, 1000 * kThin));
  Tick();
  EXPECT_GT(handshakes_.DialsAllowed(0, now_), 0);
}

}  // namespace
}  // namespace headwater
