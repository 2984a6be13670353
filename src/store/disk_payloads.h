// The PayloadStore on a folder: one file for each payload.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "store/file_system.h"
#include "store/storage.h"

namespace headwater {

// A file is NAME.part until its bytes are fsynced, and NAME.sealed from then on.
class DiskPayloads final : public PayloadStore {
 public:
  enum class Access { kReadOnly, kReadWrite };

  DiskPayloads(FileSystem& files, Path folder, Access access);

  // Checks every file. With write access, it keeps only the shards that pass.
  Status Load();
  // Deletes every payload, in place of Load.
  Status Clear();
  // What Load found wrong in sealed payloads.
  [[nodiscard]] const std::vector<std::string>& damage() const { return damage_; }

  std::vector<StoredPayload> List() override;
  Status Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) override;
  Result<SealedPayload> Seal(const Digest& name) override;
  Result<Bytes> Get(const Digest& name, std::uint32_t shard) override;
  void Remove(const Digest& name) override;

 private:
  struct Payload;

  Status LoadFile(const Path& path);
  Status Rewrite(const Path& path, const Payload& found);
  Status Create(Payload& payload);
  Status Sync(Payload& payload);
  std::shared_ptr<Payload> Find(const Digest& name);
  std::shared_ptr<Payload> FindOrAdd(const PayloadId& id);
  [[nodiscard]] Path PathOf(const Digest& name, bool sealed) const;

  FileSystem& files_;
  const Path folder_;
  const Access access_;
  std::vector<std::string> damage_;

  std::mutex mutex_;  // Guards the map, and is never held across a call to the disk.
  std::map<Digest, std::shared_ptr<Payload>> payloads_;
};

}  // namespace headwater
