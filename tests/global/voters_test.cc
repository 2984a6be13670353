#include <gmock/gmock.h>

#include "base/convert.h"
#include "config/voter_change.h"
#include "global/leader/voter_changer.h"
#include "global/scripted_cluster.h"
#include "ledger/orders.h"

namespace headwater {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

proto::Manifest Next(const Ledger& ledger, const std::vector<std::uint32_t>& voters = {}) {
  proto::Manifest manifest;
  manifest.set_index(ledger.size() + 1);
  *manifest.mutable_parent() = ToProto(ledger.head());
  for (const std::uint32_t region : voters) manifest.add_voters()->set_region(region);
  return manifest;
}

void AppendVersion(Ledger& ledger) {
  proto::Manifest manifest = Next(ledger);
  manifest.mutable_payload();
  manifest.set_version(ledger.tip().versions);
  if (!ledger.version()) *manifest.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
  ledger.Append(manifest);
}

TEST(Voters, TheLedgerTakesOnlyAPossibleSet) {
  Ledger ledger;
  AppendVersion(ledger);
  const std::vector<std::vector<std::uint32_t>> impossible{
      {0, 1}, {0, 1, 1}, {2, 1, 0}, {0, 1, kMaxRegions}, {0, 1, 2, 3, 4, 5, 6, 7, 8}};
  for (const auto& voters : impossible) EXPECT_FALSE(ledger.Admits(Next(ledger, voters)).ok());
  const proto::Manifest change = Next(ledger, {0, 2, 63});
  proto::Manifest with_version = change;
  with_version.mutable_payload();
  with_version.set_version(1);
  EXPECT_FALSE(ledger.Admits(with_version).ok());
  ledger.Append(change);
  EXPECT_EQ(ledger.seating().voters(), Voters::Of({0, 2, 63}, 1));
}

TEST(Voters, APromotionHasLimits) {
  ClusterConfig config;
  config.regions.resize(kMaxVoters + 1, {.replica = false});
  const auto refusal = [&] { return CheckVoterChange(config, kMaxVoters, true).error().message; };
  config.regions[0].replica = true;
  EXPECT_THAT(refusal(), HasSubstr("began with one voter"));
  config.regions[1].replica = true;
  EXPECT_TRUE(CheckVoterChange(config, kMaxVoters, true).ok());
  config.later_voters = {6, 0xFF};
  EXPECT_THAT(refusal(), HasSubstr("which is the limit"));
  config.regions.back().removed = true;
  EXPECT_THAT(refusal(), HasSubstr("was removed"));
}

// Hub a passes on the wish that d vote.
class VoterChangerTest : public testing::Test {
 protected:
  VoterChangerTest() {
    GrantToNewcomer(1);
    AppendVersion(ledger_);
    AppendVersion(ledger_);
    for (proto::Report& report : reports_) {
      report.set_nonce(1);
      report.set_ballot(1);
      report.set_voting(true);
      report.set_current(true);
      report.set_whole_at(ledger_.size());
    }
    *reports_[0].add_orders() = VoteOrder(3, true);
  }

  void GrantToNewcomer(std::uint64_t nonce) {
    proto::Manifest manifest = Next(ledger_);
    proto::Grant& grant = *manifest.add_grants();
    grant.set_region(3);
    grant.set_incarnation(ledger_.standing(3).incarnation + 1);
    grant.set_nonce(nonce);
    ledger_.Append(manifest);
  }

  // Returns the share of that time for which cuts were held.
  double Run(Duration duration = 1s, bool cut_is_open = false) {
    Duration held{};
    for (const Instant end = now_ + duration; now_ < end; now_ += 100ms) {
      for (RegionId region = 0; region < reports_.size(); ++region) {
        if (dead_.contains(region)) continue;
        reports_[region].set_revision(revision_);
        reports_[region].set_serial(reports_[region].serial() + 1);
        roster_.Take(region, reports_[region], now_);
      }
      if (changer_.Review(cut_is_open, /*version_s=*/1, revision_, now_)) ++revision_;
      was_due_ = was_due_ || changer_.due();
      if (changer_.holds_cuts()) held += 100ms;
    }
    return ToSeconds(held) / ToSeconds(duration);
  }

  ClusterConfig config_{.regions = {{"a"}, {"b"}, {"c"}, {.name = "d", .replica = false}}};
  std::vector<proto::Report> reports_{4};
  Ledger ledger_;
  Instant now_{1h};
  HubRoster roster_{config_, now_};
  VoterChanger changer_{config_, ledger_, roster_, 1};
  std::uint64_t revision_ = 1;
  std::set<RegionId> dead_;
  bool was_due_ = false;
};

TEST_F(VoterChangerTest, AChangeFollowsTheOpenCutsAndNamesTheNewcomersMachine) {
  reports_[3].set_nonce(3);
  EXPECT_EQ(Run(), 0);
  GrantToNewcomer(3);
  EXPECT_EQ(Run(60s, /*cut_is_open=*/true), 1);
  EXPECT_FALSE(changer_.due());
  Run();
  EXPECT_EQ(changer_.due().value().voters, Voters::Of({0, 1, 2, 3}, 1));
  EXPECT_EQ(changer_.due().value().heads.at(3), 2);
}

TEST_F(VoterChangerTest, ANewcomerThatLacksSomethingHoldsUpNoVersion) {
  reports_[3].clear_whole_at();
  EXPECT_EQ(Run(), 0);
  EXPECT_FALSE(changer_.due());
  EXPECT_THAT(changer_.waits_for(0), HasSubstr("the hub of d must"));
}

TEST_F(VoterChangerTest, VersionsWaitOnlyBrieflyForAMajorityToHoldTheNewest) {
  reports_[1].set_whole_at(1);
  reports_[2].set_whole_at(1);
  EXPECT_EQ(Run(), 1);
  EXPECT_FALSE(changer_.due());
  Run(9s);
  EXPECT_THAT(changer_.waits_for(0), HasSubstr("these don't: b, c"));
  EXPECT_LT(Run(100s), 0.25);
  reports_[1].set_whole_at(ledger_.size());
  Run();
  EXPECT_TRUE(changer_.due());
}

TEST_F(VoterChangerTest, NoChangeCountsOnAHubThatDiedJustBeforeTheWish) {
  Run(1s, /*cut_is_open=*/true);
  dead_ = {2, 3};
  Run(60s);
  EXPECT_FALSE(was_due_);
  dead_ = {2};
  Run();
  EXPECT_TRUE(changer_.due());
}

TEST_F(VoterChangerTest, AWishFromBeforeAnotherChangeIsIgnored) {
  ledger_.Append(Next(ledger_, {0, 1, 2}));
  config_.later_voters = ledger_.seating().voters();
  for (proto::Report& report : reports_) report.set_whole_at(ledger_.size());
  EXPECT_EQ(Run(), 0);
  EXPECT_FALSE(changer_.due());
  reports_[0].mutable_orders(0)->set_seen(ledger_.size());
  Run();
  EXPECT_TRUE(changer_.due());
}

TEST_F(VoterChangerTest, AVoterThatTheFileLacksCountsAsDead) {
  config_.later_voters = Voters::Of({0, 1, 9}, 2);
  HubRoster roster(config_, now_);
  for (const RegionId region : {0U, 1U}) {
    EXPECT_FALSE(roster.MajorityHas(std::mem_fn(&proto::Report::current)));
    reports_[region].set_voting(true);
    roster.Take(region, reports_[region], now_);
  }
  EXPECT_TRUE(roster.MajorityHas(std::mem_fn(&proto::Report::current)));
}

TEST(StaleFiles, AHubThatLacksAVoterLeavesTheLeadToOthers) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  cluster.Propose(0, 1);
  cluster.Run(1);
  cluster.Toggle(3, 0);
  cluster.Run(5);
  ScriptedCluster::Hub& stale = cluster.hub(1);
  stale.disk.trust = DiskTrust::kCurrent;
  stale.agreement = std::make_unique<Agreement>(AgreementConfig{1, 3, {0, 1, 2}, 99}, stale.disk,
                                                stale, stale, cluster.now());
  cluster.Run(5);
  ASSERT_TRUE(cluster[3].leader());
  cluster.Start(0, DiskTrust::kCurrent);
  cluster.Run(20);
  EXPECT_TRUE(cluster[3].leader());
}

}  // namespace
}  // namespace headwater
