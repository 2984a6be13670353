#include "ledger/ledger.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "base/convert.h"
#include "global/leader/rests.h"
#include "numeric/codec.h"
#include "numeric/feedback.h"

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

TEST_F(LedgerTest, ARestCountsOnceAndNoMoreThanAnyDeltaWhoseNoiseItMayHold) {
  const auto share_after = [this](float share, float size = 1, bool closing = false) {
    proto::Manifest manifest = Next();
    manifest.mutable_payload();
    manifest.set_version(ledger_.tip().versions);
    manifest.mutable_rule()->set_closing(closing);
    if (!closing) Judge(manifest, {2, 1, ledger_.standing(2).judged + 1}, share > 0);
    for (proto::Judgement& judgement : *manifest.mutable_judgements()) {
      judgement.set_share(share);
      judgement.set_size(size);
    }
    ledger_.Append(manifest);
    return ShareOfRest(ledger_, 2);
  };
  EXPECT_EQ(share_after(0.01F), 0.01F);
  for (std::uint64_t run = 1; run < kRunsInRest; ++run) EXPECT_EQ(share_after(0.5F), 0.01F);
  EXPECT_EQ(share_after(0.5F), 0.5F);
  EXPECT_EQ(share_after(0.1F, /*size=*/0), 0.5F);
  EXPECT_EQ(share_after(0, 0, /*closing=*/true), 0);
  EXPECT_EQ(share_after(0.5F), 0.5F);
  EXPECT_EQ(share_after(0, 0), 0) << "It was refused.";
}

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
  EXPECT_EQ(ledger_.ProgressAt(1)->tokens, 100);
  EXPECT_EQ(ledger_.ProgressAt(1)->steps, 8);
  EXPECT_EQ(ledger_.layout()->values(), 256);
}

TEST_F(LedgerTest, RestoringTheEndOfAnOutageEndsNoOther) {
  proto::Manifest end = VersionOne();
  end.mutable_rule()->set_outage(50);
  proto::Kept& kept = *end.add_kept();
  kept.set_version(1);
  kept.mutable_payload();
  ledger_.Append(end);
  proto::Manifest restore = Next();
  restore.mutable_payload();
  restore.set_version(2);
  *restore.mutable_rule() = end.rule();
  restore.mutable_restore()->set_from(1);
  ledger_.Append(restore);
  EXPECT_EQ(ledger_.last_outage().version, 1);
  EXPECT_TRUE(ledger_.last_outage().regions.contains(2));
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

// Three regions, with entries that make no version, restarts and a region that is long away.
class LongLedgerTest : public LedgerTest {
 protected:
  LongLedgerTest() {
    std::mt19937 random(7);
    while (ledger_.size() < 6000) {
      proto::Manifest manifest = Next();
      const bool makes_version = random() % 20 != 0;
      if (makes_version) {
        manifest.mutable_payload();
        manifest.set_version(ledger_.tip().versions);
        manifest.set_steps(static_cast<float>(random() % 100) / 7);
      }
      for (RegionId region = 0; region < 3; ++region) {
        const RegionStanding standing = ledger_.standing(region);
        if (standing.incarnation == 0 || random() % 2000 == 0) {
          Grant(manifest, region, standing.incarnation + 1);
        } else if (random() % (region == 0 ? 400 : 2) == 0) {
          Judge(manifest, {region, standing.incarnation, standing.judged + 1},
                makes_version && random() % 9 != 0);
        }
      }
      ledger_.Append(manifest);
    }
    for (std::uint64_t index = 1; index <= ledger_.size(); ++index) {
      stored_.push_back(ledger_.at(index).SerializeAsString());
    }
  }

  ManifestSource Source() {
    return [this](std::uint64_t first, std::uint64_t count) {
      if (damaged_) return std::vector<std::string>(count);
      const auto wanted = std::span(stored_).subspan(first - 1, count);
      return std::vector(wanted.begin(), wanted.end());
    };
  }

  std::vector<std::string> stored_;
  bool damaged_ = false;
};

TEST_F(LongLedgerTest, AnswersFromItsSourceAsFromMemory) {
  Ledger paged;
  ASSERT_TRUE(paged.Load(std::span(stored_).first(4500), Source()).ok());
  while (paged.size() < ledger_.size()) paged.Append(ledger_.at(paged.size() + 1));
  EXPECT_EQ(paged.head(), ledger_.head());
  for (std::uint64_t index = 1; index <= paged.size(); ++index) {
    const proto::Manifest manifest = paged.at(index);
    ASSERT_EQ(manifest.SerializeAsString(), stored_[index - 1]);
    for (const proto::Judgement& judgement : manifest.judgements()) {
      ASSERT_EQ(*paged.IndexOf(FromProto(judgement.delta())), index);
    }
    if (!manifest.has_payload()) continue;
    ASSERT_EQ(paged.IndexOf(manifest.version()), index);
    ASSERT_EQ(paged.ProgressAt(manifest.version())->steps,
              ledger_.ProgressAt(manifest.version())->steps);
    ASSERT_EQ(paged.ProgressAt(manifest.version())->tokens,
              ledger_.ProgressAt(manifest.version())->tokens);
  }
  EXPECT_EQ(*paged.IndexOf(DeltaId{1, 1, 1'000'000}), 0U);
}

TEST_F(LongLedgerTest, KeepsOnlyRecentManifestsAndReportsDamageToOlderOnes) {
  Ledger paged;
  ASSERT_TRUE(paged.Load(stored_, Source()).ok());
  damaged_ = true;
  EXPECT_TRUE(paged.Read(paged.size() - Ledger::kRecentEntries + 1).ok());
  EXPECT_FALSE(paged.Read(paged.size() - Ledger::kRecentEntries).ok());
}

TEST_F(LongLedgerTest, DamageFailsTheProgressOfAnOldVersionButNeverThatOfTheNewest) {
  Ledger paged;
  ASSERT_TRUE(paged.Load(stored_, Source()).ok());
  const VersionNumber newest = paged.version().value();
  for (std::uint64_t count = 0; count <= Ledger::kRecentEntries; ++count) {
    proto::Manifest idle;
    idle.set_index(paged.size() + 1);
    *idle.mutable_parent() = ToProto(paged.head());
    paged.Append(idle);
  }
  damaged_ = true;
  EXPECT_EQ(paged.ProgressAt(newest - 1).error().code, ErrorCode::kCorrupt);
  EXPECT_FALSE(paged.TakeUnreadable().empty());
  EXPECT_EQ(paged.ProgressAt(newest)->tokens, ledger_.progress().tokens);
  EXPECT_EQ(paged.Read(paged.IndexOf(newest))->version(), newest);
}

TEST_F(LongLedgerTest, LoadStopsBeforeABadManifest) {
  for (const std::string& bad : {stored_[0], std::string("\xff")}) {
    stored_[5000] = bad;
    Ledger loaded;
    EXPECT_FALSE(loaded.Load(stored_).ok());
    EXPECT_EQ(loaded.size(), 5000U);
    EXPECT_TRUE(loaded.Admits(ledger_.at(5001)).ok());
  }
}

}  // namespace
}  // namespace headwater
