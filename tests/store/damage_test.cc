// The store on a disk that rots: damage is noticed, and costs only the records that it hit.
#include "store/fixture.h"

namespace headwater {
namespace {

using testing::ElementsAre;

class DamageTest : public StoreTest {
 protected:
  const Path payload_ = kData / "payloads" / (StepId(1).name.Hex() + ".sealed");

  // The ledger's entries that a start offers, each of which must be what was written.
  static std::size_t GoodEntries(const JournalContents& contents) {
    EXPECT_EQ(contents.manifests, Manifests(contents.manifests.size()));
    for (const auto& [index, manifest] : contents.salvaged)
      EXPECT_EQ(manifest, Manifests(index).back());
    return contents.manifests.size() + contents.salvaged.size();
  }

  std::size_t GoodShards() {
    CheckPayloads(store_->payloads());
    const std::vector<StoredPayload> stored = store_->payloads().List();
    return stored.empty() ? 0 : std::ranges::count(stored.front().present, true);
  }

  // Opens `files`, which differ from what Populate wrote, and then repairs them as a hub does.
  void ExpectRepaired(const std::map<Path, Bytes>& files, std::size_t most_lost) {
    disk_.Restore(kData, files);
    const auto stopped = Store::Inspect(kData, disk_);
    ASSERT_TRUE(stopped.ok());
    ASSERT_FALSE(stopped->damage.empty());
    ASSERT_EQ(disk_.Copy(kData), files);

    Restart();
    const JournalContents contents = Reboot();
    if (most_lost == 1) {
      ASSERT_EQ(contents.trust, DiskTrust::kMaybeOld);
    }
    ASSERT_EQ(contents.acceptor, contents.trust == DiskTrust::kNone ? "" : "vote");
    ASSERT_GE(GoodEntries(contents) + GoodShards() + most_lost, 6);

    const std::vector<std::string> all = Manifests(3);
    store_->journal().AppendManifests(std::span(all).subspan(contents.manifests.size()));
    ASSERT_TRUE(PutAndSeal(store_->payloads(), 1).ok());
    ASSERT_EQ(Reboot().manifests, all);
    ASSERT_THAT(Store::Inspect(kData, disk_)->damage, ElementsAre());
  }
};

TEST_F(DamageTest, AFlippedBitAnywhereCostsAtMostOneRecordAndNeverTheVote) {
  Populate();
  const auto whole = disk_.Copy(kData);
  ASSERT_EQ(whole.size(), 3);
  for (const auto& [path, bytes] : whole) {
    for (std::size_t at = 0; at < bytes.size();
         at += bytes[at] == std::byte{0} && at % 64 == 0 && at > 512 && at < 4000 ? 64 : 1) {
      auto files = whole;
      files[path][at] ^= std::byte{1} << (at % 8);
      ASSERT_NO_FATAL_FAILURE(ExpectRepaired(files, 1)) << path << " byte " << at;
    }
  }
}

TEST_F(DamageTest, EveryTruncationIsNoticed) {
  Populate();
  const auto whole = disk_.Copy(kData);
  for (const auto& [path, bytes] : whole) {
    for (std::size_t size = 0; size<bytes.size(); size += size> 512 && size < 4000 ? 64 : 1) {
      auto files = whole;
      files[path].resize(size);
      ASSERT_NO_FATAL_FAILURE(ExpectRepaired(files, 3)) << path << " cut at " << size;
    }
  }
}

TEST_F(DamageTest, ALostSectorLeavesTheOtherCopyOfTheVote) {
  Populate();
  auto files = disk_.Copy(kData);
  std::fill_n(files[kData / kAcceptorFile].begin(), 4096, std::byte{0});
  ExpectRepaired(files, 1);
}

TEST_F(DamageTest, MisdirectedWritesNeverYieldWrongBytes) {
  Populate();
  const auto whole = disk_.Copy(kData);
  std::mt19937_64 random(1);
  const auto pick = [&](auto& files) -> auto& {
    return std::next(files.begin(), static_cast<int>(random() % files.size()))->second;
  };
  for (int trial = 0; trial < 20'000 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    auto files = whole;
    for (std::uint64_t left = 1 + random() % 3; left > 0; --left) {
      const Bytes& from = pick(whole);
      Bytes& to = pick(files);
      const ByteView run = ByteView(from).subspan(random() % from.size());
      const std::size_t at = random() % (to.size() + 1);
      const std::size_t size = random() % (run.size() + 1);
      to.resize(std::max(to.size(), at + size));
      std::ranges::copy(run.first(size), to.data() + at);
    }
    disk_.Restore(kData, files);
    const JournalContents contents = Restart();
    const bool trusted = contents.trust != DiskTrust::kNone;
    GoodEntries(contents);
    EXPECT_TRUE(!trusted || contents.fsynced_entries == 3);
    EXPECT_EQ(contents.acceptor, trusted ? "vote" : "");
    GoodShards();
  }
}

TEST_F(DamageTest, AStartLeavesADamagedLedgerAndPayloadAsTheyAre) {
  Populate();
  Flip(kData / kLedgerFile, Manifests(2).back());
  Flip(payload_, TextOf(ShardOf(1, 2)));
  const auto before = disk_.Copy(kData);
  const JournalContents contents = Restart();
  EXPECT_EQ(contents.manifests, Manifests(1));
  EXPECT_EQ(GoodEntries(contents), 2);
  EXPECT_EQ(disk_.bytes(kData / kLedgerFile), before.at(kData / kLedgerFile));
  EXPECT_EQ(disk_.bytes(payload_), before.at(payload_));
}

TEST_F(DamageTest, ACrashAtAnyCallOfARepairLosesNoGoodRecord) {
  Populate();
  Flip(kData / kLedgerFile, Manifests(2).back());
  Flip(payload_, TextOf(ShardOf(1, 2)));
  const auto damaged = disk_.Copy(kData);
  const std::vector<std::string> all = Manifests(3);
  for (int calls = 0; CrashesAfter(calls,
                                   [&] {
                                     disk_.Restore(kData, damaged);
                                     Restart();
                                     store_->journal().AppendManifests(std::span(all).subspan(1));
                                     std::ignore = PutAndSeal(store_->payloads(), 1);
                                   });
       ++calls) {
    EXPECT_GE(GoodEntries(Reboot()), 2) << calls;
    EXPECT_GE(GoodShards(), 2) << calls;
  }
}

TEST_F(DamageTest, AScrubFindsRotInARunningStore) {
  Populate();
  Journal& journal = store_->journal();
  PayloadStore& payloads = store_->payloads();
  const Digest name = StepId(1).name;
  EXPECT_EQ(payloads.Scrub(name, 0)->next, 0);
  Flip(kData / kAcceptorFile, "vote");
  Flip(kData / kLedgerFile, Manifests(2).back());
  Flip(payload_, TextOf(ShardOf(1, 2)));

  EXPECT_EQ(journal.Scrub().repaired, kAcceptorFile);
  EXPECT_THAT(journal.Scrub().entries, ElementsAre(2));
  journal.Mend({{2, Manifests(2).back()}});
  EXPECT_THAT(journal.Scrub().entries, ElementsAre());
  EXPECT_EQ(payloads.Get(name, 2).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(payloads.Scrub(name, 0).error().code, ErrorCode::kCorrupt);
  EXPECT_THAT(payloads.Recheck(name)->present, ElementsAre(true, true, false));
  ASSERT_TRUE(payloads.Put(StepId(1), 2, ShardOf(1, 2)).ok());
  ASSERT_TRUE(payloads.Seal(name).ok());
  EXPECT_THAT(Store::Inspect(kData, disk_)->damage, ElementsAre());

  ASSERT_TRUE(disk_.Remove(kData / kLedgerFile).ok());
  EXPECT_NE(journal.Scrub().repaired, "");
  EXPECT_EQ(Reboot().manifests, Manifests(3));
}

TEST_F(DamageTest, PayloadsOutliveBothJournalFilesUnlessTheyAreAnotherRuns) {
  Populate();
  const std::map<Path, Bytes> alone{{payload_, disk_.bytes(payload_)}};
  disk_.Restore(kData, alone);
  Restart();
  EXPECT_EQ(GoodShards(), 3);
  disk_.Restore(kData, alone);
  store_ = *Store::Open(kData, kRuntime, {"other", "north", kOwner.regions}, disk_);
  EXPECT_EQ(GoodShards(), 0);
  EXPECT_EQ(disk_.bytes(Path(payload_).replace_extension(".aside")), alone.at(payload_));
}

TEST_F(StoreTest, AStartLeavesOlderCheckpointsToTheScrubAndToTheirReaders) {
  Populate();
  const std::string shard(100'000, 'w');
  for (const std::uint64_t version : {10, 20}) {
    const PayloadId id{{9, version}, PayloadKind::kCheckpoint, version, 1};
    ASSERT_TRUE(store_->payloads().Put(id, 0, AsBytes(shard)).ok() &&
                store_->payloads().Seal(id.name).ok());
    Flip(kData / kPayloadFolder / (id.name.Hex() + ".sealed"), shard);
  }
  Restart();
  for (const StoredPayload& stored : store_->payloads().List())
    EXPECT_EQ(stored.damaged, stored.id.version == 20);
  EXPECT_EQ(store_->payloads().Get({9, 10}, 0).error().code, ErrorCode::kCorrupt);
  EXPECT_EQ(store_->payloads().Scrub({9, 10}, 0).error().code, ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace headwater
