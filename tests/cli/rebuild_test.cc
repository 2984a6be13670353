// Rebuilding from disks whose contents are known.
#include "offline/rebuild.h"

#include "base/convert.h"
#include "global/stripe/global_model.h"
#include "ledger/ledger.h"
#include "main/known_bug.h"
#include "proto/agreement.pb.h"
#include "store/fixture.h"

namespace headwater {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

// Version V's weights are all V, since each step is all ones, at rate 1 with no momentum.
class RebuildTest : public StoreTest {
 protected:
  RebuildTest() { Restart(); }

  static Digest StepName(std::uint64_t version) { return {1, version}; }

  Digest Save(const PayloadId& id, ByteView shard) {
    EXPECT_TRUE(store_->payloads().Put(id, 0, shard).ok());
    return store_->payloads().Seal(id.name)->digest;
  }

  void SaveCheckpoint(std::uint64_t version, float weight) {
    std::vector<float> values(2 * kBlockValues, 1);
    std::fill_n(values.begin(), kBlockValues, weight);
    Save({{2, version}, PayloadKind::kCheckpoint, version, 1}, std::as_bytes(std::span(values)));
  }

  // Stores the next version's payload, and returns its manifest.
  proto::Manifest Prepare() {
    const std::uint64_t version = ledger_.size();
    proto::Manifest manifest;
    manifest.set_index(version + 1);
    manifest.set_version(version);
    *manifest.mutable_parent() = ToProto(ledger_.head());
    manifest.mutable_rule()->set_rate(1);
    if (version == 0) *manifest.mutable_model() = ToProto({{.name = "w", .shape = {kBlockValues}}});
    std::vector<float> values(kBlockValues, version == 0 ? 0 : 1);
    const Bytes shard =
        version == 0 ? CopyBytes(std::as_bytes(std::span(values))) : Encode(kLossless, values);
    *manifest.mutable_payload()->mutable_name() = ToProto(StepName(version));
    *manifest.mutable_payload()->mutable_digest() =
        ToProto(Save({StepName(version), PayloadKind::kStep, version, 1}, shard));
    return manifest;
  }

  void ChooseUpTo(std::uint64_t version) {
    while (ledger_.size() <= version) {
      const proto::Manifest manifest = Prepare();
      ledger_.Append(manifest);
      store_->journal().AppendManifests(std::vector{manifest.SerializeAsString()});
    }
  }

  std::vector<std::uint64_t> Versions() {
    const auto stopped = Store::Inspect(kData, disk_);
    rebuilt_ = Rebuild({&*stopped}, /*with_model=*/true);
    std::vector<std::uint64_t> numbers;
    for (const Version& version : rebuilt_.versions) numbers.push_back(version.number);
    return numbers;
  }
  [[nodiscard]] std::vector<float> Weights() const {
    return rebuilt_.model.value_or(Model()).values.at(0);
  }

  Ledger ledger_;
  Rebuilt rebuilt_;
};

TEST_F(RebuildTest, AStepCountsOnlyWithAVoteAndIsNotExportedUntilChosen) {
  ChooseUpTo(2);
  proto::AcceptorRecord record;
  record.mutable_accepted()->set_manifest(Prepare().SerializeAsString());
  EXPECT_THAT(Versions(), ElementsAre(0, 1, 2));
  store_->journal().SaveAcceptor(record.SerializeAsString(), true);
  EXPECT_THAT(Versions(), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(rebuilt_.chosen_version, 2);
  EXPECT_THAT(Weights(), Each(2));
  EXPECT_THAT(rebuilt_.problems, testing::IsEmpty());
}

TEST_F(RebuildTest, AMissingStepEndsTheRebuildUnlessACheckpointIsPastIt) {
  ChooseUpTo(5);
  store_->payloads().Remove(StepName(2));
  EXPECT_THAT(Versions(), ElementsAre(0, 1));
  SaveCheckpoint(3, 3);
  SaveCheckpoint(4, 4);
  EXPECT_THAT(Versions(), ElementsAre(3, 4, 5));
  EXPECT_THAT(Weights(), Each(5));
  EXPECT_THAT(rebuilt_.problems, testing::IsEmpty());
}

// A head with a new disk serves before it has fetched its chapters, and may be stopped meanwhile.
TEST_F(RebuildTest, ADiskThatLacksAChapterStillGivesItsNewestVersion) {
  constexpr std::uint64_t kNewest = kChapterEntries + 2;
  ChooseUpTo(kNewest);
  ASSERT_TRUE(ledger_.File(store_->journal()).ok());
  SaveCheckpoint(kNewest - 1, kNewest - 1);
  ASSERT_TRUE(disk_.Remove(Path(kData) / kChapterFolder / "000000.hw").ok());
  ASSERT_THAT(Versions(), ElementsAre(kNewest - 1, kNewest));
  EXPECT_THAT(Weights(), Each(kNewest));
  EXPECT_EQ(rebuilt_.lacked_chapters, 1);
  EXPECT_THAT(rebuilt_.problems, testing::IsEmpty());

  // It has had every chapter by the time that it recovers.
  store_->journal().SaveAcceptor("", /*recovered=*/true);
  EXPECT_THAT(Versions(), ElementsAre(kNewest - 1, kNewest));
  EXPECT_THAT(rebuilt_.problems, ElementsAre(HasSubstr("has lost 1024 of its 1027 entries")));
}

TEST_F(RebuildTest, ChaptersThatASnapshotPassedOverAreNoDamage) {
  constexpr std::uint64_t kNewest = 2 * kChapterEntries - 1;
  ChooseUpTo(2);
  store_->journal().SaveAcceptor("", /*recovered=*/true);
  while (ledger_.size() <= kNewest) ledger_.Append(Prepare());
  ASSERT_TRUE(store_->journal().SaveSnapshot(ledger_.snapshot()).ok());
  SaveCheckpoint(kNewest, kNewest);
  ASSERT_THAT(Versions(), ElementsAre(kNewest));
  EXPECT_THAT(rebuilt_.problems, testing::IsEmpty());
  EXPECT_EQ(rebuilt_.lacked_chapters, 2);
}

TEST_F(RebuildTest, KnownBugAStartWithoutASnapshotDoesNotHoldAllEntriesInMemory) {
  ChooseUpTo(2 * kChapterEntries + 2);
  const Result<JournalScan> scan = ScanJournal(disk_, kData, ScanFrom::kSnapshot);
  ASSERT_TRUE(scan.ok());
  KnownBug([&] { EXPECT_LT(scan->ledger.manifests.size(), 2 * kChapterEntries); });
}

TEST_F(RebuildTest, KnownBugFiledChaptersAreNotAllHeldInMemory) {
  ChooseUpTo(2 * kChapterEntries + 2);
  ASSERT_TRUE(ledger_.File(store_->journal()).ok());
  const JournalContents read = Store::Inspect(kData, disk_)->contents;
  KnownBug([&] { EXPECT_LT(read.manifests.size() + read.salvaged.size(), 2 * kChapterEntries); });
}

TEST_F(RebuildTest, AWrongCheckpointIsFoundThoughItsChecksumsHold) {
  ChooseUpTo(3);
  SaveCheckpoint(2, 7);
  EXPECT_THAT(Versions(), ElementsAre(0, 1));
  EXPECT_THAT(rebuilt_.problems, ElementsAre(HasSubstr("checkpoint of version 2 differs")));
}

TEST_F(RebuildTest, AWrongStepAndABrokenChainAreFound) {
  ChooseUpTo(2);
  store_->payloads().Remove(StepName(2));
  Save({StepName(2), PayloadKind::kStep, 2, 1}, AsBytes("other"));
  store_->journal().AppendManifests(std::vector{ledger_.at(1).SerializeAsString()});
  EXPECT_THAT(Versions(), ElementsAre(0, 1));
  EXPECT_THAT(rebuilt_.problems,
              ElementsAre(HasSubstr("breaks at entry 4"), HasSubstr("step of version 2 is not")));
}

}  // namespace
}  // namespace headwater
