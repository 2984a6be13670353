// The store on a disk that fails and loses power.
#include <set>

#include "store/fixture.h"

namespace headwater {
namespace {

// A hub that writes at random, and remembers what it was told is durable.
class Workload {
 public:
  explicit Workload(std::uint64_t seed) : random_(seed), disk_(seed) {
    EXPECT_TRUE(Store::Format(kData, kOwner, disk_).ok());
    (*Store::Open(kData, kRuntime, kOwner, disk_))->journal().SaveAcceptor("0", true);
    disk_.fails = [this](std::string_view) {
      if (random_() % 60 == 0) throw Crash();
      return random_() % 12 == 0;
    };
  }

  // From a start to a crash, which is a loss of power half of the time.
  void Live() {
    try {
      const auto store = Store::Open(kData, kRuntime, kOwner, disk_);
      if (!store.ok()) return;
      Check(**store);
      while (true) Write(**store);
    } catch (const Crash&) {
      if (random_() % 2 == 0) return;
      disk_.LosePower();
      disk_.Restore(kRuntime, {});
      may_be_current_ = false;
    }
  }

  [[nodiscard]] std::size_t entries() const { return entries_; }

 private:
  // What a start shows counts as durable from then on.
  void Check(Store& store) {
    const JournalContents contents = store.TakeContents();
    ASSERT_TRUE(contents.trust == DiskTrust::kMaybeOld ||
                (contents.trust == DiskTrust::kCurrent && may_be_current_));
    ASSERT_GE(contents.manifests.size(), entries_);
    entries_ = contents.manifests.size();
    ASSERT_EQ(contents.manifests, Manifests(entries_));
    ASSERT_THAT(std::stoi(contents.acceptor), testing::AnyOf(vote_, vote_ + 1));
    vote_ = std::stoi(contents.acceptor);
    const std::vector<std::uint64_t> sealed = CheckPayloads(store.payloads());
    ASSERT_THAT(sealed, testing::IsSupersetOf(sealed_));
    sealed_.insert(sealed.begin(), sealed.end());
  }

  void Write(Store& store) {
    const std::uint64_t version = random_() % 6;
    switch (random_() % 4) {
      case 0:
        may_be_current_ = true;
        store.journal().SaveAcceptor(std::to_string(vote_ + 1), true);
        ++vote_;
        return;
      case 1: {
        const std::vector<std::string> all = Manifests(entries_ + 1 + random_() % 3);
        store.journal().AppendManifests(std::span(all).subspan(entries_));
        entries_ = all.size();
        return;
      }
      case 2:
        if (PutAndSeal(store.payloads(), version).ok()) sealed_.insert(version);
        return;
      default:
        sealed_.erase(version);
        store.payloads().Remove(StepId(version).name);
    }
  }

  std::mt19937_64 random_;
  FakeDisk disk_;
  std::size_t entries_ = 0;
  int vote_ = 0;
  std::set<std::uint64_t> sealed_;
  bool may_be_current_ = true;
};

TEST_F(StoreTest, WhatWasAcknowledgedSurvivesFailedCallsCrashesAndPowerLoss) {
  std::size_t entries = 0;
  for (std::uint64_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Workload workload(seed);
    for (int life = 0; life < 30 && !HasFailure(); ++life) workload.Live();
    entries += workload.entries();
  }
  EXPECT_GT(entries, 10'000);
}

TEST_F(StoreTest, ACrashAtAnyCallLeavesTheDiskCurrent) {
  Populate();
  for (int calls = 0; calls < 40; ++calls) {
    disk_.fails = [left = calls](std::string_view) mutable {
      return left-- == 0 ? throw Crash() : false;
    };
    EXPECT_THROW(for (Restart();;) store_->journal().AppendManifests(Manifests(1)), Crash);
    disk_.fails = [](std::string_view) { return false; };
    EXPECT_EQ(Restart().trust, DiskTrust::kCurrent) << calls;
  }
}

TEST_F(StoreTest, APayloadWhoseFsyncFailedIsWrittenAgainBeforeItIsSealed) {
  Populate();
  disk_.fails = [](std::string_view call) { return call == "sync"; };
  EXPECT_FALSE(PutAndSeal(store_->payloads(), 2).ok());
  disk_.fails = [](std::string_view) { return false; };
  EXPECT_FALSE(store_->payloads().Seal(StepId(2).name).ok());
  Restart();
  ASSERT_TRUE(store_->payloads().Seal(StepId(2).name).ok());
  Reboot();
  EXPECT_THAT(CheckPayloads(store_->payloads()), testing::ElementsAre(1, 2));
}

TEST(Payloads, AModelIsSyncedInPartsAndAFailedPartGivesItUp) {
  for (const bool fails : {false, true}) {
    FakeDisk disk;
    ASSERT_TRUE(Store::Format(kData, kOwner, disk).ok());
    const auto store = Store::Open(kData, kRuntime, kOwner, disk);
    PayloadStore& payloads = (*store)->payloads();
    const PayloadId id{DigestOf(AsBytes("model")), PayloadKind::kCheckpoint, 7, 128};
    int syncs = 0;
    disk.fails = [&](std::string_view call) { return call == "sync" && ++syncs == 1 && fails; };
    for (std::uint32_t shard = 0; shard < id.shards; ++shard)
      EXPECT_EQ(payloads.Put(id, shard, AsBytes("values")).ok(), !fails || shard < 4) << shard;
    EXPECT_GE(syncs, 1);
    EXPECT_EQ(payloads.Seal(id.name).ok(), !fails);
  }
}

TEST(SyncPace, PartsGrowToWhatTheDiskSyncsInASecond) {
  const auto syncs = [](SyncPace& pace, double latency_s, double bytes_per_s) {
    constexpr std::uint32_t kShards = 64;
    int count = 0;
    SyncPace::Unsynced part;
    for (std::uint32_t shard = 1; shard <= kShards; ++shard) {
      part = {part.bytes + 100'000'000, part.shards + 1};
      if (shard < kShards && !pace.IsDue(part, kShards)) continue;
      pace.OnSync(part, FromSeconds(latency_s + static_cast<double>(part.bytes) / bytes_per_s));
      part = {};
      ++count;
    }
    return count;
  };
  SyncPace pace;
  EXPECT_EQ(syncs(pace, 0.2, 1e12), 4);
  SyncPace ordinary;
  EXPECT_EQ(syncs(ordinary, 0.005, 250e6), 22);
  EXPECT_EQ(syncs(ordinary, 5, 1e12), 32);
}

}  // namespace
}  // namespace headwater
