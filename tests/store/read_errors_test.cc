// The store on a disk whose reads fail: only a whole copy replaces what couldn't be read.
#include "store/fixture.h"

namespace headwater {
namespace {

using testing::ElementsAre;

class ReadErrorTest : public StoreTest {
 protected:
  static constexpr std::size_t kEntries = 300;

  ReadErrorTest() {
    Populate();
    store_->journal().AppendManifests(std::span(all_).subspan(3));
  }

  void FailReadsOf(const Path& failing) {
    disk_.read_fails = [failing](const Path& path, auto...) { return path == failing; };
  }
  // They stay dead until the file is replaced.
  void KillSectorsAt(const std::vector<std::size_t>& entries) {
    const Bytes file = disk_.bytes(ledger_);
    disk_.read_fails = [=, this](const Path& path, std::uint64_t offset, std::uint64_t bytes) {
      return path == ledger_ && disk_.bytes(path).size() == file.size() && !replaced_ &&
             std::ranges::any_of(entries, [&](std::size_t entry) {
               const std::size_t dead = TextOf(file).find(all_[entry - 1]);
               return offset <= dead && dead < offset + bytes;
             });
    };
    disk_.fails = [this](std::string_view call) {
      replaced_ = replaced_ || (call == "rename" && disk_.Copy(kData).contains(draft_));
      return false;
    };
  }

  void ExpectWhole() {
    disk_.read_fails = nullptr;
    const JournalContents contents = Restart();
    EXPECT_EQ(contents.acceptor, "vote");
    EXPECT_EQ(contents.manifests.size(), kEntries);
    EXPECT_THAT(CheckPayloads(store_->payloads()), ElementsAre(1));
  }

  const std::vector<std::string> all_ = Manifests(kEntries);
  const Path ledger_ = kData / kLedgerFile;
  const Path draft_ = Path(ledger_) += ".new";
  const Path payload_ = kData / "payloads" / (StepId(1).name.Hex() + ".sealed");
  bool replaced_ = false;
};

TEST_F(ReadErrorTest, AStartThatCanReadNothingFailsAndChangesNothing) {
  store_.reset();
  const auto before = disk_.Copy(kData);
  disk_.read_fails = [](auto&&...) { return true; };
  EXPECT_FALSE(Store::Open(kData, kRuntime, kOwner, disk_).ok());
  EXPECT_FALSE(Store::Format(kData, kOwner, disk_).ok());
  EXPECT_EQ(disk_.Copy(kData), before);
  ExpectWhole();
}

TEST_F(ReadErrorTest, NoMixOfFailedReadsInAStartLosesAnything) {
  const auto whole = disk_.Copy(kData);
  std::mt19937_64 random(1);
  for (int trial = 0; trial < 600 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    store_.reset();
    disk_.Restore(kData, whole);
    const std::uint64_t one_in = 1 + random() % (trial % 2 == 0 ? 4 : 200);
    disk_.read_fails = [&](auto&&...) { return random() % one_in == 0; };
    std::ignore = Store::Open(kData, kRuntime, kOwner, disk_);
    ExpectWhole();
  }
}

TEST_F(ReadErrorTest, ARunningStoreKeepsWhatItsScrubCannotRead) {
  const JournalContents contents = Restart();
  FailReadsOf(ledger_);
  EXPECT_EQ(store_->journal().Scrub().entries.size(), kEntries);
  store_->journal().Mend({{7, all_[6]}});
  EXPECT_THAT(contents.read_back(6, 2), ElementsAre("", all_[6]));
  ExpectWhole();
}

TEST_F(ReadErrorTest, AnAppendNeverCutsOffATailThatWasNotRead) {
  KillSectorsAt({kEntries - 1, kEntries});
  ASSERT_EQ(Restart().manifests.size(), kEntries - 2);
  store_->journal().AppendManifests(std::span(all_).subspan(kEntries - 2, 1));
  ExpectWhole();
}

TEST_F(ReadErrorTest, DeadSectorsAreMendedOneAfterAnother) {
  KillSectorsAt({100, 200});
  ASSERT_EQ(Restart().manifests.size(), 99);
  store_->journal().AppendManifests(std::span(all_).subspan(99, 100));
  EXPECT_FALSE(replaced_);
  store_->journal().AppendManifests(std::span(all_).subspan(199));
  EXPECT_TRUE(replaced_);
  EXPECT_EQ(Reboot().manifests, all_);
}

TEST_F(ReadErrorTest, AScrubRegainsTheEntriesThatTheStartCouldNotRead) {
  FailReadsOf(ledger_);
  ASSERT_THAT(Restart().manifests, ElementsAre());
  EXPECT_THAT(store_->journal().Scrub().regained, ElementsAre());
  disk_.read_fails = nullptr;
  EXPECT_EQ(store_->journal().Scrub().regained, all_);
}

TEST_F(ReadErrorTest, APayloadThatWasNotReadStaysInPlace) {
  FailReadsOf(payload_);
  Restart();
  store_->payloads().ClearAside();
  ExpectWhole();

  FailReadsOf(payload_);
  EXPECT_TRUE(store_->payloads().Recheck(StepId(1).name)->unread);
  disk_.read_fails = nullptr;
  EXPECT_THAT(store_->payloads().Recheck(StepId(1).name)->present, ElementsAre(true, true, true));
}

TEST_F(ReadErrorTest, AnInspectionGoesOnWithoutTheAcceptorsFile) {
  store_.reset();
  FailReadsOf(kData / kAcceptorFile);
  const auto stopped = Store::Inspect(kData, disk_);
  ASSERT_TRUE(stopped.ok());
  EXPECT_EQ(stopped->contents.manifests, all_);
  EXPECT_FALSE(stopped->damage.empty());
}

}  // namespace
}  // namespace headwater
