#include "work/quarantine.h"

#include <gmock/gmock.h>

#include "base/convert.h"
#include "global/leader/grants.h"
#include "global/leader/manifests.h"
#include "ledger/orders.h"

namespace headwater {
namespace {

using proto::Quarantine;

class Quarantining : public testing::Test {
 protected:
  Quarantining() {
    proto::Manifest first;
    first.mutable_payload();
    *first.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {128}}});
    first.add_grants()->set_incarnation(1);
    Append(first);
  }

  void Append(proto::Manifest manifest) {
    manifest.set_index(ledger_.size() + 1);
    *manifest.mutable_parent() = ToProto(ledger_.head());
    ledger_.Append(manifest);
  }

  [[nodiscard]] proto::Report Wish(const std::string& site, Quarantine::State state) const {
    proto::Report report;
    (*report.add_orders() = QuarantineOrder(MakeQuarantine(0, site, state)))
        .set_seen(ledger_.size());
    return report;
  }

  void Hear(proto::Report report) {
    proto::Manifest manifest;
    AddRefusals(0, report, ledger_, 4, manifest);
    ClusterConfig config;
    config.regions.push_back({.replica = true});
    HubRoster roster(config, Instant());
    report.set_nonce(1);
    roster.Take(0, report, Instant());
    AddQuarantines(roster, ledger_, manifest);
    if (manifest.ByteSizeLong() > 0) Append(manifest);
  }

  [[nodiscard]] Quarantine::State StateOf(const std::string& site) const {
    return ledger_.quarantines().InForce(0, site);
  }

  Ledger ledger_;
};

TEST_F(Quarantining, ALateReportUndoesNoRelease) {
  const proto::Report late = Wish("oslo", Quarantine::ORDERED);
  Hear(late);
  ASSERT_EQ(StateOf("oslo"), Quarantine::ORDERED);
  Hear(Wish("oslo", Quarantine::NONE));
  Hear(late);
  EXPECT_EQ(StateOf("oslo"), Quarantine::NONE);
}

TEST_F(Quarantining, TheLeaderRefusesTheDeltasOfAHubThatHasNotHeardOfItsQuarantine) {
  proto::Report report;
  *report.add_deltas()->mutable_id() = ToProto(DeltaId{0, 1, 1});
  Hear(Wish("oslo", Quarantine::ORDERED));
  Hear(report);
  EXPECT_EQ(ledger_.Lookup({0, 1, 1}), Verdict::kPending);
  Hear(Wish("", Quarantine::ORDERED));
  Hear(report);
  EXPECT_EQ(ledger_.Lookup({0, 1, 1}), Verdict::kRefusedQuarantined);
}

TEST_F(Quarantining, AnOrderOutweighsTrustAndTrustAHubsFinding) {
  Hear(Wish("oslo", Quarantine::ORDERED));
  Hear(Wish("bergen", Quarantine::BROKEN));
  Hear(Wish("molde", Quarantine::TRUSTED));
  Hear(Wish("", Quarantine::TRUSTED));
  EXPECT_EQ(StateOf("oslo"), Quarantine::ORDERED);
  EXPECT_EQ(StateOf("bergen"), Quarantine::TRUSTED);
  Hear(Wish("", Quarantine::ORDERED));
  EXPECT_EQ(StateOf("molde"), Quarantine::ORDERED);
  EXPECT_EQ(ledger_.quarantines().InForce(1, "oslo"), Quarantine::NONE);
}

TEST_F(Quarantining, HubsLeaveAnOperatorRoom) {
  proto::Report many = Wish("0", Quarantine::BROKEN);
  for (std::size_t site = 1; site < kMostQuarantines; ++site)
    many.MergeFrom(Wish(std::to_string(site), Quarantine::BROKEN));
  Hear(many);
  EXPECT_EQ(ledger_.quarantines().List().entries_size(), kMostQuarantines / 2);
  Hear(Wish("oslo", Quarantine::ORDERED));
  EXPECT_EQ(StateOf("oslo"), Quarantine::ORDERED);
}

}  // namespace
}  // namespace headwater
