#include "global/ledger.h"

#include <gtest/gtest.h>

#include <cmath>

#include "base/convert.h"

namespace headwater {
namespace {

void Judge(proto::Manifest& manifest, const DeltaId& delta, bool applied) {
  proto::Judgement& judgement = *manifest.add_judgements();
  *judgement.mutable_delta() = ToProto(delta);
  judgement.set_applied(applied);
  judgement.set_tokens(100);
}

void Grant(proto::Manifest& manifest, RegionId region, std::uint64_t incarnation) {
  proto::Grant& grant = *manifest.add_grants();
  grant.set_region(region);
  grant.set_incarnation(incarnation);
}

// Begins with a grant to region 2, and then version 0.
class LedgerTest : public testing::Test {
 protected:
  LedgerTest() {
    proto::Manifest grant = Next();
    Grant(grant, 2, 1);
    ledger_.Append(grant);
    proto::Manifest first = Next();
    first.mutable_payload();
    *first.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {256}}});
    ledger_.Append(first);
  }

  proto::Manifest Next() {
    proto::Manifest manifest;
    manifest.set_index(ledger_.size() + 1);
    *manifest.mutable_parent() = ToProto(ledger_.head());
    return manifest;
  }

  proto::Manifest VersionOne() {
    proto::Manifest manifest = Next();
    manifest.mutable_payload();
    manifest.set_version(1);
    manifest.set_steps(8);
    Judge(manifest, {2, 1, 1}, true);
    return manifest;
  }

  Ledger ledger_;
};

TEST_F(LedgerTest, AnswersForEveryDeltaEvenOneThatNeverArrived) {
  proto::Manifest manifest = VersionOne();
  Judge(manifest, {2, 1, 2}, false);
  EXPECT_EQ(ledger_.Lookup({2, 1, 3}), Verdict::kPending);
  Grant(manifest, 2, 2);
  ledger_.Append(manifest);

  EXPECT_EQ(ledger_.Lookup({2, 1, 1}), Verdict::kApplied);
  EXPECT_EQ(ledger_.Lookup({2, 1, 2}), Verdict::kRefusedStale);
  EXPECT_EQ(ledger_.Lookup({2, 1, 3}), Verdict::kRefusedClosed);
  EXPECT_EQ(ledger_.Lookup({2, 2, 1}), Verdict::kPending);
  EXPECT_EQ(ledger_.standing(2).judged, 0);
  EXPECT_EQ(ledger_.IndexOf(1), 3);
  EXPECT_EQ(ledger_.ProgressAt(1).tokens, 100);
  EXPECT_EQ(ledger_.ProgressAt(1).steps, 8);
  EXPECT_EQ(ledger_.layout()->values(), 256);
}

TEST_F(LedgerTest, AdmitsOnlyWhatFollowsOn) {
  ASSERT_TRUE(ledger_.Admits(VersionOne()).ok());
  const auto admits = [&](const auto& change) {
    proto::Manifest manifest = VersionOne();
    change(manifest);
    return ledger_.Admits(manifest).ok();
  };
  EXPECT_FALSE(admits([](auto& manifest) { manifest.set_index(4); }));
  EXPECT_FALSE(admits([](auto& manifest) { manifest.clear_parent(); }));
  EXPECT_FALSE(admits([](auto& manifest) { manifest.set_version(2); }));
  EXPECT_FALSE(admits([](auto& manifest) { manifest.mutable_model(); }));
  EXPECT_FALSE(admits([](auto& manifest) { manifest.clear_payload(); }));
  EXPECT_FALSE(admits([](auto& manifest) { manifest.set_steps(NAN); }));
  EXPECT_FALSE(admits([](auto& manifest) { Judge(manifest, {2, 1, 1}, true); }));
  EXPECT_FALSE(admits([](auto& manifest) { Judge(manifest, {2, 1, 3}, true); }));
  EXPECT_FALSE(admits([](auto& manifest) { Judge(manifest, {3, 0, 1}, true); }));
  EXPECT_FALSE(admits([](auto& manifest) { Grant(manifest, 2, 3); }));
}

}  // namespace
}  // namespace headwater
