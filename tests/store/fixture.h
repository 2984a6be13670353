// What the store's tests share.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "base/digest.h"
#include "store/fake_disk.h"
#include "store/store.h"

namespace headwater {

inline const Path kData = "/data";
inline const Path kRuntime = "/runtime";
inline const DiskOwner kOwner{"run", "north", "north, south"};

inline std::vector<std::string> Manifests(std::size_t count) {
  std::vector<std::string> manifests;
  while (manifests.size() < count) {
    manifests.push_back(std::string(manifests.size() * 7 % 40, 'm') +
                        std::to_string(manifests.size()));
  }
  return manifests;
}

inline PayloadId StepId(std::uint64_t version) {
  return {.name = {7, version}, .kind = PayloadKind::kStep, .version = version, .shards = 3};
}

inline Bytes ShardOf(std::uint64_t version, std::uint32_t shard) {
  return CopyBytes(AsBytes(std::string(std::size_t{shard} * 20, static_cast<char>('a' + version))));
}

inline Result<SealedPayload> PutAndSeal(PayloadStore& payloads, std::uint64_t version) {
  for (const std::uint32_t shard : {2, 0, 1}) {
    const Status put = payloads.Put(StepId(version), shard, ShardOf(version, shard));
    if (!put.ok()) return put.error();
  }
  return payloads.Seal(StepId(version).name);
}

// Every shard that is listed must read back as it was written. Returns the sealed versions.
inline std::vector<std::uint64_t> CheckPayloads(PayloadStore& payloads) {
  std::vector<std::uint64_t> sealed;
  for (const StoredPayload& stored : payloads.List()) {
    for (std::uint32_t shard = 0; shard < stored.id.shards; ++shard) {
      const auto bytes = payloads.Get(stored.id.name, shard);
      EXPECT_EQ(bytes.ok(), stored.present[shard]);
      EXPECT_TRUE(bytes.ok() ? *bytes == ShardOf(stored.id.version, shard) : !stored.sealed);
    }
    if (stored.sealed) sealed.push_back(stored.id.version);
  }
  return sealed;
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() { spdlog::set_level(spdlog::level::off); }

  JournalContents Restart() {
    store_.reset();
    store_ = *Store::Open(kData, kRuntime, kOwner, disk_);
    return store_->TakeContents();
  }
  JournalContents Reboot() {
    disk_.LosePower();
    disk_.Restore(kRuntime, {});
    return Restart();
  }
  // A recovered hub with three entries and one step.
  void Populate() {
    ASSERT_TRUE(Store::Format(kData, kOwner, disk_).ok());
    Restart();
    store_->journal().SaveAcceptor("vote", true);
    store_->journal().AppendManifests(Manifests(3));
    ASSERT_TRUE(PutAndSeal(store_->payloads(), 1).ok());
  }

  // Flips a bit in the first place where the file has this text.
  void Flip(const Path& path, const std::string& text) {
    Bytes& bytes = disk_.bytes(path);
    bytes.at(TextOf(bytes).find(text)) ^= std::byte{1};
  }
  // Returns whether `work` made more calls to the disk than that, and so was cut short.
  bool CrashesAfter(int calls, const std::function<void()>& work) {
    disk_.fails = [&](std::string_view) { return calls-- == 0 ? throw Crash() : false; };
    try {
      work();
    } catch (const Crash&) {
      calls = -1;
    }
    disk_.fails = [](std::string_view) { return false; };
    return calls < 0;
  }

  FakeDisk disk_;
  std::unique_ptr<Store> store_;
};

}  // namespace headwater
