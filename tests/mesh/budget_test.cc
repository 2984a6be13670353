#include "mesh/budget.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "mesh/credit.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kRate = 1e6;
constexpr std::uint64_t kChunk = 5000;
constexpr std::size_t kSpanMs = kBudgetSpan / 1ms;

// `bytes` has one entry a millisecond.
double PeakShare(const std::vector<double>& bytes) {
  double sum = 0;
  double peak = 0;
  for (std::size_t ms = 0; ms < bytes.size(); ++ms) {
    sum += bytes[ms] - (ms >= kSpanMs ? bytes[ms - kSpanMs] : 0);
    peak = std::max(peak, sum);
  }
  return peak / (kRate * ToSeconds(kBudgetSpan));
}

TEST(BudgetTest, AGreedySenderGetsNearlyAllAndNoMore) {
  Budget budget(kRate, Instant());
  std::vector<double> sent(30'000);
  for (std::size_t ms = 0; ms < sent.size(); ++ms) {
    if (ms / 7000 == 1) continue;  // An idle time earns no burst.
    budget.Advance(Instant(ms * 1ms), kRate);
    for (; budget.Allows(kChunk); sent[ms] += kChunk) budget.Spend(kChunk);
    EXPECT_LT(sent[ms], 0.05 * kRate);
  }
  EXPECT_LT(PeakShare(sent), 1);
  EXPECT_GT(PeakShare(sent), 0.97);
}

TEST(BudgetTest, SmallMessagesPassAFullLinkButNotWithoutEnd) {
  Budget budget(kRate, Instant());
  budget.Advance(Instant(1s), kRate);
  while (budget.Allows(kChunk)) budget.Spend(kChunk);
  int messages = 0;
  for (; budget.AllowsUrgent(); ++messages) budget.Spend(1000);
  EXPECT_GT(messages, 10);
  EXPECT_LT(messages, 60);
}

TEST(GranterTest, IngressHoldsWhenSendersHoardCreditAndSpendItAtOnce) {
  for (unsigned seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    Budget ingress(kRate, Instant());
    Granter granter(8);
    std::vector<double> arrived(30'000);
    std::vector<std::uint64_t> spent(8);
    for (std::size_t ms = 0; ms < arrived.size(); ++ms) {
      ingress.Advance(Instant(ms * 1ms), kRate);
      granter.Grant(kChunk, ingress);
      if (random() % (1 + 20 * seed) != 0) continue;
      const RegionId peer = random() % 8;
      arrived[ms] = static_cast<double>(granter.granted_bytes(peer) - spent[peer]);
      spent[peer] = granter.granted_bytes(peer);
      granter.Report(peer, spent[peer], 500'000, ingress);
    }
    EXPECT_LT(PeakShare(arrived), 1) << "seed " << seed;
    EXPECT_GT(PeakShare(arrived), 0.5) << "seed " << seed;
  }
}

TEST(GranterTest, DealsEvenlyAndPassesOnWhatIsNotWanted) {
  Budget ingress(kRate, Instant());
  Granter granter(4);
  granter.Report(1, 0, 10'000'000, ingress);
  granter.Report(2, 0, 10'000'000, ingress);
  granter.Report(3, 0, 7000, ingress);
  for (int ms = 0; ms < 1000; ++ms) {
    ingress.Advance(Instant(ms * 1ms), kRate);
    granter.Grant(kChunk, ingress);
  }
  EXPECT_EQ(granter.granted_bytes(0), 0);
  EXPECT_NEAR(granter.granted_bytes(1), 0.49 * kRate, 2 * kChunk);
  EXPECT_NEAR(granter.granted_bytes(2), 0.49 * kRate, 2 * kChunk);
  EXPECT_EQ(granter.granted_bytes(3), 7000);
}

TEST(CreditToAskTest, ALoneSenderAsksForTheWholeLinkAndIdleOnesForAShare) {
  std::vector<Demand> demands(7, {.peer_bytes_per_s = kRate, .round_trip = 200ms});
  demands[0].backlog_bytes = 100'000'000;
  const auto asks = CreditToAsk(demands, kRate);
  EXPECT_GT(asks[0], 0.2 * kRate);
  EXPECT_LT(asks[0], 0.4 * kRate);
  EXPECT_GT(asks[1], 0.2 * kRate / 7);
  EXPECT_LT(asks[1], 0.4 * kRate / 7);
}

TEST(ChunkBytesTest, FollowsTheRateWithinLimits) {
  EXPECT_GT(ChunkBytes(100, 7), 1000);
  EXPECT_LT(ChunkBytes(1e6, 7), ChunkBytes(1e7, 7));
  EXPECT_LT(ChunkBytes(1e12, 7), 256 << 10);
}

TEST(ChunkBytesTest, ManyPeersOnAThinLinkGetSmallerChunksAndLeaveLessPayload) {
  EXPECT_EQ(ChunkBytes(1e6, 7), ChunkBytes(1e6, 1));
  EXPECT_LT(ChunkBytes(2e5, 27), ChunkBytes(2e5, 1));
  EXPECT_NEAR(PayloadShare(1e6, 7), 0.88, 0.02);
  EXPECT_LT(PayloadShare(1e5, 27), 0.78);
}

}  // namespace
}  // namespace headwater
