#include "store/disk_payloads.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/digest.h"
#include "base/try.h"
#include "store/records.h"

namespace headwater {
namespace {

constexpr std::string_view kPart = ".part";
constexpr std::string_view kSealed = ".sealed";
constexpr std::uint32_t kMaxShards = 1 << 16;
// A shard's tag is its number.
constexpr std::uint64_t kIdTag = ~std::uint64_t{0};

struct StoredId {
  Digest name;
  std::uint64_t version = 0;
  std::uint32_t kind = 0;
  std::uint32_t shards = 0;

  friend bool operator==(const StoredId&, const StoredId&) = default;
};

StoredId ToStored(const PayloadId& id) {
  return {id.name, id.version, static_cast<std::uint32_t>(id.kind), id.shards};
}

struct Place {
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  Digest digest;
};

bool IsPayloadFile(const Path& path) {
  return path.extension() == kPart || path.extension() == kSealed;
}

Error Refusal(ErrorCode code, const Digest& name, std::string_view what) {
  return {code, fmt::format("payload {} {}", name.Hex(), what)};
}

Result<Bytes> ReadShard(File& file, const Place& place, const Digest& name) {
  Bytes bytes(place.bytes);
  const Status read = file.Read(place.offset, bytes);
  if (!read.ok() && read.error().code == ErrorCode::kUnavailable) return read.error();
  if (!read.ok()) return Error{ErrorCode::kCorrupt, read.error().message};
  if (DigestOf(bytes) != place.digest) {
    return Refusal(ErrorCode::kCorrupt, name, "has a shard that fails its checksum");
  }
  return bytes;
}

}  // namespace

struct DiskPayloads::Payload {
  explicit Payload(const PayloadId& id) : id(id), shards(id.shards) {}

  // Empty while a shard is missing.
  [[nodiscard]] std::optional<SealedPayload> Summary() const {
    SealedPayload summary;
    std::vector<Digest> digests;
    for (const std::optional<Place>& place : shards) {
      if (!place) return std::nullopt;
      digests.push_back(place->digest);
      summary.bytes += place->bytes;
    }
    summary.digest = DigestOfParts(digests);
    return summary;
  }

  const PayloadId id;
  // Taken first, by whoever changes the file. Get takes only the other, so that serving a shard
  // doesn't wait for an fsync.
  std::mutex writing;
  std::unique_ptr<File> writer;
  std::uint64_t end = 0;
  bool closed = false;  // Removed, or its fsync failed.

  std::mutex mutex;  // Changing the fields below takes both locks.
  Path path;
  std::vector<std::optional<Place>> shards;
  std::optional<SealedPayload> sealed;
};

DiskPayloads::DiskPayloads(FileSystem& files, Path folder, Access access)
    : files_(files), folder_(std::move(folder)), access_(access) {}

Status DiskPayloads::Load() {
  const auto names = files_.List(folder_);
  if (!names.ok() && names.error().code == ErrorCode::kNotFound) return {};
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (IsPayloadFile(name)) HW_TRY(LoadFile(folder_ / name));
  }
  // A sealed name proves that its bytes were fsynced, but the name itself may not have been.
  return access_ == Access::kReadWrite ? files_.SyncFolder(folder_) : Status();
}

Status DiskPayloads::Clear() {
  const auto names = files_.List(folder_);
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (IsPayloadFile(name)) HW_TRY(files_.Remove(folder_ / name));
  }
  return files_.SyncFolder(folder_);
}

Status DiskPayloads::LoadFile(const Path& path) {
  auto reader = RecordReader::Open(files_, path, PayloadFileKind(path));
  HW_TRY(reader);
  const bool named_sealed = path.extension() == kSealed;
  const auto id = ValueOf<StoredId>(reader->Expect(kIdTag).value_or(Bytes()));
  if (!id || id->shards > kMaxShards || path != PathOf(id->name, named_sealed)) {
    if (named_sealed) damage_.push_back(fmt::format("{} has a bad header", path.string()));
    return access_ == Access::kReadWrite ? files_.Remove(path) : Status();
  }

  const auto payload = std::make_shared<Payload>(
      PayloadId{id->name, static_cast<PayloadKind>(id->kind), id->version, id->shards});
  payload->path = path;
  while (const std::optional<Record> record = reader->Next()) {
    if (!record->body || record->header.tag >= id->shards) continue;
    payload->shards[record->header.tag] = {record->body_offset, record->header.bytes,
                                           record->header.digest};
  }
  if (named_sealed) payload->sealed = payload->Summary();
  if (named_sealed && !payload->sealed) {
    damage_.push_back(fmt::format("{} has shards that fail their checksums", path.string()));
  }
  if (!payload->sealed && access_ == Access::kReadWrite) return Rewrite(path, *payload);
  if (payload->sealed || !payloads_.contains(id->name)) payloads_[id->name] = payload;
  return {};
}

// Copies the good shards to a new file. The old one's bytes may be only in the page cache, left by
// an fsync that failed, and a second fsync would not write them.
Status DiskPayloads::Rewrite(const Path& path, const Payload& found) {
  const auto old = files_.Open(path, OpenMode::kRead);
  HW_TRY(old);
  HW_TRY(files_.Remove(path));
  for (std::uint32_t shard = 0; shard < found.id.shards; ++shard) {
    const std::optional<Place>& place = found.shards[shard];
    if (!place) continue;
    const auto bytes = ReadShard(**old, *place, found.id.name);
    if (bytes.ok() && !Put(found.id, shard, *bytes).ok()) break;
  }
  return {};
}

std::vector<StoredPayload> DiskPayloads::List() {
  std::vector<StoredPayload> list;
  std::unique_lock lock(mutex_);
  const auto payloads = payloads_;
  lock.unlock();
  for (const auto& [name, payload] : payloads) {
    const std::lock_guard payload_lock(payload->mutex);
    StoredPayload& stored = list.emplace_back(StoredPayload{payload->id, {}, payload->sealed});
    for (const auto& place : payload->shards) stored.present.push_back(place.has_value());
  }
  return list;
}

Status DiskPayloads::Put(const PayloadId& id, std::uint32_t shard, ByteView bytes) {
  if (access_ == Access::kReadOnly) return Refusal(ErrorCode::kRefused, id.name, "is read-only");
  if (shard >= id.shards || id.shards > kMaxShards) {
    return Refusal(ErrorCode::kInvalid, id.name, fmt::format("has no shard {}", shard));
  }
  const RecordHeader header =
      RecordHeader::For(PayloadFileKind(PathOf(id.name, false)), shard, bytes);
  const std::shared_ptr<Payload> payload = FindOrAdd(id);
  const std::lock_guard writing(payload->writing);
  if (ToStored(payload->id) != ToStored(id)) {
    return Refusal(ErrorCode::kInvalid, id.name, "is stored with another kind, version or size");
  }
  if (payload->closed) return Refusal(ErrorCode::kIo, id.name, "was given up");
  if (payload->shards[shard]) return {};
  if (!payload->writer) HW_TRY(Create(*payload));

  const std::uint64_t offset = payload->end + sizeof(header);
  HW_TRY(payload->writer->Write(payload->end, ViewOf(header)));
  HW_TRY(payload->writer->Write(offset, bytes));
  payload->end = offset + bytes.size();
  const std::lock_guard lock(payload->mutex);
  payload->shards[shard] = {offset, bytes.size(), header.digest};
  return {};
}

Status DiskPayloads::Create(Payload& payload) {
  const FileKind kind = PayloadFileKind(payload.path);
  Bytes start = Preamble(kind);
  AppendRecord(kind, kIdTag, ViewOf(ToStored(payload.id)), start);
  auto file = files_.Open(payload.path, OpenMode::kCreate);
  HW_TRY(file);
  HW_TRY((*file)->Write(0, start));
  payload.writer = *std::move(file);
  payload.end = start.size();
  return {};
}

Result<SealedPayload> DiskPayloads::Seal(const Digest& name) {
  if (access_ == Access::kReadOnly) return Refusal(ErrorCode::kRefused, name, "is read-only");
  const std::shared_ptr<Payload> payload = Find(name);
  if (!payload) return Refusal(ErrorCode::kNotFound, name, "is not stored");
  const std::lock_guard writing(payload->writing);
  if (payload->closed) return Refusal(ErrorCode::kIo, name, "was given up");
  const std::optional<SealedPayload> summary = payload->Summary();
  if (!summary) return Refusal(ErrorCode::kInvalid, name, "lacks shards");
  if (payload->sealed) return *summary;

  const Status synced = Sync(*payload);
  payload->writer.reset();
  payload->closed = !synced.ok();
  HW_TRY(synced);
  const std::lock_guard lock(payload->mutex);
  payload->sealed = summary;
  return *summary;
}

Status DiskPayloads::Sync(Payload& payload) {
  HW_TRY(payload.writer->Sync());
  {
    const std::lock_guard lock(payload.mutex);
    HW_TRY(files_.Rename(payload.path, PathOf(payload.id.name, true)));
    payload.path = PathOf(payload.id.name, true);
  }
  return files_.SyncFolder(folder_);
}

Result<Bytes> DiskPayloads::Get(const Digest& name, std::uint32_t shard) {
  const std::shared_ptr<Payload> payload = Find(name);
  if (!payload) return Refusal(ErrorCode::kNotFound, name, "is not stored");
  std::unique_lock lock(payload->mutex);
  const auto place = shard < payload->id.shards ? payload->shards[shard] : std::nullopt;
  if (!place) return Refusal(ErrorCode::kNotFound, name, fmt::format("lacks shard {}", shard));
  const auto file = files_.Open(payload->path, OpenMode::kRead);
  lock.unlock();
  HW_TRY(file);
  return ReadShard(**file, *place, name);
}

// The name stays taken until the file is gone, so that a new Put of it can't lose its file.
void DiskPayloads::Remove(const Digest& name) {
  const std::shared_ptr<Payload> payload = Find(name);
  if (!payload || access_ == Access::kReadOnly) return;
  const std::lock_guard writing(payload->writing);
  if (Find(name) != payload) return;
  payload->closed = true;
  payload->writer.reset();
  if (const Status removed = files_.Remove(payload->path); !removed.ok()) {
    spdlog::warn("{}", removed.error().message);
  }
  const std::lock_guard lock(mutex_);
  payloads_.erase(name);
}

std::shared_ptr<DiskPayloads::Payload> DiskPayloads::Find(const Digest& name) {
  const std::lock_guard lock(mutex_);
  const auto found = payloads_.find(name);
  return found == payloads_.end() ? nullptr : found->second;
}

std::shared_ptr<DiskPayloads::Payload> DiskPayloads::FindOrAdd(const PayloadId& id) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Payload>& payload = payloads_[id.name];
  if (!payload) {
    payload = std::make_shared<Payload>(id);
    payload->path = PathOf(id.name, false);
  }
  return payload;
}

Path DiskPayloads::PathOf(const Digest& name, bool sealed) const {
  return folder_ / name.Hex().append(sealed ? kSealed : kPart);
}

}  // namespace headwater
