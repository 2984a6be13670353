// The PayloadStore on a folder: one file for each payload.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "store/records.h"
#include "store/storage.h"
#include "store/sync_pace.h"

namespace headwater {

struct ShardPlace {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  Digest digest;
  bool durable = false;  // In the .sealed file, and not in the .part.
};

// A file is NAME.part until its bytes are fsynced, and NAME.sealed from then on. A repair writes
// NAME.part beside the damaged file, and replaces that only once it is whole.
class DiskPayloads final : public PayloadStore {
 public:
  enum class Access { kReadOnly, kReadWrite };

  // `mark` names the run.
  DiskPayloads(FileSystem& files, Path folder, const Digest& mark, Access access);

  // Checks every file, if it is only for reading. A hub's start checks the newest checkpoint and
  // what follows it, and leaves the shards of older files to Get and Scrub. With `only_marked`, it
  // sets aside those that don't name this run.
  Status Load(bool only_marked);
  // Checks one sealed file, in place of Load.
  Status LoadSealed(const Digest& name) { return LoadFile(PathOf(name, true), false); }
  // Whether any sealed file is of a version after the first. It reads only labels.
  Result<bool> HasTrainedVersion();
  // Deletes every payload, in place of Load.
  Status Clear();
  // Moves to another such folder the sealed payloads that it lacks. Call nothing afterwards.
  Status MoveSealed(const Path& folder);
  // What Load found wrong in sealed payloads.
  [[nodiscard]] const std::vector<std::string>& damage() const { return damage_; }

  std::vector<StoredPayload> List() override;
  Status Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) override;
  Result<SealedPayload> Seal(const Digest& name) override;
  Result<Bytes> Get(const Digest& name, std::uint32_t shard) override;
  void Remove(const Digest& name) override;
  Result<Scrubbed> Scrub(const Digest& name, std::uint64_t from) override;
  std::optional<StoredPayload> Recheck(const Digest& name) override;
  void SetAside(const Digest& name) override;
  void ClearAside() override;

 private:
  struct Payload;

  struct FoundFile {
    std::shared_ptr<Payload> payload;  // Null if the file doesn't say which payload it is.
    Status unread;                     // A read that failed.
  };

  // It leaves shards of over `most_bytes` unchecked.
  Result<FoundFile> ReadFile(const Path& path, std::uint64_t most_bytes = UINT64_MAX);
  // It reads the file, unless that was `skimmed`.
  Status LoadFile(const Path& path, bool only_marked,
                  const std::shared_ptr<Payload>& skimmed = nullptr);
  // By name, the files before the newest checkpoint whose headers are all sound.
  std::map<std::string, std::shared_ptr<Payload>> SkimOlder(const std::vector<std::string>& names);
  void NoteSize(const Payload& payload);
  Status MoveAside(const Path& path);
  Status RemoveAll(std::initializer_list<std::string_view> extensions);
  // Calls `with_files` when no other call can change the payload, and then forgets the payload.
  void Close(const Digest& name, const std::function<Status()>& with_files);
  [[nodiscard]] Bytes Label(const Payload& payload) const;
  Result<ShardPlace> Write(Payload& payload, const RecordHeader& header, ByteView bytes);
  Status Rewrite(const Path& path, const Payload& found);
  Status Create(Payload& payload);
  // After a failure the payload is given up, since a later sync would say nothing of these bytes.
  Status SyncWritten(Payload& payload);
  Status Sync(Payload& payload);
  std::shared_ptr<Payload> Find(const Digest& name);
  std::shared_ptr<Payload> FindOrAdd(const PayloadId& id);
  [[nodiscard]] Path PathOf(const Digest& name, bool sealed) const;

  FileSystem& files_;
  const Path folder_;
  const Digest mark_;
  const Access access_;
  std::vector<std::string> damage_;
  std::atomic<std::uint64_t> checkpoint_bytes_ = 0;  // Zero until a payload has shown it.
  SyncPace sync_pace_;

  std::mutex mutex_;  // Guards the map, and is never held across a call to the disk.
  std::map<Digest, std::shared_ptr<Payload>> payloads_;
};

}  // namespace headwater
