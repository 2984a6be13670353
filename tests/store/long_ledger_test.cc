// A long run's ledger on a disk: its snapshot and its chapters.
#include <random>

#include "base/convert.h"
#include "base/pack.h"
#include "ledger/ledger.h"
#include "store/fixture.h"

namespace headwater {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RegionId kRegions = 3;
const Path kFirstChapter = kData / kChapterFolder / "000000.hw";

// A run with restarts, refusals, cutbacks, losses, kept versions and restores.
class RandomRun {
 public:
  proto::Manifest Next(const Ledger& ledger) {
    proto::Manifest manifest;
    manifest.set_index(ledger.size() + 1);
    *manifest.mutable_parent() = ToProto(ledger.head());
    const LedgerTip& tip = ledger.tip();
    if (tip.versions == 0 || !OneIn(20)) AddVersion(tip, manifest);
    for (RegionId region = 0; region < kRegions && !manifest.has_restore(); ++region) {
      const RegionStanding standing = ledger.standing(region);
      if (standing.incarnation == 0 || OneIn(900)) {
        proto::Grant& grant = *manifest.add_grants();
        grant.set_region(region);
        grant.set_incarnation(standing.incarnation + 1);
        grant.set_nonce(1 + random_() % 2);
        tallies_[region] = {};
      } else if (!OneIn(3)) {
        AddWork({region, standing.incarnation, standing.judged + 1}, manifest);
      }
    }
    return manifest;
  }

 private:
  bool OneIn(unsigned count) { return random_() % count == 0; }

  void AddVersion(const LedgerTip& tip, proto::Manifest& manifest) {
    manifest.mutable_payload();
    manifest.set_version(tip.versions);
    manifest.set_steps(static_cast<float>(random_() % 100) / 7);
    if (tip.versions == 0)
      *manifest.mutable_model() = ToProto(std::vector<TensorSpec>{{"w", {8}, DType::kBFloat16}});
    if (tip.versions < 2) return;
    if (!OneIn(4)) *manifest.add_attested() = ToProto(Version{tip.versions - 1, {1, random_()}});
    if (OneIn(700)) manifest.mutable_rule()->set_outage(9);
    if (!tip.kept->empty() && OneIn(800)) {
      manifest.mutable_restore()->set_from(tip.kept->begin()->first);
    } else if (tip.versions % 100 == 0) {
      manifest.add_kept()->set_version(tip.versions);
      manifest.mutable_kept(0)->mutable_payload();
      if (tip.kept->size() > 3) manifest.add_released(std::next(tip.kept->begin())->first);
    }
  }

  void AddWork(const DeltaId& delta, proto::Manifest& manifest) {
    proto::Judgement& judgement = *manifest.add_judgements();
    *judgement.mutable_delta() = ToProto(delta);
    judgement.set_applied(manifest.has_payload() && !OneIn(50));
    judgement.set_base(manifest.version());
    judgement.set_tokens(64);
    if (delta.region == 0) judgement.mutable_cutback()->set_discount(0.5F);
    tallies_[delta.region].Add({"site", delta.incarnation, 1}, delta.sequence, 64, 2);
    *judgement.mutable_tally() = tallies_[delta.region].Close();
    judgement.mutable_tally()->set_loss(manifest.index() % 1000 > 950 ? 9 : 2);
  }

  std::mt19937 random_{7};
  std::map<RegionId, TallyWriter> tallies_;
};

std::string Text(const Progress& progress) { return ToProto(progress).SerializeAsString(); }

void ExpectSameWork(const Ledger& ledger, const Ledger& whole, const proto::Manifest& manifest) {
  for (const proto::Judgement& judgement : manifest.judgements()) {
    const DeltaId delta = FromProto(judgement.delta());
    ASSERT_EQ(ledger.Lookup(delta), VerdictOf(judgement));
    ASSERT_TRUE(manifest.index() % 97 != 0 || *ledger.IndexOf(delta) == manifest.index());
  }
  for (const proto::Version& version : manifest.attested())
    ASSERT_EQ(ledger.Attested(version.number()), FromProto(version.digest()));
  if (!manifest.has_payload() || manifest.index() % 97 != 0) return;
  ASSERT_EQ(Text(*ledger.ProgressAt(manifest.version())),
            Text(*whole.ProgressAt(manifest.version())));
}

class LongLedgerTest : public StoreTest {
 protected:
  LongLedgerTest() {
    EXPECT_TRUE(Store::Format(kData, kOwner, disk_).ok());
    Start();
    store_->journal().SaveAcceptor("vote", true);
  }

  JournalContents Start() { return Resume(Reboot()); }
  JournalContents Resume(JournalContents contents) {
    ledger_ = {};
    EXPECT_TRUE(ledger_.Resume(contents).ok());
    return contents;
  }

  void Choose(std::uint64_t size) {
    while (whole_.size() < size) whole_.Append(run_.Next(whole_));
  }

  void Learn(std::uint64_t size) {
    Choose(size);
    std::vector<std::string> entries;
    while (ledger_.size() + entries.size() < size)
      entries.push_back(*whole_.ReadBytes(ledger_.size() + entries.size() + 1));
    store_->journal().AppendManifests(entries);
    while (ledger_.size() < size) ledger_.Append(whole_.at(ledger_.size() + 1));
  }

  void Grow(std::uint64_t size) {
    Learn(size);
    ASSERT_TRUE(ledger_.File(store_->journal()).ok());
  }

  std::uint64_t BytesReadByStart() {
    std::uint64_t read = 0;
    const auto before =
        std::exchange(disk_.read_fails, [&](const Path&, std::uint64_t, std::uint64_t bytes) {
          read += bytes;
          return false;
        });
    Start();
    disk_.read_fails = before;
    return read;
  }

  std::vector<std::uint64_t> ScrubAll() {
    std::vector<std::uint64_t> damaged;
    for (std::uint64_t chapter = 0; chapter <= ledger_.size() / kChapterEntries; ++chapter)
      std::ranges::copy(store_->journal().Scrub().entries, std::back_inserter(damaged));
    return damaged;
  }

  void ExpectAsAFullReplay() {
    ASSERT_EQ(ledger_.head(), whole_.head());
    EXPECT_TRUE(ledger_.snapshot().bytes == whole_.snapshot().bytes);
    EXPECT_EQ(ledger_.health().DebugString(), whole_.health().DebugString());
    EXPECT_EQ(ledger_.restores(), whole_.restores());
    std::uint64_t tokens = 0;
    for (RegionId region = 0; region < kRegions; ++region)
      tokens += ledger_.books(region).AccountOf("site").applied_tokens;
    EXPECT_EQ(tokens, whole_.progress().tokens);
    for (std::uint64_t index = 1; index <= whole_.size() && !HasFailure(); ++index) {
      ASSERT_EQ(*ledger_.ReadBytes(index), *whole_.ReadBytes(index));
      ExpectSameWork(ledger_, whole_, whole_.at(index));
    }
  }

  RandomRun run_;
  Ledger whole_;  // It keeps every entry in memory.
  Ledger ledger_;
};

TEST_F(LongLedgerTest, ASnapshotAndItsTailEqualAFullReplay) {
  for (const std::uint64_t size : {1023, 1024, 1025, 2500, 4096, 5200}) {
    Grow(size);
    EXPECT_EQ(Start().manifests.size(), size % kChapterEntries);
    ExpectAsAFullReplay();
  }
  EXPECT_GT(whole_.restores().size(), 1);
}

TEST_F(LongLedgerTest, AStartReadsLittleMoreAtTenTimesTheAge) {
  Grow(2 * kChapterEntries + 500);
  const std::uint64_t young = BytesReadByStart();
  Grow(24 * kChapterEntries + 500);
  EXPECT_LT(BytesReadByStart(), 1.5 * static_cast<double>(young));
  EXPECT_LT(young, 2 * disk_.bytes(kFirstChapter).size());
}

TEST_F(LongLedgerTest, ADamagedSnapshotCostsOnlyTime) {
  Grow(2500);
  Flip(kData / kLedgerFile, ledger_.snapshot().bytes);
  EXPECT_THAT(Resume(Restart()).damage, ElementsAre("the snapshot in ledger.hw is damaged"));
  ExpectAsAFullReplay();
  Grow(2501);
  Flip(kData / kLedgerFile, ledger_.snapshot().bytes);
  EXPECT_NE(store_->journal().Scrub().repaired, "");
  EXPECT_EQ(Start().snapshot.index, 2048);
  ExpectAsAFullReplay();
}

TEST_F(LongLedgerTest, SoDoesAnOldOneOrNone) {
  Learn(1500);
  EXPECT_EQ(Start().snapshot.index, 0);
  Grow(1500);
  Learn(4500);
  EXPECT_EQ(Start().snapshot.index, 1024);
  Grow(4500);
  EXPECT_EQ(Start().snapshot.index, 4096);
  ExpectAsAFullReplay();
}

TEST_F(LongLedgerTest, TheLossOfItsFileCostsOnlyTheTail) {
  Grow(2500);
  ASSERT_TRUE(disk_.Remove(kData / kLedgerFile).ok() && disk_.SyncFolder(kData).ok());
  EXPECT_EQ(Start().fsynced_entries, 2500);
  EXPECT_EQ(ledger_.size(), 2048);
  Grow(2500);
  EXPECT_THAT(Start().damage, IsEmpty());
  ExpectAsAFullReplay();
}

TEST_F(LongLedgerTest, NoCrashOrFailureWhileItFilesLosesAnEntry) {
  for (int calls = 0, crashed = 1; crashed != 0 && !HasFailure(); ++calls) {
    Learn(ledger_.size() + kChapterEntries);
    disk_.fails = [left = calls](std::string_view) mutable { return left-- == 0; };
    std::ignore = ledger_.File(store_->journal());
    Learn(ledger_.size() + 1);
    crashed = CrashesAfter(calls, [&] { std::ignore = ledger_.File(store_->journal()); }) ? 1 : 0;
    EXPECT_THAT(Start().damage, IsEmpty());
    Grow(whole_.size());
  }
  ExpectAsAFullReplay();
}

TEST_F(LongLedgerTest, NoCrashLeavesASnapshotWithoutItsChapters) {
  for (int calls = 0, crashed = 1; crashed != 0; ++calls) {
    Learn(ledger_.size() + kChapterEntries);
    crashed = CrashesAfter(calls, [&] { std::ignore = ledger_.File(store_->journal()); }) ? 1 : 0;
    Start();
    ASSERT_THAT(ledger_.lacked_chapters(), IsEmpty());
    Grow(whole_.size());
  }
}

TEST_F(LongLedgerTest, TheScrubFindsDamageInAChapterAndACopyMendsIt) {
  Grow(2500);
  const Bytes sound = disk_.bytes(kFirstChapter);
  Flip(kFirstChapter, *whole_.ReadBytes(7));
  Resume(Restart());
  EXPECT_EQ(ledger_.Read(7).error().code, ErrorCode::kCorrupt);
  EXPECT_THAT(ScrubAll(), ElementsAre(7));
  store_->journal().Mend({{7, *whole_.ReadBytes(7)}});
  EXPECT_TRUE(disk_.bytes(kFirstChapter) == sound);
}

TEST_F(LongLedgerTest, AHubThatSkipsToASnapshotKnowsWhatItLacksUntilItHasAll) {
  Grow(1500);
  Choose(4200);
  EXPECT_EQ(ledger_.SkipTo(whole_.snapshot().bytes.substr(0, 999), store_->journal()).error().code,
            ErrorCode::kInvalid);
  ASSERT_TRUE(ledger_.SkipTo(whole_.snapshot().bytes, store_->journal()).ok());
  Grow(4200);
  EXPECT_THAT(Start().damage, IsEmpty());
  EXPECT_THAT(ledger_.lacked_chapters(), ElementsAre(1, 2, 3));
  EXPECT_TRUE(ledger_.Read(1500).ok());
  EXPECT_EQ(ledger_.Read(1501).error().code, ErrorCode::kUnavailable);
  EXPECT_FALSE(ledger_.FindAttested(1700).ok());
  for (const std::uint64_t restore : ledger_.restores())
    EXPECT_TRUE(ledger_.ProgressAt(restore).ok());

  EXPECT_FALSE(ledger_.Fill(1, whole_.ReadChapter(2), store_->journal()).ok());
  for (const std::uint64_t chapter : {3, 1, 2})
    ASSERT_TRUE(ledger_.Fill(chapter, whole_.ReadChapter(chapter), store_->journal()).ok());
  Start();
  EXPECT_THAT(ledger_.lacked_chapters(), IsEmpty());
  ExpectAsAFullReplay();
  store_.reset();
  EXPECT_EQ(Store::Inspect(kData, disk_)->contents.manifests.size(), 4200);
}

TEST_F(LongLedgerTest, ASecondSkipKeepsTheFirstGapAndNoneGoesBack) {
  Choose(2100);
  const std::string older = whole_.snapshot().bytes;
  ASSERT_TRUE(ledger_.SkipTo(older, store_->journal()).ok());
  Choose(3100);
  ASSERT_TRUE(ledger_.SkipTo(whole_.snapshot().bytes, store_->journal()).ok());
  EXPECT_THAT(ledger_.lacked_chapters(), ElementsAre(0, 1, 2));
  EXPECT_FALSE(ledger_.SkipTo(older, store_->journal()).ok());
  EXPECT_EQ(Start().snapshot.index, 3072);
}

TEST_F(LongLedgerTest, APeersSnapshotOfAnotherFormIsRefusedThoughItParses) {
  Choose(1100);
  const std::string rest = whole_.snapshot().bytes.substr(Pack(kSnapshotForm).size());
  EXPECT_FALSE(ledger_.SkipTo(Pack(kSnapshotForm + 1) + rest, store_->journal()).ok());
  EXPECT_TRUE(ledger_.SkipTo(Pack(kSnapshotForm) + rest, store_->journal()).ok());
}

TEST_F(LongLedgerTest, AStrayChapterWithGoodChecksumsIsNotRead) {
  Grow(2500);
  JournalContents contents = Reboot();
  contents.read_back = [this](auto /*first*/, auto /*count*/) { return whole_.ReadChapter(1); };
  Resume(contents);
  EXPECT_FALSE(ledger_.Read(7).ok());
  EXPECT_TRUE(ledger_.Read(kChapterEntries + 7).ok());
}

TEST_F(LongLedgerTest, AStartKnowsWhatOnlyOneOldEntrySaid) {
  Choose(5);
  proto::Manifest rare = run_.Next(whole_);
  rare.mutable_rule()->set_outage(9);
  rare.mutable_judgements()->at(0).mutable_tally()->set_fp32_tensors(1);
  *rare.mutable_constants() =
      ToProto(std::vector<TensorSpec>{{.name = "rope", .shape = {4}, .fingerprint = {1}}});
  proto::DataSet& set = *rare.mutable_data()->add_sets();
  set.set_size(77);
  set.set_block(1);
  set.set_passes(1);
  whole_.Append(rare);
  Grow(kChapterEntries);
  ASSERT_EQ(Start().snapshot.index, kChapterEntries);
  EXPECT_THAT(ledger_.last_outage(), testing::FieldsAre(testing::_, 9, testing::_));
  EXPECT_EQ(ledger_.TensorsToExport().at(0).dtype, DType::kFloat32);
  EXPECT_EQ(ledger_.constants().size(), 1);
  EXPECT_EQ(ledger_.positions().sets().at(0).free.count(), 77);
}

}  // namespace
}  // namespace headwater
