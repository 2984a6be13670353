#include "global/leader/vote_mover.h"

#include <gtest/gtest.h>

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
TEST(VoteMover, AHubThatMayRelayAVoteStaysForAHandover) {
  constexpr Instant kNow{std::chrono::hours(1)};
  ClusterConfig config{.regions = std::vector<RegionConfig>(4, {.replica = true})};
  config.regions[3].replica = false;
  const Ledger ledger;
  for (const bool relayed_at_first : {false, true}) {
    for (const bool relayed_later : {false, true}) {
      HubRoster roster(config, kNow);
      VoteMover mover(config, ledger, roster, kNow);
      std::uint64_t serial = 0;
      const auto may_go = [&](bool relayed, Instant now) {
        for (RegionId region = 0; region < 4; ++region) {
          proto::Report report;
          report.set_nonce(1);
          report.set_serial(++serial);
          report.set_voting(region != 3);
          report.set_moves(region == 0);
          report.set_leaving(region == 3);
          report.set_relayed(relayed && region == 2);
          roster.Take(region, report, kNow);
        }
        roster.SetTime(kNow);
        mover.Review(/*change_is_open=*/false, now);
        proto::Agenda agenda;
        agenda.set_may_go(true);
        mover.Describe(3, agenda);
        EXPECT_TRUE(agenda.has_moving());
        return agenda.may_go();
      };
      EXPECT_EQ(may_go(relayed_at_first, kNow), !relayed_at_first);
      EXPECT_EQ(may_go(relayed_later, kNow), !relayed_at_first && !relayed_later);
      EXPECT_TRUE(may_go(relayed_later, kNow + VoteMover::kTimeToTakeOver / 2));
    }
  }
}

}  // namespace
}  // namespace headwater
