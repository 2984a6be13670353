#include "global/leader/vote_mover.h"

#include <gtest/gtest.h>

#include "main/known_bug.h"

namespace headwater {
namespace {

// Two of four voters wait for their turns, and the other two are leaving.
TEST(VoteMover, WaitingHeadsStopTogetherOnlyIfTheMajorityGoesForGood) {
  constexpr Instant kNow{std::chrono::hours(1)};
  const ClusterConfig config{.regions = std::vector<RegionConfig>(4, {.replica = true})};
  const Ledger ledger;
  for (const bool returns : {false, true}) {
    HubRoster roster(config, kNow);
    for (RegionId region = 0; region < 4; ++region) {
      proto::Report report;
      report.set_nonce(1);
      report.set_voting(true);
      report.set_moves(region < 2);
      report.set_leaving(region >= 2);
      report.set_returns(region >= 2 && returns);
      roster.Take(region, report, kNow);
    }
    roster.SetTime(kNow);
    VoteMover mover(config, ledger, roster, kNow);
    mover.Review(/*change_is_open=*/false, kNow);
    for (RegionId region = 0; region < 4; ++region) {
      proto::Agenda agenda;
      agenda.set_may_go(true);
      mover.Describe(region, agenda);
      EXPECT_EQ(agenda.may_move(), !returns);
      EXPECT_EQ(agenda.may_go(), returns || region < 2);
    }
  }
}

// A slow head goes on asking when it is told that waiting is in vain.
TEST(VoteMover, TurnsComeAgainOnceALostVoterIsBack) {
  Instant now{std::chrono::hours(1)};
  const ClusterConfig config{.regions = std::vector<RegionConfig>(3, {.replica = true})};
  const Ledger ledger;
  HubRoster roster(config, now);
  VoteMover mover(config, ledger, roster, now);
  std::uint64_t serial = 0;
  const auto agenda_after_hearing = [&](RegionId regions) {
    for (RegionId region = 0; region < regions; ++region) {
      proto::Report report;
      report.set_nonce(1);
      report.set_serial(++serial);
      report.set_voting(true);
      report.set_moves(region == 0);
      roster.Take(region, report, now);
    }
    roster.SetTime(now);
    mover.Review(/*change_is_open=*/false, now);
    proto::Agenda agenda;
    mover.Describe(1, agenda);
    return agenda;
  };
  now += 2 * VoteMover::kTimeToReturn;
  ASSERT_TRUE(agenda_after_hearing(2).may_move());
  const proto::Agenda agenda = agenda_after_hearing(3);
  EXPECT_TRUE(agenda.has_moving());
  EXPECT_FALSE(agenda.may_move());
}

TEST(VoteMover, AVoterWithoutASpareStaysOnlyWhileAnothersSpareNeedsIt) {
  constexpr Instant kNow{std::chrono::hours(1)};
  const Ledger ledger;
  for (const RegionId voters : {3, 5}) {
    const ClusterConfig config{.regions = std::vector<RegionConfig>(voters, {.replica = true})};
    HubRoster roster(config, kNow);
    for (RegionId region = 0; region < voters; ++region) {
      proto::Report report;
      report.set_nonce(1);
      report.set_voting(true);
      report.set_leaving(region == 0);
      report.set_moves(region == 1);
      roster.Take(region, report, kNow);
    }
    roster.SetTime(kNow);
    VoteMover mover(config, ledger, roster, kNow);
    const auto may_go = [&](Instant now) {
      mover.Review(/*change_is_open=*/false, now);
      proto::Agenda agenda;
      agenda.set_may_go(true);
      mover.Describe(0, agenda);
      EXPECT_EQ(agenda.moving(), 1);
      return agenda.may_go();
    };
    EXPECT_EQ(may_go(kNow), voters == 5);
    EXPECT_TRUE(may_go(kNow + VoteMover::kTimeToTakeOver / 2));
  }
}

// Region 3 has no vote, and stops during the turn of region 0.
class StoppingRelay {
 public:
  static constexpr Instant kBegan{std::chrono::hours(1)};

  void Hear(bool relayed, Instant now) {
    for (RegionId region = 0; region < 4; ++region) {
      proto::Report report;
      report.set_nonce(1);
      report.set_serial(++serial_);
      report.set_voting(region != 3);
      report.set_moves(region == 0);
      report.set_leaving(region == 3);
      report.set_relayed(relayed && region == 2);
      roster_.Take(region, report, now);
    }
  }

  bool MayGo(Instant now) {
    mover_.Review(/*change_is_open=*/false, now);
    proto::Agenda agenda;
    agenda.set_may_go(true);
    mover_.Describe(3, agenda);
    EXPECT_TRUE(agenda.has_moving());
    return agenda.may_go();
  }

  // With everyone heard all the while.
  bool MayGoAfter(Duration time) {
    for (Instant now = kBegan; now <= kBegan + time; now += std::chrono::seconds(1)) {
      Hear(/*relayed=*/true, now);
      MayGo(now);
    }
    return MayGo(kBegan + time);
  }

 private:
  ClusterConfig config_{
      .regions = {{.replica = true}, {.replica = true}, {.replica = true}, {.replica = false}}};
  Ledger ledger_;
  HubRoster roster_{config_, kBegan};
  VoteMover mover_{config_, ledger_, roster_, kBegan};
  std::uint64_t serial_ = 0;
};

TEST(VoteMover, AHubThatMayRelayAVoteStaysForAHandover) {
  constexpr Instant kNow = StoppingRelay::kBegan;
  for (const bool relayed_at_first : {false, true}) {
    for (const bool relayed_later : {false, true}) {
      StoppingRelay relay;
      relay.Hear(relayed_at_first, kNow);
      EXPECT_EQ(relay.MayGo(kNow), !relayed_at_first);
      relay.Hear(relayed_later, kNow);
      EXPECT_EQ(relay.MayGo(kNow), !relayed_at_first && !relayed_later);
      EXPECT_TRUE(relay.MayGo(kNow + VoteMover::kTimeToTakeOver / 2));
    }
  }
}

// Its own stop would fail if it stayed longer.
TEST(VoteMover, KnownBugARelayStaysForALongHandover) {
  EXPECT_FALSE(StoppingRelay().MayGoAfter(VoteMover::kTimeToTakeOver * 3 / 4));
  const bool may_go = StoppingRelay().MayGoAfter(VoteMover::kTimeToTakeOver);
  KnownBug([&] { EXPECT_FALSE(may_go); });
}

}  // namespace
}  // namespace headwater
