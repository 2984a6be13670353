#include <gtest/gtest.h>

#include "mesh/link_estimator.h"
#include "mesh/watchdog.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;

constexpr double kBudget = 1e6;

// A sender that always has data, behind a queue of at most 100 ms.
class LinkEstimatorTest : public ::testing::Test {
 protected:
  // Returns the share of the link that was used.
  double Run(Duration duration, double link_bytes_per_s, Duration peer_0_delay = {},
             RegionId peers = 7) {
    constexpr Duration kStep = 10ms;
    double delivered_bytes = 0;
    for (const Instant end = now_ + duration; now_ < end; now_ += kStep) {
      const bool sends = now_.time_since_epoch() % 1s < busy_each_second_;
      if (sends) queue_bytes_ += used_share_ * estimator_.pace_bytes_per_s(now_) * ToSeconds(kStep);
      const double bytes = std::min(queue_bytes_, link_bytes_per_s * ToSeconds(kStep));
      queue_bytes_ = std::min(queue_bytes_ - bytes, 0.1 * link_bytes_per_s);
      delivered_bytes += bytes;
      estimator_.OnDelivered(now_ + kStep, {bytes, bytes}, {});
      peer_ = (peer_ + 1) % peers;
      const Duration delay = route_ + FromSeconds(queue_bytes_ / link_bytes_per_s);
      estimator_.OnDelay(now_, Direction::kOut, peer_, delay + (peer_ == 0 ? peer_0_delay : 0s),
                         true);
    }
    return delivered_bytes / ToSeconds(duration) / link_bytes_per_s;
  }

  // A fiftieth of the budget trickles in, all of it late. Only `sound_peer` answers probes.
  void Trickle(Duration duration, std::optional<RegionId> sound_peer = std::nullopt) {
    constexpr Duration kStep = 40ms;
    constexpr double kBytes = kBudget / 50 * 0.04;
    for (const Instant end = now_ + duration; now_ < end;) {
      estimator_.OnDelivered(now_ += kStep, {}, {kBytes, kBytes});
      estimator_.OnDelay(now_, Direction::kIn, 0, 2s, false);
      if (!estimator_.probe_gap(now_)) continue;
      peer_ = (peer_ + 1) % 7;
      estimator_.OnProbe(peer_);
      if (peer_ == sound_peer) estimator_.OnDelay(now_, Direction::kIn, peer_, {}, true);
    }
  }

  Instant now_{1h};
  LinkEstimator estimator_{kBudget, 7, now_};
  double queue_bytes_ = 0;
  RegionId peer_ = 0;
  Duration busy_each_second_ = 1s;
  double used_share_ = 1;  // Of its pace.
  Duration route_{};       // Beyond the paths' floors.
};

TEST_F(LinkEstimatorTest, FollowsALinkDownAndUpAgain) {
  Run(5s, kBudget);
  EXPECT_EQ(estimator_.capacity_bytes_per_s(), kBudget);
  for (const double share : {0.5, 0.1}) {
    Run(4s, share * kBudget);
    EXPECT_NEAR(estimator_.capacity_bytes_per_s() / kBudget, share, 0.15 * share);
    EXPECT_GT(Run(30s, share * kBudget), 0.95);
    Run(16s, kBudget);
    EXPECT_EQ(estimator_.capacity_bytes_per_s(), kBudget);
  }
}

TEST_F(LinkEstimatorTest, ALongerRouteLowersNothingOnALinkThatRests) {
  route_ = 120ms;
  for (const Duration busy : {Duration(), Duration(100ms)}) {
    busy_each_second_ = busy;
    Run(10s, kBudget);
    EXPECT_EQ(estimator_.capacity_bytes_per_s(), kBudget);
  }
}

// Credit that was sized for the shorter route leaves part of the pace unused.
TEST_F(LinkEstimatorTest, WhatALongerRouteTookFromABusyLinkIsSoonGivenBack) {
  route_ = 120ms;
  used_share_ = 0.6;
  Run(4s, kBudget);
  EXPECT_EQ(estimator_.capacity_bytes_per_s(), kBudget);

  used_share_ = 1;
  Run(4s, kBudget / 2);
  EXPECT_NEAR(estimator_.capacity_bytes_per_s() / kBudget, 0.5, 0.1);
}

TEST_F(LinkEstimatorTest, ASlowPeerLowersNothing) {
  Run(5s, kBudget, 500ms);
  EXPECT_EQ(estimator_.pace_bytes_per_s(now_), kBudget);
  EXPECT_GT(Run(5s, kBudget, 500ms, 1), 0.999);  // Not even when it alone is heard.
}

TEST_F(LinkEstimatorTest, FollowsALinkThatFallsSoFarThatItLosesTheProbes) {
  Trickle(20s, /*sound_peer=*/3);
  EXPECT_EQ(estimator_.capacity_bytes_per_s(), kBudget);
  Trickle(2s);
  EXPECT_NEAR(estimator_.capacity_bytes_per_s(), kBudget / 50, kBudget / 500);
}

TEST_F(LinkEstimatorTest, ALinkThatIsCutLowersNothing) {
  Run(5s, kBudget);
  for (RegionId poll = 0; poll < 200; ++poll) {
    estimator_.OnDelivered(now_ += 40ms, {}, {});
    estimator_.OnProbe(poll % 7);
  }
  Run(1s, kBudget);
  EXPECT_EQ(estimator_.capacity_bytes_per_s(), kBudget);
}

TEST_F(LinkEstimatorTest, LateChunksAloneOnlyCallForProbes) {
  EXPECT_FALSE(estimator_.probe_gap(now_));
  for (RegionId frame = 0; frame < 300; ++frame) {
    now_ += 10ms;
    estimator_.OnDelay(now_, Direction::kIn, frame % 7, 500ms, false);
  }
  EXPECT_EQ(estimator_.pace_bytes_per_s(now_), kBudget);
  EXPECT_TRUE(estimator_.probe_gap(now_));
}

TEST(DelayFloorTest, KeepsTheLeastAndInTimeAcceptsALongerRoute) {
  DelayFloor floor;
  floor.Add(Instant(), 80ms);
  for (int second = 1; second < 40; ++second) {
    floor.Add(Instant(second * 1s), 200ms);
    if (second < 15) {
      EXPECT_EQ(floor.value(), 80ms);
    }
  }
  EXPECT_EQ(floor.value(), 200ms);
}

TEST(WatchdogTest, PokesAndThenGivesUpOnlyWhileSomethingIsUnanswered) {
  using enum Watchdog::Advice;
  Watchdog watchdog;
  const auto at = [&](Duration time) { return watchdog.Check(time, 200ms, false); };
  EXPECT_EQ(at(100s), kNothing);
  watchdog.OnSent(100s);
  watchdog.OnSent(100s);
  EXPECT_EQ(at(100'400ms), kNothing);
  EXPECT_EQ(at(101s), kPoke);
  watchdog.OnAcknowledged(101s, 1);
  watchdog.OnAcknowledged(102s, 1);
  EXPECT_EQ(at(102'900ms), kPoke);
  EXPECT_EQ(at(103s), kGiveUp);
  watchdog.OnAcknowledged(103s, 2);
  EXPECT_EQ(at(200s), kNothing);
  EXPECT_EQ(watchdog.Check(200s, 200ms, true), kPoke);
}

}  // namespace
}  // namespace headwater
