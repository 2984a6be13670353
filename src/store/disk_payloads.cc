#include "store/disk_payloads.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/digest.h"
#include "base/try.h"

namespace headwater {
namespace {

constexpr std::string_view kPart = ".part";
constexpr std::string_view kSealed = ".sealed";
constexpr std::string_view kAside = ".aside";
constexpr std::uint32_t kMaxShards = 1 << 16;
constexpr std::uint64_t kScrubBytes = std::uint64_t{1} << 20U;
// To pass over a shard that is no larger would save nothing.
constexpr std::uint64_t kSmallShardBytes = 4096;
// A shard's tag is its number.
constexpr std::uint64_t kIdTag = TagFromTop(1);
constexpr std::uint64_t kMarkTag = TagFromTop(2);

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

using Place = ShardPlace;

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

  [[nodiscard]] StoredPayload Describe() const {
    StoredPayload stored{id, {}, sealed, damaged, unread};
    for (const auto& place : shards) stored.present.push_back(place.has_value());
    return stored;
  }

  const PayloadId id;
  Digest mark;
  // Taken first, by whoever changes the file. Get takes only the other, so that serving a shard
  // doesn't wait for an fsync.
  std::mutex writing;
  std::unique_ptr<File> writer;
  std::uint64_t end = 0;        // Of the file that is being written, or was sealed.
  bool closed = false;          // Removed, or its fsync failed.
  SyncPace::Unsynced unsynced;  // Only of a checkpoint, or of version 0.

  std::mutex mutex;  // Changing the fields below takes both locks.
  std::vector<std::optional<Place>> shards;
  std::optional<SealedPayload> sealed;
  bool damaged = false;
  bool unread = false;
};

DiskPayloads::DiskPayloads(FileSystem& files, Path folder, const Digest& mark, Access access)
    : files_(files), folder_(std::move(folder)), mark_(mark), access_(access) {}

Status DiskPayloads::Load(bool only_marked) {
  const auto names = files_.List(folder_);
  if (!names.ok() && names.error().code == ErrorCode::kNotFound) return {};
  HW_TRY(names);
  std::map<std::string, std::shared_ptr<Payload>> older;
  if (access_ == Access::kReadWrite) older = SkimOlder(*names);
  for (const std::string_view extension : {kSealed, kPart}) {
    for (const std::string& name : *names) {
      if (name.ends_with(extension)) HW_TRY(LoadFile(folder_ / name, only_marked, older[name]));
    }
  }
  // A sealed name proves that its bytes were fsynced, but the name itself may not have been.
  return access_ == Access::kReadWrite ? files_.SyncFolder(folder_) : Status();
}

std::map<std::string, std::shared_ptr<DiskPayloads::Payload>> DiskPayloads::SkimOlder(
    const std::vector<std::string>& names) {
  std::map<std::string, std::shared_ptr<Payload>> skimmed;
  std::uint64_t newest = 0;
  for (const std::string& name : names) {
    if (!name.ends_with(kSealed)) continue;
    const auto found = ReadFile(folder_ / name, kSmallShardBytes);
    if (!found.ok() || !found->payload || !found->payload->sealed) continue;
    const PayloadId& id = (skimmed[name] = found->payload)->id;
    if (id.kind == PayloadKind::kCheckpoint) newest = std::max(newest, id.version);
  }
  std::erase_if(skimmed, [newest](const auto& each) {
    const PayloadId& id = each.second->id;
    return newest == 0 ||
           std::pair(id.version, id.kind) >= std::pair(newest, PayloadKind::kCheckpoint);
  });
  return skimmed;
}

Result<bool> DiskPayloads::HasTrainedVersion() {
  const auto names = files_.List(folder_);
  if (!names.ok() && names.error().code == ErrorCode::kNotFound) return false;
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (!name.ends_with(kSealed)) continue;
    const auto found = ReadFile(folder_ / name, kSmallShardBytes);
    HW_TRY(found);
    if (found->payload && found->payload->id.version > 0) return true;
    HW_TRY(found->unread);
  }
  return false;
}

Status DiskPayloads::Clear() {
  HW_TRY(RemoveAll({kPart, kSealed, kAside}));
  return files_.SyncFolder(folder_);
}

Status DiskPayloads::MoveSealed(const Path& folder) {
  const auto names = files_.List(folder);
  HW_TRY(names);
  for (const StoredPayload& payload : List()) {
    const Path path = PathOf(payload.id.name, true);
    if (payload.sealed && std::ranges::count(*names, path.filename().string()) == 0)
      HW_TRY(files_.Rename(path, folder / path.filename()));
  }
  return files_.SyncFolder(folder);
}

void DiskPayloads::ClearAside() {
  if (access_ == Access::kReadWrite) std::ignore = RemoveAll({kAside});
}

Status DiskPayloads::RemoveAll(std::initializer_list<std::string_view> extensions) {
  const auto names = files_.List(folder_);
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (std::ranges::count(extensions, Path(name).extension().string()) == 0) continue;
    HW_TRY(files_.Remove(folder_ / name));
  }
  return {};
}

Result<DiskPayloads::FoundFile> DiskPayloads::ReadFile(const Path& path, std::uint64_t most_bytes) {
  auto reader = RecordReader::Open(files_, path, PayloadFileKind(path));
  HW_TRY(reader);
  const bool named_sealed = path.extension() == kSealed;
  Records label;
  std::map<std::uint64_t, Place> places;
  std::size_t label_records = 0;
  while (std::optional<Record> record = reader->Next(most_bytes)) {
    const RecordHeader& header = record->header;
    if (header.tag < kMaxShards) {
      places[header.tag] = {record->offset + sizeof(header), header.bytes, header.digest,
                            named_sealed};
    } else {
      label.try_emplace(header.tag, std::move(record->body));
      ++label_records;
    }
  }
  const auto id = ValueOf<StoredId>(label, kIdTag);
  if (!id || id->shards > kMaxShards || path != PathOf(id->name, named_sealed)) {
    return FoundFile{nullptr, reader->unread()};
  }
  const auto payload = std::make_shared<Payload>(
      PayloadId{id->name, static_cast<PayloadKind>(id->kind), id->version, id->shards});
  payload->mark = ValueOf<Digest>(label, kMarkTag).value_or(Digest());
  payload->end = reader->size();
  for (const auto& [shard, place] : places) {
    if (shard < id->shards) payload->shards[shard] = place;
  }
  if (!named_sealed) return FoundFile{payload, reader->unread()};
  // Format 1 has no mark, and no second label.
  const bool labelled = label_records == (reader->version() == 1 ? 1 : 4);
  if (labelled && !reader->TakeDamage()) payload->sealed = payload->Summary();
  payload->damaged = !payload->sealed;
  payload->unread = !reader->unread().ok();
  return FoundFile{payload, reader->unread()};
}

Status DiskPayloads::LoadFile(const Path& path, bool only_marked,
                              const std::shared_ptr<Payload>& skimmed) {
  const Result<FoundFile> found = skimmed ? FoundFile{skimmed} : ReadFile(path);
  HW_TRY(found);
  const auto& [payload, unread] = *found;
  const bool named_sealed = path.extension() == kSealed;
  if (named_sealed && (!payload || payload->damaged)) {
    damage_.push_back(unread.ok() ? fmt::format("{} fails its checksums", path.string())
                                  : unread.error().message);
  }
  if (!payload || (only_marked && payload->mark != mark_) || payloads_.contains(payload->id.name)) {
    if (access_ == Access::kReadOnly || (named_sealed && !unread.ok())) return {};
    return named_sealed ? MoveAside(path) : files_.Remove(path);
  }
  if (!named_sealed && access_ == Access::kReadWrite) return Rewrite(path, *payload);
  NoteSize(*payload);
  payloads_[payload->id.name] = payload;
  return {};
}

// Version 0 has the weights, and a checkpoint the momentum too.
void DiskPayloads::NoteSize(const Payload& payload) {
  if (!payload.sealed) return;
  if (payload.id.version == 0) checkpoint_bytes_ = 2 * payload.sealed->bytes;
  if (payload.id.version > 0 && payload.id.kind == PayloadKind::kCheckpoint) {
    checkpoint_bytes_ = payload.sealed->bytes;
  }
}

// The first that was set aside under a name is the one that this disk had. Later ones were fetched.
Status DiskPayloads::MoveAside(const Path& path) {
  const Path aside = Path(path).replace_extension(kAside);
  const auto earlier = files_.Open(aside, OpenMode::kRead);
  if (earlier.ok()) return files_.Remove(path);
  if (earlier.error().code != ErrorCode::kNotFound) return earlier.error();
  return files_.Rename(path, aside);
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
    list.push_back(payload->Describe());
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
  const Result<Place> place = Write(*payload, header, bytes);
  HW_TRY(place);
  const std::lock_guard lock(payload->mutex);
  payload->shards[shard] = *place;
  return {};
}

Result<ShardPlace> DiskPayloads::Write(Payload& payload, const RecordHeader& header,
                                       ByteView bytes) {
  if (!payload.writer) HW_TRY(Create(payload));
  if (sync_pace_.IsDue(payload.unsynced, payload.id.shards)) HW_TRY(SyncWritten(payload));
  const std::uint64_t offset = payload.end + sizeof(header);
  Status written = payload.writer->Write(payload.end, ViewOf(header));
  if (written.ok()) written = payload.writer->Write(offset, bytes);
  // Only a checkpoint frees steps, so they leave room for one.
  const bool step = payload.id.kind == PayloadKind::kStep;
  if (written.ok()) written = payload.writer->CheckRoom(step ? checkpoint_bytes_.load() : 0);
  if (!written.ok()) {
    std::ignore = payload.writer->Truncate(payload.end);
    return written.error();
  }
  payload.end = offset + bytes.size();
  if (!step || payload.id.version == 0) {
    payload.unsynced.bytes += bytes.size();
    ++payload.unsynced.shards;
  }
  return Place{offset, bytes.size(), header.digest};
}

Status DiskPayloads::SyncWritten(Payload& payload) {
  const Instant began = Clock::now();
  const Status synced = payload.writer->Sync();
  payload.closed = !synced.ok();
  HW_TRY(synced);
  const SyncPace::Unsynced part = std::exchange(payload.unsynced, {});
  if (part.shards > 0) sync_pace_.OnSync(part, Clock::now() - began);
  return {};
}

// It stands at both ends of the file, since the shards are of no use without it.
Bytes DiskPayloads::Label(const Payload& payload) const {
  const FileKind kind = PayloadFileKind(PathOf(payload.id.name, false));
  Bytes label;
  AppendRecord(kind, kIdTag, ViewOf(ToStored(payload.id)), label);
  AppendRecord(kind, kMarkTag, ViewOf(mark_), label);
  return label;
}

Status DiskPayloads::Create(Payload& payload) {
  const Path path = PathOf(payload.id.name, false);
  Bytes start = Preamble(PayloadFileKind(path));
  std::ranges::copy(Label(payload), std::back_inserter(start));
  auto file = files_.Open(path, OpenMode::kCreate);
  if (!file.ok() && file.error().code == ErrorCode::kNotFound) {
    // Never its parents: they would be missing because the disk is no longer mounted.
    HW_TRY(files_.MakeFolder(folder_));
    HW_TRY(files_.SyncFolder(folder_.parent_path()));
  }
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
  payload->damaged = payload->unread = false;
  NoteSize(*payload);
  return *summary;
}

Status DiskPayloads::Sync(Payload& payload) {
  const Digest& name = payload.id.name;
  std::vector<std::optional<Place>> places = payload.shards;
  for (std::uint32_t shard = 0; shard < payload.id.shards; ++shard) {
    if (!payload.shards[shard].value().durable) continue;
    const Result<Bytes> kept = Get(name, shard);
    HW_TRY(kept);
    const auto place = Write(
        payload, RecordHeader::For(PayloadFileKind(PathOf(name, false)), shard, *kept), *kept);
    HW_TRY(place);
    places[shard] = *place;
  }
  const Bytes label = Label(payload);
  HW_TRY(payload.writer->Write(payload.end, label));
  payload.end += label.size();
  HW_TRY(payload.writer->Truncate(payload.end));
  HW_TRY(SyncWritten(payload));
  {
    const std::lock_guard lock(payload.mutex);
    HW_TRY(files_.Rename(PathOf(name, false), PathOf(name, true)));
    for (std::optional<Place>& place : places) place.value().durable = true;
    payload.shards = std::move(places);
  }
  return files_.SyncFolder(folder_);
}

Result<Bytes> DiskPayloads::Get(const Digest& name, std::uint32_t shard) {
  const std::shared_ptr<Payload> payload = Find(name);
  if (!payload) return Refusal(ErrorCode::kNotFound, name, "is not stored");
  std::unique_lock lock(payload->mutex);
  const auto place = shard < payload->id.shards ? payload->shards[shard] : std::nullopt;
  if (!place) return Refusal(ErrorCode::kNotFound, name, fmt::format("lacks shard {}", shard));
  const auto file = files_.Open(PathOf(name, place->durable), OpenMode::kRead);
  lock.unlock();
  HW_TRY(file);
  return ReadShard(**file, *place, name);
}

// The name stays taken until the files are gone, so that a new Put of it can't lose its file.
void DiskPayloads::Close(const Digest& name, const std::function<Status()>& with_files) {
  const std::shared_ptr<Payload> payload = Find(name);
  if (!payload || access_ == Access::kReadOnly) return;
  const std::lock_guard writing(payload->writing);
  if (Find(name) != payload) return;
  payload->closed = true;
  payload->writer.reset();
  for (const Status& status : {files_.Remove(PathOf(name, false)), with_files()}) {
    if (!status.ok()) spdlog::warn("{}", status.error().message);
  }
  const std::lock_guard lock(mutex_);
  if (payloads_.at(name) == payload) payloads_.erase(name);
}

void DiskPayloads::Remove(const Digest& name) {
  Close(name, [&] { return files_.Remove(PathOf(name, true)); });
}

void DiskPayloads::SetAside(const Digest& name) {
  Close(name, [&] { return MoveAside(PathOf(name, true)); });
}

std::optional<StoredPayload> DiskPayloads::Recheck(const Digest& name) {
  const std::shared_ptr<Payload> before = Find(name);
  Close(name, [&]() -> Status {
    const auto found = ReadFile(PathOf(name, true));
    // The file's name may not be durable if its seal failed, so it is written again in any case.
    const auto next = std::make_shared<Payload>(before->id);
    next->damaged = true;
    next->unread = !found.ok() || !found->unread.ok();
    if (!found.ok()) {
      std::ranges::replace_copy_if(
          before->shards, next->shards.begin(),
          [](const auto& place) { return place && !place->durable; }, std::optional<Place>());
    } else if (found->payload && ToStored(found->payload->id) == ToStored(before->id)) {
      next->shards = found->payload->shards;
    }
    const std::lock_guard lock(mutex_);
    payloads_[name] = next;
    return {};
  });
  const std::shared_ptr<Payload> payload = Find(name);
  if (!payload) return std::nullopt;
  const std::lock_guard lock(payload->mutex);
  return payload->Describe();
}

Result<Scrubbed> DiskPayloads::Scrub(const Digest& name, std::uint64_t from) {
  const std::shared_ptr<Payload> payload = Find(name);
  if (!payload) return Refusal(ErrorCode::kNotFound, name, "is not stored");
  const std::lock_guard writing(payload->writing);
  if (!payload->sealed) return Scrubbed();
  const Path path = PathOf(name, true);
  auto reader =
      RecordReader::Open(files_, path, PayloadFileKind(path), RecordReader::Cache::kBypass);
  HW_TRY(reader);
  if (reader->size() != payload->end)
    return Refusal(ErrorCode::kCorrupt, name, "is gone, or has changed its size");
  HW_TRY(reader->Seek(from));
  while (reader->offset() < from + kScrubBytes && reader->Next()) {
  }
  if (reader->TakeDamage()) return Refusal(ErrorCode::kCorrupt, name, "fails its checksums");
  return Scrubbed{reader->offset() - from, reader->offset() < payload->end ? reader->offset() : 0};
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
  }
  return payload;
}

Path DiskPayloads::PathOf(const Digest& name, bool sealed) const {
  return folder_ / name.Hex().append(sealed ? kSealed : kPart);
}

}  // namespace headwater
