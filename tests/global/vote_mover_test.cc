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

}  // namespace
}  // namespace headwater
