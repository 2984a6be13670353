// How far a disk is trusted at the start.
#include "store/fixture.h"
#include "store/records.h"

namespace headwater {
namespace {

using testing::HasSubstr;

TEST_F(StoreTest, AnEmptyDiskStaysUntrustedUntilAProcessRecoversOnIt) {
  EXPECT_EQ(Restart().trust, DiskTrust::kNone);
  store_->journal().SaveAcceptor("early", false);
  store_->journal().AppendManifests(Manifests(2));
  const JournalContents contents = Restart();
  EXPECT_EQ(contents.trust, DiskTrust::kNone);
  EXPECT_EQ(contents.manifests, Manifests(2));
  store_->journal().SaveAcceptor("recovered", true);
  EXPECT_EQ(Restart().trust, DiskTrust::kCurrent);
}

TEST_F(StoreTest, ADiskIsFormattedUntilItsAcceptorIsSaved) {
  Restart();  // Serving too early doesn't stand in the way.
  ASSERT_TRUE(Store::Format(kData, kOwner, disk_).ok());
  EXPECT_EQ(Reboot().trust, DiskTrust::kFormatted);
  EXPECT_EQ(Restart().trust, DiskTrust::kFormatted);
  store_->journal().SaveAcceptor("early", false);
  EXPECT_EQ(Restart().trust, DiskTrust::kCurrent);
  EXPECT_EQ(Reboot().trust, DiskTrust::kMaybeOld);
  EXPECT_THAT(Store::Format(kData, kOwner, disk_).error().message, HasSubstr("already holds"));
}

TEST_F(StoreTest, TheCounterVouchesOnlyOnTheSameBoot) {
  Populate();
  EXPECT_EQ(Restart().trust, DiskTrust::kCurrent);
  EXPECT_EQ(Restart().trust, DiskTrust::kCurrent);
  const JournalContents contents = Reboot();
  EXPECT_EQ(contents.trust, DiskTrust::kMaybeOld);
  EXPECT_EQ(contents.acceptor, "vote");
  EXPECT_EQ(contents.manifests, Manifests(3));
  store_->journal().SaveAcceptor("still recovering", false);
  EXPECT_EQ(Restart().trust, DiskTrust::kMaybeOld);
}

TEST_F(StoreTest, TheCounterKnowsACopyWithAShorterLedger) {
  Populate();
  const auto old = disk_.Copy(kData);
  store_->journal().AppendManifests(Manifests(1));
  const auto newest = disk_.Copy(kData);
  disk_.Restore(kData, old);
  EXPECT_TRUE(Restart().old_copy);
  EXPECT_TRUE(Restart().old_copy);
  disk_.Restore(kData, newest);
  const JournalContents contents = Restart();
  EXPECT_EQ(contents.trust, DiskTrust::kMaybeOld);
  EXPECT_FALSE(contents.old_copy);
}

TEST_F(StoreTest, AWitnessHoldsOnlyTheStampOfTheCurrentDisk) {
  Populate();
  std::uint64_t witnessed = 0;
  const auto witness = [&](std::uint64_t stamp, bool /*binds*/) { witnessed = stamp; };
  store_->journal().SetWitness(witness);
  const auto old = disk_.Copy(kData);
  store_->journal().SaveAcceptor("next", true);
  for (int start = 0; start < 3; ++start) Reboot();
  EXPECT_TRUE(store_->journal().HasStamp(witnessed));

  disk_.Restore(kData, old);
  Reboot();
  EXPECT_FALSE(store_->journal().HasStamp(witnessed));
  store_->journal().SetWitness(witness);
  EXPECT_EQ(witnessed, 0);
}

TEST_F(StoreTest, AWitnessThatMissedAWriteStillVouchesAfterStartsWithoutIt) {
  Populate();
  std::uint64_t witnessed = 0;
  store_->journal().SetWitness([&](std::uint64_t stamp, bool /*binds*/) { witnessed = stamp; });
  store_->journal().SetWitness([](std::uint64_t /*stamp*/, bool /*binds*/) {});
  store_->journal().SaveAcceptor("next", true);
  for (int start = 0; start < 3; ++start) EXPECT_EQ(Restart().trust, DiskTrust::kCurrent);
  Reboot();
  EXPECT_TRUE(store_->journal().HasStamp(witnessed));
}

TEST_F(StoreTest, TheShownVersionLastsOnlyWhileTheDiskIsProvenCurrent) {
  Populate();
  const auto old = disk_.Copy(kData);
  const Version shown{7, {1, 2}};
  store_->journal().SaveAcceptor("next", true);
  store_->journal().NoteShown(shown);
  EXPECT_EQ(Restart().shown, shown);
  disk_.Restore(kData, old);
  EXPECT_EQ(Restart().shown, std::nullopt);
  store_->journal().SaveAcceptor("recovered", true);
  EXPECT_EQ(Restart().shown, std::nullopt);
}

TEST_F(StoreTest, ACopyFromBeforeAnAppendIsNotCurrent) {
  Populate();
  const auto old = disk_.Copy(kData);
  store_->journal().AppendManifests(Manifests(1));
  disk_.Restore(kData, old);
  EXPECT_EQ(Restart().trust, DiskTrust::kMaybeOld);
}

TEST_F(StoreTest, ACounterThatFailedToMatchNeverMatchesAgain) {
  Populate();
  const auto newest = disk_.Copy(kData);
  disk_.Restore(kData, {});
  EXPECT_EQ(Restart().trust, DiskTrust::kNone);
  disk_.Restore(kData, newest);
  EXPECT_EQ(Restart().trust, DiskTrust::kMaybeOld);
}

TEST_F(StoreTest, AWriteAheadOfTheCounterIsCurrentAndThenItsPredecessorIsNot) {
  Populate();
  const auto old = disk_.Copy(kData);
  const auto counter = disk_.Copy(kRuntime);
  store_->journal().SaveAcceptor("next", true);
  disk_.Restore(kRuntime, counter);
  EXPECT_EQ(Restart().trust, DiskTrust::kCurrent);
  disk_.Restore(kData, old);
  EXPECT_EQ(Restart().trust, DiskTrust::kMaybeOld);
}

TEST_F(StoreTest, ACounterThatCannotBeWrittenDoesNotVouchForAnOldDisk) {
  Populate();
  const auto old = disk_.Copy(kData);
  int creates = 0;
  disk_.fails = [&](std::string_view call) { return call == "create" && ++creates == 2; };
  store_->journal().SaveAcceptor("next", true);
  disk_.Restore(kData, old);
  EXPECT_EQ(Restart().trust, DiskTrust::kMaybeOld);
}

TEST_F(StoreTest, ATornTailIsCutButALostEntryIsDamage) {
  Populate();
  auto files = disk_.Copy(kData);
  Bytes& ledger = files[kData / kLedgerFile];
  const std::size_t whole = ledger.size();
  ledger.resize(whole + 50, std::byte{0xAB});
  disk_.Restore(kData, files);
  EXPECT_EQ(Restart().trust, DiskTrust::kCurrent);
  store_->journal().AppendManifests(std::span<const std::string>(Manifests(4)).last(1));
  EXPECT_EQ(Restart().manifests, Manifests(4));

  ledger.resize(whole - 1);
  disk_.Restore(kData, files);
  for (int start = 0; start < 2; ++start) {
    const JournalContents contents = Restart();
    EXPECT_EQ(contents.fsynced_entries, 3);
    EXPECT_EQ(contents.manifests, Manifests(2));
  }
}

TEST_F(StoreTest, AnotherOwnersDiskIsRefusedByNameEvenIfOneFileIsGone) {
  Populate();
  for (const std::string_view lost : {std::string_view("none"), kLedgerFile, kAcceptorFile}) {
    const auto whole = disk_.Copy(kData);
    ASSERT_TRUE(disk_.Remove(kData / lost).ok());
    EXPECT_THAT(
        Store::Open(kData, kRuntime, {"other", "north", kOwner.regions}, disk_).error().message,
        HasSubstr(R"(region "north" in run "run", not of region "north" in run "other")"));
    EXPECT_EQ(Store::Format(kData, {"run", "south", kOwner.regions}, disk_).error().code,
              ErrorCode::kRefused);
    disk_.Restore(kData, whole);
  }
}

TEST_F(StoreTest, OtherRegionsOrReplicasAreRefusedOnceTheDiskIsInARun) {
  const auto open = [this](const std::vector<RegionConfig>& regions, RegionId self) {
    const auto store = Store::Open(kData, kRuntime,
                                   DiskOwner::Of({.run = "run", .regions = regions}, self), disk_);
    return store.ok() ? "" : store.error().message;
  };
  EXPECT_EQ(open({{"north"}}, 0), "");
  Populate();
  const auto before = disk_.Copy(kData);
  EXPECT_THAT(open({{"south"}, {"north"}}, 1),
              HasSubstr("[north, south], and the cluster file now has [south, north]"));
  EXPECT_THAT(open({{"north"}, {.name = "south", .replica = false}}, 0),
              HasSubstr("[north, south (no replica)]"));
  EXPECT_THAT(open({{"north"}}, 0), HasSubstr("put the file back"));
  EXPECT_EQ(disk_.Copy(kData), before);
  EXPECT_EQ(open({{"north"}, {"south"}}, 0), "");
  EXPECT_THAT(open({{"north"}, {"south"}, {"west"}}, 0), HasSubstr("put the file back"));
  EXPECT_THAT(open({{"north"}, {"southern"}}, 0), HasSubstr("put the file back"));
  EXPECT_EQ(open({{"north"}, {"south"}, {.name = "west", .replica = false}}, 0), "");
  EXPECT_EQ(open({{"north"}, {"south"}}, 0), "");
}

TEST_F(StoreTest, ARunOfTheSameNameIsToldByItsAuthorityAndItsFormats) {
  const auto open = [this](const DiskOrigin& origin) {
    DiskOwner owner = kOwner;
    owner.origin = origin;
    const auto store = Store::Open(kData, kRuntime, owner, disk_);
    return store.ok() ? "" : store.error().message;
  };
  Populate();
  EXPECT_EQ(open({.authority = {1, 1}}), "");
  const auto before = disk_.Copy(kData);
  EXPECT_THAT(open({.authority = {2, 2}}), HasSubstr("an earlier start of this one"));
  EXPECT_THAT(open({.authority = {1, 1}, .restarts = 1}), HasSubstr("format --again"));
  EXPECT_EQ(disk_.Copy(kData), before);
}

class EarlierFormat : public StoreTest, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Stored, EarlierFormat,
                         testing::Values("format-1", "format-2", "format-3", "format-4",
                                         "format-5"));

TEST_P(EarlierFormat, OpensWholeAfterAPowerCutAtAnyCallOfItsMigration) {
  const Path stored = Path(HW_SOURCE_DIR) / "tests/cli/stored" / GetParam();
  std::map<Path, Bytes> files;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(stored)) {
    if (!entry.is_regular_file()) continue;
    files[kData / entry.path().lexically_relative(stored)] = *ReadFile(FileSystem::Real(), entry);
  }
  disk_.Restore(kData, files);
  const StoppedDisk old = *Store::Inspect(kData, disk_);
  DiskOwner owner = old.owner;
  if (owner.origin.authority == Digest()) owner.origin.authority = {1, 1};
  const auto sealed = std::ranges::count_if(
      files, [](const auto& file) { return file.first.extension() == ".sealed"; });
  bool crashed = true;
  for (int calls = 0; crashed; ++calls) {
    disk_.Restore(kData, files);
    crashed =
        CrashesAfter(calls, [&] { std::ignore = Store::Open(kData, kRuntime, owner, disk_); });
    disk_.LosePower();
    const auto store = *Store::Open(kData, kRuntime, owner, disk_);
    const JournalContents contents = store->TakeContents();
    EXPECT_EQ(contents.trust, DiskTrust::kMaybeOld);
    EXPECT_EQ(contents.manifests, old.contents.manifests);
    EXPECT_EQ(contents.acceptor, old.contents.acceptor);
    EXPECT_EQ(std::ranges::count_if(store->payloads().List(),
                                    [](const auto& each) { return each.sealed.has_value(); }),
              sealed);
    // Earlier releases refuse the disk by these two.
    EXPECT_EQ(RecordReader::Open(disk_, kData / kLedgerFile, kLedgerKind)->version(),
              kFormatVersion);
    EXPECT_EQ(RecordReader::Open(disk_, kData / kAcceptorFile, kAcceptorKind)->version(),
              kFormatVersion);
    const StoppedDisk migrated = *Store::Inspect(kData, disk_);
    EXPECT_EQ(migrated.owner, owner);
    EXPECT_TRUE(migrated.damage.empty());
  }
}

TEST_F(StoreTest, AWorkerLeavesADiskOfAnEarlierFormatAsItIs) {
  const Path stored = Path(HW_SOURCE_DIR) / "tests/cli/stored/outlived/worker";
  std::map<Path, Bytes> files;
  for (const std::string_view name : {kLedgerFile, kAcceptorFile})
    files[kData / name] = *ReadFile(FileSystem::Real(), stored / name);
  disk_.Restore(kData, files);
  const auto before = disk_.Copy(kData);
  const DiskOwner owner = ReadOwner(disk_, kData)->value();
  ASSERT_TRUE(Store::Open(kData, kRuntime, owner, disk_).ok());
  EXPECT_EQ(disk_.Copy(kData), before);
}

TEST_F(StoreTest, ALaterFormatIsRefusedAndLeftAlone) {
  Populate();
  std::ranges::copy(Preamble(kLedgerKind, kFormatVersion + 1),
                    disk_.bytes(kData / kLedgerFile).begin());
  const auto before = disk_.Copy(kData);
  EXPECT_THAT(Store::Open(kData, kRuntime, kOwner, disk_).error().message,
              HasSubstr("format version " + std::to_string(kFormatVersion + 1)));
  EXPECT_EQ(disk_.Copy(kData), before);
}

}  // namespace
}  // namespace headwater
