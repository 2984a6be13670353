#include <gmock/gmock.h>

#include "agreement/quorum.h"
#include "global/scripted_cluster.h"
#include "main/known_bug.h"
#include "store/disk_journal.h"

namespace headwater {
namespace {

using Message = ScriptedCluster::Message;
using testing::ElementsAre;
using testing::HasSubstr;

// Version 7 is chosen by hubs 0 and 1, while hub 2 is down. Returns hub 1's disk from before that.
JournalContents ChooseWithoutTheThird(ScriptedCluster& cluster) {
  cluster.Boot();
  JournalContents before = cluster.hub(1).disk;
  cluster.Stop(2);
  cluster.Propose(0, 7);
  cluster.Run(1);
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
  return before;
}

TEST(Recovery, TakesTwoRounds) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.loses = [](RegionId, RegionId, const Message& message) { return message.has_fetch(); };
  cluster.Start(2, DiskTrust::kMaybeOld);
  cluster.Run(0.5);
  EXPECT_EQ(cluster.TakeTranscript(), R"(
2 > 0 recover
2 > 1 recover
0 > 2 testimony
1 > 2 testimony
2 fsyncs its record
2 > 0 recover
2 > 1 recover
0 fsyncs its record
0 > 2 testimony
1 fsyncs its record
1 > 2 testimony
2 fsyncs its record
)");
  EXPECT_TRUE(cluster[2].voting());
}

TEST(Recovery, AnOperatorsWordLetsARebootedReplicaVoteInABareMajority) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  EXPECT_FALSE(cluster[1].may_be_vouched_for());
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Run(10);
  ASSERT_FALSE(cluster[1].voting());

  ASSERT_TRUE(cluster[1].Vouch(cluster.now()).ok());
  cluster.Run(5);
  cluster.Propose(cluster[1].leader().value(), 8);
  cluster.Run(1);
  EXPECT_THAT(cluster.Names(0), ElementsAre(7, 8));
}

// One machine can't tell its own disk from an old copy.
TEST(Recovery, KnownBugARebootedReplicaInABareMajorityVotesWithNoOperator) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Run(60);
  KnownBug([&] { EXPECT_TRUE(cluster[1].voting()); });
}

// Each time, hubs 1 and 2 are just as they would be if hub 0 had failed before it proposed.
TEST(Recovery, KnownBugAnOldDiskThatPassesForCurrentLosesNoVersion) {
  enum class Disguise { kWrongWord, kOldRuntimeFolder, kSecondOldDisk };
  using enum Disguise;
  for (const Disguise disguise : {kWrongWord, kOldRuntimeFolder, kSecondOldDisk}) {
    ScriptedCluster cluster(3, 3);
    cluster.Boot();
    const std::array old{cluster.hub(0).disk, cluster.hub(1).disk};
    cluster.Stop(2);
    cluster.Propose(0, 7);
    cluster.Run(1);
    ASSERT_THAT(cluster.Names(1), ElementsAre(7));
    for (const RegionId region : {0, 1}) cluster.Stop(region);
    cluster.Run(1);
    for (const RegionId region : {0, 1}) cluster.hub(region).disk = old.at(region);
    if (disguise == kSecondOldDisk) cluster.Start(0, DiskTrust::kMaybeOld);
    cluster.Start(1, disguise == kOldRuntimeFolder ? DiskTrust::kCurrent : DiskTrust::kMaybeOld);
    cluster.Start(2, DiskTrust::kCurrent);
    cluster.Run(5);
    ASSERT_TRUE(disguise != kWrongWord || cluster[1].Vouch(cluster.now()).ok());
    cluster.Run(10);
    KnownBug([&] { EXPECT_FALSE(cluster[2].leader() && cluster.Names(2).empty()); });
  }
}

TEST(Recovery, OldDisksBeyondTheLimitLoseNothingThatAnyHubStillHolds) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  const std::array old{cluster.hub(0).disk, cluster.hub(1).disk, cluster.hub(2).disk};
  cluster.Propose(0, 7);
  cluster.Run(1);
  for (const RegionId region : {0, 1, 2, 3}) cluster.Stop(region);
  cluster.Run(1);
  for (const RegionId region : {0, 1, 2}) {
    cluster.hub(region).disk = old.at(region);
    cluster.Start(region, DiskTrust::kMaybeOld);
  }
  cluster.Run(30);
  EXPECT_FALSE(cluster[0].leader());
  cluster.Start(3, DiskTrust::kMaybeOld);
  cluster.Run(10);
  EXPECT_THAT(cluster.Names(cluster[0].leader().value()), ElementsAre(7));
}

TEST(Recovery, NoWordIsTakenForADiskThatIsKnownToBeEmptyOrOld) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  const JournalContents old = cluster.hub(1).disk;
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Run(2);
  cluster.Stop(2);

  cluster.hub(1).disk = old;
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Run(2);
  EXPECT_THAT(cluster[1].Vouch(cluster.now()).error().message,
              HasSubstr("has heard from it since"));
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Run(2);
  EXPECT_FALSE(cluster[1].Vouch(cluster.now()).ok());
  cluster.Start(1, DiskTrust::kNone);
  EXPECT_THAT(cluster[1].Vouch(cluster.now()).error().message, HasSubstr("empty"));
  EXPECT_FALSE(cluster[1].voting());
}

// A released hub wrote it, on a backup whose later life another replica knew of.
TEST(Recovery, NorForAStoredDiskThatWasFoundOld) {
  const Path stored = Path(HW_SOURCE_DIR) / "tests/cli/stored/outlived/head";
  ScriptedCluster cluster(3, 3);
  cluster.hub(1).disk = ContentsOf(*ScanJournal(FileSystem::Real(), stored), DiskTrust::kMaybeOld);
  cluster.Start(1, DiskTrust::kMaybeOld);
  EXPECT_EQ(cluster[1].ledger().size(), 10);
  EXPECT_THAT(cluster[1].Vouch(cluster.now()).error().message, HasSubstr("an old copy"));
}

TEST(Recovery, AnOldDiskBesideAnIgnorantReplicaWaitsRatherThanForgets) {
  ScriptedCluster cluster(3, 3);
  cluster.hub(1).disk = ChooseWithoutTheThird(cluster);
  cluster.Stop(0);
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(30);
  EXPECT_FALSE(cluster[1].recovered());
  EXPECT_EQ(cluster[2].leader(), std::nullopt);
  EXPECT_THAT(cluster[1].waiting_for(), HasSubstr("1 more replica,"));

  cluster.Start(0, DiskTrust::kMaybeOld);
  cluster.Run(5);
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
  EXPECT_EQ(cluster[1].waiting_for(), "");
}

// A spare stands in for hub 1, and chooses version 7 with hub 0 alone. Then both are gone, and hub
// 1 returns with a disk that its counter still vouches for.
void ReturnAfterASpareVoted(ScriptedCluster& cluster) {
  cluster.Boot();
  const JournalContents own = cluster.hub(1).disk;
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(3);
  cluster.Stop(2);
  cluster.Propose(0, 7);
  cluster.Run(1);
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
  cluster.Stop(0);
  cluster.hub(1).disk = own;
  cluster.Start(1, DiskTrust::kCurrent, 0);
}

TEST(Recovery, AReplacedHeadIsAnOldCopyWhateverItsCounterSays) {
  ScriptedCluster cluster(3, 3);
  ReturnAfterASpareVoted(cluster);
  cluster.Run(5);
  EXPECT_FALSE(cluster[1].recovered());
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(30);
  EXPECT_FALSE(cluster[1].recovered());
  EXPECT_EQ(cluster[2].leader(), std::nullopt);

  cluster.Start(0, DiskTrust::kCurrent);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
}

TEST(Recovery, AHeadThatReturnsWhileItsSpareStillFetchesVotesAtOnce) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  const JournalContents own = cluster.hub(1).disk;
  cluster.hub(1).holds_base = false;
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(3);
  EXPECT_THAT(cluster[1].waiting_for(), HasSubstr("fetching"));

  cluster.Stop(2);
  cluster.hub(1).disk = own;
  cluster.hub(1).holds_base = true;
  cluster.Start(1, DiskTrust::kCurrent, 0);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
}

// Returns the disk of hub 1's own head.
JournalContents LetASpareOnlyAnnounceItself(ScriptedCluster& cluster) {
  cluster.Boot();
  JournalContents own = cluster.hub(1).disk;
  cluster.loses = [](RegionId from, RegionId /*to*/, const ScriptedCluster::Message& message) {
    return from == 2 && message.crash_vector(1) > 1;
  };
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(3);
  return own;
}

TEST(Recovery, AHeadThatReturnsJustAfterItsSpareHasAnnouncedItselfVotesInABareMajority) {
  ScriptedCluster cluster(3, 3);
  cluster.hub(1).disk = LetASpareOnlyAnnounceItself(cluster);
  cluster.Stop(2);
  cluster.Start(1, DiskTrust::kCurrent, 0);
  cluster.Run(60);
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Recovery, AHeadThatYieldedToADeadSparesAnnouncementVotesAgainInABareMajority) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Start(1, DiskTrust::kCurrent, 0);
  cluster.Run(3);
  std::unique_ptr<Agreement> paused = std::move(cluster.hub(1).agreement);
  const JournalContents own = cluster.hub(1).disk;
  cluster.loses = [](RegionId from, RegionId /*to*/, const ScriptedCluster::Message& message) {
    return from == 2 && message.crash_vector(1) > 1;
  };
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(3);
  cluster.Stop(2);
  cluster.hub(1).disk = own;
  cluster.hub(1).agreement = std::move(paused);
  cluster.Run(5);
  ASSERT_TRUE(cluster[1].displaced() && !cluster[1].may_vote());
  cluster.Start(1, DiskTrust::kCurrent, 0);
  cluster.Run(10);
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Recovery, KnownBugASpareVotesThoughTheThirdVoterDiesDuringItsLastRound) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.loses = [](RegionId from, RegionId /*to*/, const ScriptedCluster::Message& message) {
    return from == 2 && message.tenures_size() > 0;
  };
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(60);
  KnownBug([&] { EXPECT_TRUE(cluster[1].voting()); });
  EXPECT_TRUE(cluster[1].takes_over());
  ASSERT_TRUE(cluster[1].Vouch(cluster.now()).ok());
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
  EXPECT_FALSE(cluster[1].takes_over());
}

TEST(Recovery, ASpareThatHadOnlyAnnouncedItselfNeverVotesBesideAHeadThatWasVouchedFor) {
  ScriptedCluster cluster(3, 3);
  const JournalContents own = LetASpareOnlyAnnounceItself(cluster);
  std::unique_ptr<Agreement> spare = std::move(cluster.hub(1).agreement);

  cluster.hub(1).disk = own;
  for (int start = 0; start < 2; ++start) {
    cluster.Start(1, DiskTrust::kMaybeOld, 0);
    cluster.Run(2);
  }
  ASSERT_TRUE(cluster[1].Vouch(cluster.now()).ok());
  cluster.Run(2);
  cluster.loses = nullptr;
  cluster.hub(1).agreement = std::move(spare);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].displaced());
}

// A spare of hub 1 is paused with its tenure on its own disk alone, and hub 1's head reboots.
struct PausedClaim {
  explicit PausedClaim(ScriptedCluster& cluster) {
    cluster.Boot();
    const JournalContents own = cluster.hub(1).disk;
    cluster.loses = [](RegionId from, RegionId, const Message& message) {
      return from == 1 && message.tenures_size() > 0;
    };
    cluster.Start(1, DiskTrust::kNone, 1);
    cluster.Run(3);
    cluster.loses = nullptr;
    Swap(cluster);
    cluster.hub(1).disk = own;
    cluster.Stop(2);
    for (int start = 0; start < 2; ++start) {
      cluster.Start(1, DiskTrust::kMaybeOld, 0);
      cluster.Run(2);
    }
  }
  // Pauses the machine that runs, and wakes the other.
  void Swap(ScriptedCluster& cluster) {
    std::swap(paused, cluster.hub(1).agreement);
    std::swap(disk, cluster.hub(1).disk);
  }

  std::unique_ptr<Agreement> paused;
  JournalContents disk;
};

auto Between(RegionId one, RegionId other) {
  return [=](RegionId from, RegionId to, const Message&) { return from + to != one + other; };
}

TEST(Recovery, AHeadThatWasVouchedForNeverVotesBesideASpareThatFinishedItsClaim) {
  ScriptedCluster cluster(3, 3);
  PausedClaim machines(cluster);
  cluster.loses = [](RegionId, RegionId, const Message&) { return true; };
  ASSERT_TRUE(cluster[1].Vouch(cluster.now()).ok());
  cluster.Run(1);

  machines.Swap(cluster);
  cluster.loses = nullptr;
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(5);
  cluster.loses = Between(1, 2);
  cluster.Run(10);
  cluster.Propose(cluster[1].leader().value(), 7);
  cluster.Run(1);
  ASSERT_THAT(cluster.Names(2), ElementsAre(7));

  machines.Swap(cluster);
  cluster.loses = Between(0, 1);
  cluster.Run(30);
  if (const std::optional<RegionId> leader = cluster[0].leader()) cluster.Propose(*leader, 8);
  cluster.Run(1);
  EXPECT_THAT(cluster.Names(0), testing::IsEmpty());
}

TEST(Recovery, AClaimThatNeverEndedDoesNotMakeAVouchedDiskCountAsReplaced) {
  ScriptedCluster cluster(3, 3);
  PausedClaim machines(cluster);
  machines.Swap(cluster);
  cluster.loses = Between(1, 2);
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(2);
  cluster.Stop(2);
  cluster.Run(1);

  machines.Swap(cluster);
  cluster.loses = nullptr;
  ASSERT_TRUE(cluster[1].Vouch(cluster.now()).ok());
  cluster.Run(5);
  ASSERT_TRUE(cluster[1].voting());
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(5);
  cluster.Start(0, DiskTrust::kMaybeOld);
  cluster.Run(10);
  EXPECT_TRUE(cluster[0].voting()) << cluster[0].waiting_for();
}

TEST(Recovery, ASpareDoesNotAnnounceItselfOnTheWordOfAReplicaThatHasSinceDied) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  const JournalContents own = cluster.hub(1).disk;
  cluster.hub(1).holds_base = false;
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(3);
  cluster.Stop(2);
  cluster.Run(3);
  cluster.hub(1).holds_base = true;
  cluster.Run(3);

  cluster.hub(1).disk = own;
  cluster.Start(1, DiskTrust::kCurrent, 0);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Recovery, AHeadThatWakesToFindASpareInItsPlaceYields) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.Start(1, DiskTrust::kCurrent, 0);
  cluster.Run(3);
  std::unique_ptr<Agreement> paused = std::move(cluster.hub(1).agreement);
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(3);
  EXPECT_TRUE(cluster[1].voting());

  std::swap(paused, cluster.hub(1).agreement);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].displaced());
  EXPECT_FALSE(cluster[1].voting());
  std::swap(paused, cluster.hub(1).agreement);
  cluster.Run(1);
  EXPECT_FALSE(cluster[1].displaced());
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Recovery, TwoMachinesThatLearnTheSamePastAnnounceDifferentEpochs) {
  std::set<std::uint64_t> announced;
  for (const MachineId machine : {0, 1, 127}) {
    ScriptedCluster cluster(3, 3);
    cluster.Boot();
    cluster.Start(1, DiskTrust::kNone, machine);
    cluster.Run(3);
    EXPECT_TRUE(cluster[1].voting());
    proto::AcceptorRecord record;
    ASSERT_TRUE(record.ParseFromString(cluster.hub(1).disk.acceptor));
    announced.insert(record.epoch());
  }
  EXPECT_EQ(announced.size(), 3);
}

TEST(Recovery, EachNewDiskAnnouncesALaterEpoch) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  std::uint64_t last = 0;
  for (int life = 0; life < 3; ++life) {
    cluster.Start(1, DiskTrust::kNone);
    cluster.Run(3);
    EXPECT_TRUE(cluster[1].voting());
    proto::AcceptorRecord record;
    ASSERT_TRUE(record.ParseFromString(cluster.hub(1).disk.acceptor));
    EXPECT_GT(record.epoch(), last);
    last = record.epoch();
  }
}

TEST(Recovery, TwoRegionsThatGoBackToReplacedDisksWaitForOneThatVoted) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  std::vector<JournalContents> replaced;
  for (const RegionId region : {0, 1}) {
    replaced.push_back(cluster.hub(region).disk);
    cluster.Start(region, DiskTrust::kNone, 1);
    cluster.Run(5);
  }
  for (const RegionId region : {0, 1}) std::swap(replaced[region], cluster.hub(region).disk);
  for (const RegionId region : {0, 1}) cluster.Start(region, DiskTrust::kMaybeOld, 0);
  cluster.Run(30);
  EXPECT_FALSE(cluster[0].voting() || cluster[1].voting());
  EXPECT_THAT(cluster[0].waiting_for(), testing::HasSubstr("empty or replaced disks"));

  cluster.hub(1).disk = replaced[1];
  cluster.Start(1, DiskTrust::kMaybeOld, 1);
  cluster.Run(10);
  ASSERT_TRUE(cluster[1].Vouch(cluster.now()).ok());
  cluster.Run(10);
  EXPECT_TRUE(cluster[0].voting() && cluster[1].voting());
}

// Each head beside the other's spare would be a majority.
TEST(Recovery, WithTwoReplicasOnlyTheFirstMachineBecomesTheHead) {
  ScriptedCluster cluster(2, 2);
  cluster.Boot();
  cluster.Propose(0, 7);
  cluster.Run(1);
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(30);
  EXPECT_FALSE(cluster[1].voting());
  EXPECT_THAT(cluster[1].waiting_for(), HasSubstr("no spare can take stripe 0"));

  cluster.Start(1, DiskTrust::kNone, 0);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
  EXPECT_THAT(cluster.Names(1), ElementsAre(7));
}

TEST(Recovery, WithTwoReplicasASpareThatIsAlreadyTheHeadGoesOn) {
  ScriptedCluster cluster(2, 2);
  cluster.Boot();
  constexpr std::uint64_t kOfMachine1 = kMaxStripes + kMaxSpares + 1;
  proto::AcceptorRecord record;
  ASSERT_TRUE(record.ParseFromString(cluster.hub(1).disk.acceptor));
  record.set_epoch(kOfMachine1);
  record.set_crash_vector(1, kOfMachine1);
  record.set_tenure(kOfMachine1);
  record.mutable_tenures()->Resize(2, 0);
  record.set_tenures(1, kOfMachine1);
  cluster.hub(1).disk.acceptor = record.SerializeAsString();
  cluster.Start(1, DiskTrust::kMaybeOld, 1);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Recovery, AProvenDiskNeedsNoQuorum) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  cluster.Stop(0);
  cluster.Start(1, DiskTrust::kCurrent);
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Recovery, ALedgerShorterThanItsRecordSaysIsNoProof) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  cluster.Propose(0, 8);
  cluster.Run(1);
  cluster.hub(1).disk.manifests.clear();
  cluster.Start(1, DiskTrust::kCurrent);
  cluster.loses = [](RegionId from, RegionId, const auto& message) {
    EXPECT_TRUE(from != 1 || message.has_fetch());
    return message.has_entries();
  };
  cluster.Run(5);
  EXPECT_FALSE(cluster[1].voting());
  cluster.loses = nullptr;
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
  EXPECT_THAT(cluster.Names(1), ElementsAre(7, 8));
}

TEST(Recovery, NobodyCanVouchForALedgerThatLacksEntries) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  cluster.Propose(0, 8);
  cluster.Run(1);
  cluster.hub(1).disk.manifests.clear();
  cluster.Start(1, DiskTrust::kMaybeOld);
  EXPECT_FALSE(cluster[1].may_be_vouched_for());
}

TEST(Recovery, AnEmptyDiskBesideAnOldOneWaitsRatherThanForgets) {
  ScriptedCluster cluster(3, 3);
  cluster.hub(1).disk = ChooseWithoutTheThird(cluster);
  cluster.Start(0, DiskTrust::kNone);
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Start(2, DiskTrust::kMaybeOld);
  cluster.Run(30);
  for (const RegionId region : {0, 1, 2}) {
    EXPECT_FALSE(cluster[region].recovered());
    EXPECT_THAT(cluster[region].waiting_for(), HasSubstr("headwater vouch"));
  }
}

TEST(Recovery, SurvivesAPowerCutThatDestroysOneDiskOfThree) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  cluster.Start(0, DiskTrust::kNone);
  cluster.Start(1, DiskTrust::kMaybeOld);
  cluster.Start(2, DiskTrust::kMaybeOld);
  cluster.Run(5);
  for (const RegionId region : {1, 2}) ASSERT_TRUE(cluster[region].Vouch(cluster.now()).ok());
  cluster.Run(5);
  EXPECT_TRUE(cluster[0].voting());
  EXPECT_THAT(cluster.Names(0), ElementsAre(7));
}

TEST(Recovery, AHubWithSparesTakesAWordInEveryRound) {
  for (int rounds = 0; rounds < 3; ++rounds) {
    ScriptedCluster cluster(3, 3);
    cluster.Boot();
    cluster.loses = [left = rounds](RegionId from, RegionId, const Message& message) mutable {
      return from == 2 && message.has_testimony() && --left < 0;
    };
    cluster.Start(1, DiskTrust::kMaybeOld, 0);
    cluster.Run(5);
    ASSERT_FALSE(cluster[1].voting());
    EXPECT_TRUE(cluster[1].may_be_vouched_for()) << rounds;
    ASSERT_TRUE(cluster[1].Vouch(cluster.now()).ok()) << rounds;
    cluster.Run(5);
    EXPECT_TRUE(cluster[1].voting()) << rounds;
  }
}

TEST(Recovery, ASpareNamesNoTenureThatItsRestartWouldForget) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  std::uint64_t named = 0;
  cluster.loses = [&](RegionId from, RegionId, const Message& message) {
    if (from != 1 || message.tenures().empty()) return false;
    named = message.tenures(1);
    proto::AcceptorRecord record;
    EXPECT_TRUE(record.ParseFromString(cluster.hub(1).trusted_record));
    EXPECT_EQ(record.tenure(), named);
    return false;
  };
  cluster.Start(1, DiskTrust::kNone, 1);
  cluster.Run(5);
  EXPECT_GT(named, 0);
}

TEST(Recovery, EmptyDisksNeverStartANewRun) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  cluster.Start(0, DiskTrust::kNone);
  cluster.Start(1, DiskTrust::kNone);
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(30);
  EXPECT_EQ(cluster[2].leader(), std::nullopt);
  EXPECT_THAT(cluster[0].waiting_for(), HasSubstr("empty or damaged disks"));
}

TEST(Recovery, ASecondFormatCountsAsAnEmptyDisk) {
  ScriptedCluster cluster(3, 3);
  ChooseWithoutTheThird(cluster);
  cluster.Start(1, DiskTrust::kFormatted);
  cluster.Run(5);
  EXPECT_FALSE(cluster[1].voting());
  cluster.Start(2, DiskTrust::kCurrent);
  cluster.Run(5);
  EXPECT_TRUE(cluster[1].voting());
}

TEST(Recovery, AFirstStartWaitsForALateReplicaAndOutlastsARestart) {
  ScriptedCluster cluster(3, 3);
  for (const RegionId region : {1, 2}) cluster.Start(region, DiskTrust::kFormatted);
  cluster.Run(60);
  EXPECT_THAT(cluster[2].waiting_for(), HasSubstr("the first start needs to hear from region 0,"));
  cluster.Start(1, DiskTrust::kCurrent);
  cluster.Start(0, DiskTrust::kFormatted);
  cluster.Run(1);
  for (const RegionId region : {0, 1, 2}) EXPECT_TRUE(cluster[region].voting());
}

TEST(Recovery, WaitsForTheBytesBehindTheLedger) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.hub(2).holds_base = false;
  cluster.Start(2, DiskTrust::kNone);
  cluster.Run(10);
  EXPECT_FALSE(cluster[2].voting());
  cluster.hub(2).holds_base = true;
  cluster.Run(0.05);
  EXPECT_TRUE(cluster[2].voting());
}

TEST(Recovery, DropsItsOwnVoteForALostPayloadIfOthersProveItUnchosen) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.hub(0).lacks = cluster.hub(1).lacks = {7};
  cluster.Propose(0, 7);
  cluster.Run(1);
  ASSERT_TRUE(cluster[2].pinned());
  cluster.hub(2).lacks = {7};
  cluster.Start(2, DiskTrust::kMaybeOld);
  cluster.Run(2);
  EXPECT_TRUE(cluster[2].voting());
  EXPECT_EQ(cluster[2].pinned(), nullptr);
}

TEST(Recovery, SurvivesAPowerCutThatDamagesTheOnlyCopyOfAnUnchosenPayload) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.hub(0).lacks = cluster.hub(1).lacks = {7};
  cluster.Propose(0, 7);
  cluster.Run(1);
  cluster.hub(2).lacks = {7};
  for (const RegionId region : {0, 1, 2}) cluster.Start(region, DiskTrust::kMaybeOld);
  cluster.Run(5);
  for (const RegionId region : {0, 1}) ASSERT_TRUE(cluster[region].Vouch(cluster.now()).ok());
  cluster.Run(5);
  for (const RegionId region : {0, 1, 2}) EXPECT_EQ(cluster[region].waiting_for(), "");
}

TEST(Recovery, AHubThatDoesNotVoteTrustsOnlyALeaderWithAMajority) {
  ScriptedCluster cluster(4, 3);
  cluster.Boot();
  cluster.loses = [](RegionId from, RegionId to, const Message&) {
    return (from % 3 == 0) != (to % 3 == 0);  // Hubs 0 and 3 are cut off from the others.
  };
  cluster.Start(3, DiskTrust::kMaybeOld);
  cluster.Run(1.8);
  EXPECT_EQ(cluster[3].leader(), 0);
  EXPECT_FALSE(cluster[3].recovered());
  cluster.loses = nullptr;
  cluster.Run(4);
  EXPECT_TRUE(cluster[3].recovered());
  EXPECT_FALSE(cluster[3].voting());
}

// The pigeonhole argument behind the replies rule, for every size and every mix of replies.
TEST(Quorum, EnoughRepliesHoldOneThatRemembersEachMajority) {
  for (std::uint32_t size = 1; size <= 8; ++size) {
    const paxos::Quorum quorum{std::vector<RegionId>(size)};
    EXPECT_EQ(quorum.Shortfall({.intact = size - quorum.rollbacks(), .blank = quorum.rollbacks()}),
              0);
    EXPECT_EQ(quorum.Shortfall({.restarted = size}), 0);
    for (std::uint32_t mix = 0; mix < 9 * 9 * 9; ++mix) {
      const paxos::DiskCount replies{mix % 9, mix / 9 % 9, mix / 81};
      const std::uint32_t valid = replies.intact + replies.restarted;
      if (valid + replies.blank > size || quorum.Shortfall(replies) > 0) continue;
      EXPECT_GT(valid - std::min(quorum.rollbacks(), replies.restarted) + quorum.majority(), size);
    }
  }
}

TEST(Witnessing, AVoteThatNoWorkerHasSeenDoesNotCountAndItsLeaderLeadsOn) {
  for (const RegionId lonely : {0, 1}) {
    ScriptedCluster cluster(3, 3);
    cluster.Boot();
    cluster.hub(2).lacks = {7};
    cluster.hub(lonely).witnesses_answer = false;
    cluster.Propose(0, 7);
    cluster.Run(5);
    EXPECT_TRUE(cluster.Names(0).empty());
    EXPECT_TRUE(cluster[0].leading());
    cluster.hub(lonely).witnesses_answer = true;
    cluster.Run(1);
    EXPECT_THAT(cluster.Names(0), ElementsAre(7));
  }
}

TEST(Witnessing, AHeadThatLacksAWorkerNeitherPromisesNorTestifies) {
  ScriptedCluster cluster(3, 3);
  cluster.Boot();
  cluster.hub(1).witnesses_answer = cluster.hub(1).has_witnesses = false;
  cluster.Start(0, DiskTrust::kMaybeOld);
  cluster.Run(10);
  EXPECT_THAT(cluster.TakeTranscript(), testing::Not(HasSubstr("1 fsyncs")));
  EXPECT_FALSE(cluster[0].voting() || cluster[2].leader());
  cluster.hub(1).witnesses_answer = true;
  cluster.Run(5);
  EXPECT_TRUE(cluster[0].voting() && cluster[2].leader());
}

}  // namespace
}  // namespace headwater
