#include "hub/copies/stripe_copy.h"

#include "base/convert.h"
#include "base/digest.h"
#include "base/try.h"
#include "store/fixture.h"

namespace headwater {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::uint64_t kCheckpointBytes = 1000;

OfferedPayload Step(std::uint64_t version) {
  std::vector<Digest> digests;
  for (const std::uint32_t shard : {0, 1, 2}) digests.push_back(DigestOf(ShardOf(version, shard)));
  return {StepId(version), {DigestOfParts(digests), 60}};
}

OfferedPayload Checkpoint(std::uint64_t version) {
  OfferedPayload checkpoint = Step(version);
  checkpoint.id.kind = PayloadKind::kCheckpoint;
  return checkpoint;
}

// `history` tells two ledgers apart.
std::vector<std::string> Entries(std::uint64_t count, std::uint64_t history = 1) {
  std::vector<std::string> entries;
  for (Digest parent; entries.size() < count;) {
    proto::Manifest manifest;
    manifest.set_index(entries.size() + 1);
    *manifest.mutable_parent() = ToProto(parent);
    proto::Grant& grant = *manifest.add_grants();
    grant.set_incarnation(manifest.index());
    grant.set_nonce(history);
    parent = DigestOf(AsBytes(manifest.SerializeAsString()));
    entries.push_back(manifest.SerializeAsString());
  }
  return entries;
}

class StripeCopyTest : public StoreTest {
 protected:
  std::unique_ptr<StripeCopy> Open() {
    return *StripeCopy::Open(disk_, kData / "copy-0", kOwner, [this] { return free_; });
  }

  // All that the plan names, but for one version.
  Status Follow(CopyList list, std::uint64_t withheld = 0) {
    list.checkpoint_bytes = kCheckpointBytes;
    for (int pass = 0; pass < 3; ++pass) {
      for (const auto& [id, shards] : copy_->Plan(list)) {
        for (const std::uint32_t shard : shards) {
          if (id.version != withheld) HW_TRY(copy_->Put(id, shard, ShardOf(id.version, shard)));
        }
      }
    }
    return {};
  }

  JournalContents TakeOver() {
    store_.reset();
    EXPECT_TRUE(copy_->MoveInto(kData).ok());
    return Reboot();
  }

  std::vector<std::uint64_t> VersionsAfterATakeover() {
    TakeOver();
    return CheckPayloads(store_->payloads());
  }

  void BeAFormerHead(const std::vector<std::string>& entries) {
    Restart();
    store_->journal().SaveAcceptor("vote", true);
    store_->journal().AppendManifests(entries);
    ASSERT_TRUE(PutAndSeal(store_->payloads(), 1).ok());
    store_.reset();
  }

  std::uint64_t free_ = UINT64_MAX;
  std::unique_ptr<StripeCopy> copy_ = Open();
};

TEST_F(StripeCopyTest, ANewHeadHasTheLedgerAndThePayloadsDurablyButCountsAsAnEmptyDisk) {
  ASSERT_TRUE(Follow({{Checkpoint(4), Step(5)}, {Checkpoint(2)}}).ok());
  ASSERT_TRUE(copy_->ledger()->Append(Entries(9)).ok());
  const JournalContents contents = TakeOver();
  EXPECT_EQ(contents.trust, DiskTrust::kNone);
  EXPECT_EQ(contents.manifests, Entries(9));
  EXPECT_THAT(contents.damage, IsEmpty());
  EXPECT_THAT(CheckPayloads(store_->payloads()), ElementsAre(2, 4, 5));
}

TEST_F(StripeCopyTest, AFormerHeadKeepsItsVoteAndItsPayloadsThroughACrashAtAnyPoint) {
  for (int calls = 0, crashed = 1; crashed != 0; ++calls) {
    store_.reset();
    copy_.reset();
    disk_.Restore(kData, {});
    BeAFormerHead(Entries(3));
    copy_ = Open();
    ASSERT_TRUE(Follow({{Checkpoint(4)}}).ok());
    ASSERT_TRUE(copy_->ledger()->Append(Entries(9)).ok());
    crashed = CrashesAfter(calls, [&] { EXPECT_TRUE(copy_->MoveInto(kData).ok()); }) ? 1 : 0;
    const JournalContents contents = Reboot();
    EXPECT_EQ(contents.trust, DiskTrust::kMaybeOld);
    EXPECT_EQ(contents.acceptor, "vote");
    EXPECT_THAT(contents.damage, IsEmpty());
    EXPECT_THAT(contents.manifests, testing::AnyOf(Entries(crashed != 0 ? 3 : 9), Entries(9)));
    EXPECT_THAT(CheckPayloads(store_->payloads()), testing::Contains(1));
  }
}

TEST_F(StripeCopyTest, ANewHeadOfAnOldRunStartsFromASnapshotAndHasEveryChapter) {
  ASSERT_TRUE(copy_->ledger()->Append(Entries(2 * kChapterEntries + 5)).ok());
  copy_ = Open();
  const JournalContents contents = TakeOver();
  EXPECT_EQ(contents.snapshot.index, 2 * kChapterEntries);
  EXPECT_EQ(contents.manifests.size(), 5);
  EXPECT_THAT(contents.chapters, ElementsAre(0, 1));
  EXPECT_THAT(contents.damage, IsEmpty());
}

TEST_F(StripeCopyTest, AScrubFindsDamageInAPayloadOrInTheLedger) {
  const CopyList list{{Checkpoint(4), Step(5)}};
  ASSERT_TRUE(Follow(list).ok());
  ASSERT_TRUE(copy_->ledger()->Append(Entries(9)).ok());
  const auto scrub = [&] {
    for (int call = 0; call < 6; ++call) copy_->Scrub();
  };
  scrub();
  EXPECT_THAT(copy_->Plan(list), IsEmpty());
  EXPECT_TRUE(copy_->ledger()->Scrub().ok());

  const Path folder = kData / "copy-0";
  const auto names = disk_.List(folder / kPayloadFolder);
  for (const std::string& name : *names) {
    if (name.starts_with(StepId(5).name.Hex()))
      Flip(folder / kPayloadFolder / name, TextOf(ShardOf(5, 1)));
  }
  scrub();
  EXPECT_EQ(copy_->Plan(list).size(), 1);
  ASSERT_TRUE(Follow(list).ok());
  Flip(folder / kLedgerFile, Entries(9)[4]);
  EXPECT_FALSE(copy_->ledger()->Scrub().ok());
  EXPECT_THAT(VersionsAfterATakeover(), ElementsAre(4, 5));
}

TEST_F(StripeCopyTest, ALedgerOfAnotherHistoryStays) {
  BeAFormerHead(Entries(3, 2));
  ASSERT_TRUE(copy_->ledger()->Append(Entries(9)).ok());
  EXPECT_FALSE(copy_->ledger()->MayBeginWith(Entries(1, 2).front()));
  EXPECT_EQ(TakeOver().manifests, Entries(3, 2));
}

TEST_F(StripeCopyTest, ItRefusesEntriesThatDoNotFollowAndAPayloadWithAnotherDigest) {
  ASSERT_TRUE(copy_->ledger()->Append(Entries(1)).ok());
  EXPECT_FALSE(copy_->ledger()->Append(std::vector{Entries(2, 2).back()}).ok());
  EXPECT_FALSE(Follow({{{Step(5).id, Step(6).sealed}}}).ok());
}

TEST_F(StripeCopyTest, TheLastChainStaysUntilTheNextCheckpointIsWhole) {
  ASSERT_TRUE(Follow({{Checkpoint(2), Step(3)}}).ok());
  ASSERT_TRUE(Follow({{Checkpoint(4), Step(5)}}).ok());
  ASSERT_TRUE(Follow({{Checkpoint(6), Step(7)}}, /*withheld=*/6).ok());
  EXPECT_THAT(VersionsAfterATakeover(), ElementsAre(4, 5, 7));
}

TEST_F(StripeCopyTest, AfterARestartItTakesOnlyWhatIsNew) {
  ASSERT_TRUE(Follow({{Checkpoint(2), Step(3)}}).ok());
  ASSERT_TRUE(copy_->ledger()->Append(Entries(9)).ok());
  copy_ = Open();
  EXPECT_EQ(copy_->ledger()->size(), 9);
  const std::vector<Gap> gaps = copy_->Plan({{Checkpoint(2), Step(3), Step(4)}});
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].id.version, 4);
}

TEST_F(StripeCopyTest, AsTheDiskFillsTheKeptVersionsGoFirstAndThenAll) {
  ASSERT_TRUE(Follow({{Checkpoint(4), Step(5)}, {Checkpoint(2)}}).ok());
  free_ = StripeCopy::kFreeBesideChain * kCheckpointBytes;
  EXPECT_TRUE(copy_->LeaveRoom().ok());
  --free_;
  EXPECT_FALSE(copy_->LeaveRoom().ok());
  EXPECT_THAT(VersionsAfterATakeover(), ElementsAre(4, 5));
}

}  // namespace
}  // namespace headwater
