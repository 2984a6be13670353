#include "models/safetensors.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "base/digest.h"
#include "base/dtypes.h"
#include "base/try.h"
#include "models/slots.h"

namespace headwater {
namespace {

using Header = nlohmann::json;

constexpr const char* kShardPrefix = "model-v";
// An export of more files fetches the model again for each so many.
constexpr std::size_t kMostOpenFiles = 512;

Header MetadataOf(const Model& model, const std::string& run) {
  Header tensors = Header::array();
  for (const TensorSpec& tensor : model.tensors) {
    tensors.push_back(
        {{"name", tensor.name}, {"buffer", tensor.buffer}, {"aliases", tensor.aliases}});
    if (tensor.kind != TensorKind::kByShape) tensors.back()["kind"] = tensor.kind;
    if (tensor.dtype == DType::kExactInt64) tensors.back()["exact"] = true;
    if (!tensor.fingerprint.empty()) tensors.back()["fingerprint"] = tensor.fingerprint;
  }
  return {{"format", "pt"},
          {kRunName, run},
          {"headwater.version", std::to_string(model.version.number)},
          {kVersionDigest, model.version.digest.Hex()},
          {kChecksum, Digest().Hex()},
          {kTensorList, tensors.dump()}};
}

// One file of an export.
struct Draft {
  std::vector<Slot> slots;
  Path path;
  Header header;
  Range data;
  File* file = nullptr;

  Status Plan(const Header& metadata) {
    // Wider types come first, which keeps every tensor aligned with no gaps.
    std::ranges::stable_sort(slots, std::greater(),
                             [](const Slot& slot) { return FactsOf(slot.dtype).bytes; });
    header = {{kMetadataKey, metadata}};
    for (const Slot& slot : slots) {
      header[slot.name] = {{"dtype", FactsOf(slot.dtype).name},
                           {"shape", slot.shape()},
                           {"data_offsets", {data.count, data.count + slot.bytes()}}};
      data.count += slot.bytes();
    }
    const Result<std::string> framed = FramedHeader(header.dump());
    HW_TRY(framed);
    data.first = framed->size();
    return {};
  }

  // Values come in any order, so the checksum reads them back.
  Status Finish(const Version& version) {
    const Result<Digest> checksum = DigestOfRange(*file, data);
    HW_TRY(checksum);
    header[kMetadataKey][kChecksum] = checksum->Hex();
    header[kMetadataKey][kVersionDigest] = version.digest.Hex();
    HW_TRY(file->Write(0, AsBytes(*FramedHeader(header.dump()))));
    return file->Sync();
  }
};

bool AnyOutgrows(const std::vector<Slot>& slots, const Model& model) {
  return std::ranges::any_of(slots, [&](const Slot& slot) { return Outgrows(slot, model); });
}

Status Fill(std::span<Draft> drafts, const Model& model, const ModelStream& stream) {
  struct Place {
    const Slot& slot;
    File& file;
    std::uint64_t offset;
  };
  std::vector<std::vector<Place>> places(model.tensors.size());
  for (const Draft& draft : drafts) {
    for (std::uint64_t offset = draft.data.first; const Slot& slot : draft.slots) {
      places[slot.index].push_back({slot, *draft.file, offset});
      offset += slot.bytes();
    }
  }
  const auto write = [&](std::size_t tensor, std::uint64_t first,
                         std::span<const float> values) -> Status {
    for (const auto& [slot, file, offset] : places[tensor]) {
      HW_TRY(slot.entry == nullptr ? WritePart(slot, first, values, file, offset)
                                   : WriteFrozen(slot, file, offset));
    }
    return {};
  };
  if (stream) HW_TRY(stream(write));
  for (const Draft& draft : drafts) {
    if (AnyOutgrows(draft.slots, model))
      return Error{ErrorCode::kInvalid, "a buffer doesn't fit its type"};
  }
  for (std::size_t tensor = 0; tensor < places.size(); ++tensor)
    HW_TRY(write(tensor, 0, model.values[tensor]));
  for (Draft& draft : drafts) HW_TRY(draft.Finish(model.version));
  return {};
}

// Calls `fill` while all of them are open.
// NOLINTNEXTLINE(misc-no-recursion)
Status Publish(std::span<Draft> drafts, const Header& metadata,
               const std::function<Status()>& fill) {
  if (drafts.empty()) return fill();
  HW_TRY(drafts.back().Plan(metadata));
  return PublishFile(drafts.back().path, Readers::kAsBefore, [&](File& file) {
    drafts.back().file = &file;
    return Publish(drafts.first(drafts.size() - 1), metadata, fill);
  });
}

// Calls `last` when only the rename is left.
Status WriteOneFile(
    Draft draft, const Header& metadata, const Model& model, const ModelStream& stream,
    const std::function<Status()>& last = [] { return Status(); }) {
  return Publish({&draft, 1}, metadata, [&]() -> Status {
    HW_TRY(Fill({&draft, 1}, model, stream));
    return last();
  });
}

// A buffer's type depends on its values, which a stream gives only once the file has its layout.
Status WithSlots(const Model& model, const ExportOptions& options,
                 const std::function<Status(const std::vector<Slot>&)>& write) {
  for (;;) {
    const auto slots = SlotsOf(model, options);
    HW_TRY(slots);
    Status written = write(*slots);
    if (!AnyOutgrows(*slots, model)) return written;
  }
}

// No two exports have the same, so one that is cut short leaves the old index with the old shards.
std::vector<std::string> NewShardNames(const Model& model, std::size_t shards) {
  const std::uint64_t nonce = RandomNonce();
  std::vector<std::string> names;
  names.reserve(shards);
  for (std::size_t shard = 1; shard <= shards; ++shard) {
    names.push_back(fmt::format("{}{}-{:016x}-{:05}-of-{:05}.safetensors", kShardPrefix,
                                model.version.number, nonce, shard, shards));
  }
  return names;
}

// The last release's names have no tag, so another program's may look the same.
bool IsShardOfAnExport(const Path& file) {
  static const std::regex kName(kShardPrefix +
                                std::string(R"(\d+(-[0-9a-f]{16})?-\d+-of-\d+\.safetensors)"));
  std::smatch parts;
  const std::string name = file.filename().string();
  if (!std::regex_match(name, parts, kName)) return false;
  if (parts[1].matched) return true;
  const auto saved = SavedModel::Open(file);
  return saved.ok() && saved->parts()[0].metadata.contains("headwater.version");
}

// Those that it wrote are gone if it fails, as they may be what filled the disk.
Status WriteShards(const std::vector<std::vector<Slot>>& shards,
                   const std::vector<std::string>& names, const Header& metadata,
                   const Path& folder, const Model& model, const ModelStream& stream) {
  for (std::size_t shard = 0; shard < shards.size();) {
    std::vector<Draft> drafts;
    for (; shard < shards.size() && drafts.size() < kMostOpenFiles; ++shard)
      drafts.push_back({shards[shard], folder / names[shard]});
    Status written = Publish(drafts, metadata, [&] { return Fill(drafts, model, stream); });
    if (written.ok()) continue;
    for (const std::string& name : names) std::ignore = FileSystem::Real().Remove(folder / name);
    return written;
  }
  return {};
}

Status WriteIndex(const std::vector<std::vector<Slot>>& shards,
                  const std::vector<std::string>& names, const Path& folder) {
  Header index;
  std::uint64_t bytes = 0;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    for (const Slot& slot : shards[shard]) {
      index["weight_map"][slot.name] = names[shard];
      bytes += slot.bytes();
    }
  }
  index["metadata"]["total_size"] = bytes;
  return PublishFile(folder / kIndexFile, Readers::kAsBefore, AsBytes(index.dump(2)));
}

// An export to a folder deletes the weights that it didn't write, so it must be alone there.
Result<std::unique_ptr<File>> LockFolder(const Path& folder, bool shared) {
  auto lock = FileSystem::Real().Lock(folder, shared);
  if (lock.ok() || lock.error().code != ErrorCode::kRefused) return lock;
  return Error{
      ErrorCode::kRefused,
      fmt::format("another export is writing to {}; try again when it has ended", folder.string())};
}

std::vector<std::vector<Slot>> ShardsOf(const std::vector<Slot>& slots, std::uint64_t most_bytes) {
  std::vector<std::vector<Slot>> shards;
  std::uint64_t bytes = 0;
  for (const Slot& slot : slots) {
    if (shards.empty() || bytes + slot.bytes() > most_bytes) {
      shards.emplace_back();
      bytes = 0;
    }
    shards.back().push_back(slot);
    bytes += slot.bytes();
  }
  return shards;
}

// The one in which a loader rounds none of the trained values.
DType TypeToLoad(const std::vector<std::vector<Slot>>& shards) {
  std::set<DType> types;
  for (const std::vector<Slot>& shard : shards) {
    for (const Slot& slot : shard) {
      if (!slot.tensor->buffer && slot.entry == nullptr) types.insert(slot.dtype);
    }
  }
  return types.size() == 1 ? *types.begin() : DType::kFloat32;
}

// Loaders prefer kModelFile to an index, so the one step is that file's coming or going, or else
// the index's replacement. No moment has one model's weights beside another's configuration.
Status WriteFolder(const Model& model, const ExportOptions& options, const Companions& companions,
                   const Path& folder, const std::vector<std::vector<Slot>>& shards) {
  FileSystem& files = FileSystem::Real();
  HW_TRY(MakeFolders(files, folder));
  const auto lock = LockFolder(folder, /*shared=*/false);
  HW_TRY(lock);
  const Result<Handover> handover = Handover::Of(folder, model.tensors, companions);
  HW_TRY(handover);
  Header metadata = MetadataOf(model, options.run);
  metadata[kCompanionList] = handover->record;
  // It then starts a run as any folder of transformers does, whatever that run wraps or freezes.
  if (companions.files.contains(kConfigFile)) metadata.erase(kTensorList);
  const auto remove_stale = [&]() -> Status {
    for (const std::string& name : handover->stale) {
      HW_TRY(files.Remove(folder / name));
      if (companions.files.contains(name)) continue;
      fmt::print("removed {}, which came with the earlier export\n", (folder / name).string());
    }
    return files.SyncFolder(folder);
  };
  std::vector<std::string> written;
  if (shards.size() == 1) {
    HW_TRY(WriteOneFile({shards[0], folder / kModelFile}, metadata, model, options.stream,
                        remove_stale));
    HW_TRY(files.Remove(folder / kIndexFile));
  } else {
    written = NewShardNames(model, shards.size());
    HW_TRY(WriteShards(shards, written, metadata, folder, model, options.stream));
    HW_TRY(remove_stale());
    HW_TRY(WriteIndex(shards, written, folder));
    HW_TRY(files.Remove(folder / kModelFile));
  }
  HW_TRY(AddCompanionFiles(companions.files, folder));
  HW_TRY(SetTypeInConfig(folder, TypeToLoad(shards)));
  const auto names = files.List(folder);
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (std::ranges::count(written, name) == 0 && IsShardOfAnExport(folder / name)) {
      HW_TRY(files.Remove(folder / name));
    }
  }
  return files.SyncFolder(folder);
}

}  // namespace

Result<std::optional<DType>> WeightTypeNamed(const std::string& name) {
  const std::map<std::string, std::optional<DType>> types{{"", std::nullopt},
                                                          {"fp32", DType::kFloat32},
                                                          {"bf16", DType::kBFloat16},
                                                          {"fp16", DType::kFloat16}};
  if (const auto found = types.find(name); found != types.end()) return found->second;
  return Error{ErrorCode::kInvalid, "--dtype must be fp32, bf16 or fp16"};
}

Status WriteSafetensors(const Model& model, const ExportOptions& options, const Path& path) {
  Result<std::unique_ptr<File>> lock = std::unique_ptr<File>();
  if (path.filename() == kModelFile) {
    lock = LockFolder(path.has_parent_path() ? path.parent_path() : ".", /*shared=*/true);
  }
  HW_TRY(lock);
  return WithSlots(model, options, [&](const std::vector<Slot>& slots) {
    return WriteOneFile({slots, path}, MetadataOf(model, options.run), model, options.stream);
  });
}

Status WriteModelFolder(const Model& model, const ExportOptions& options,
                        const Companions& companions, const Path& folder,
                        std::uint64_t shard_bytes) {
  return WithSlots(model, options, [&](const std::vector<Slot>& slots) {
    return WriteFolder(model, options, companions, folder, ShardsOf(slots, shard_bytes));
  });
}

}  // namespace headwater
