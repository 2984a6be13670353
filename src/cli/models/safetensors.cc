#include "cli/models/safetensors.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>

#include "base/digest.h"
#include "base/dtypes.h"
#include "base/try.h"
#include "cli/models/saved_model.h"
#include "numeric/buffer_values.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

using Header = nlohmann::json;

constexpr const char* kShardPrefix = "model-v";

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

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

// What is written under one name.
struct Slot {
  std::string name;
  const TensorSpec* tensor = nullptr;
  DType dtype = DType::kFloat32;
  std::span<const float> values;
  // Of a frozen tensor, in place of `values`.
  const SavedModel* file = nullptr;
  const SavedModel::Entry* entry = nullptr;

  [[nodiscard]] const std::vector<std::uint64_t>& shape() const {
    return entry == nullptr ? tensor->shape : entry->shape;
  }
  // The slot holds this many values of its type.
  [[nodiscard]] std::uint64_t count() const {
    return entry == nullptr ? values.size() / FactsOf(dtype).terms : entry->values();
  }
  [[nodiscard]] std::uint64_t bytes() const { return count() * FactsOf(dtype).bytes; }
};

bool Overflows(std::span<const float> values, DType dtype) {
  constexpr float kHalfOverflows = 65520;
  return dtype == DType::kFloat16 && std::ranges::any_of(values, [](float value) {
           return std::isfinite(value) && std::abs(value) >= kHalfOverflows;
         });
}

Result<std::vector<Slot>> SlotsOf(const Model& model, const ExportOptions& options) {
  std::vector<Slot> slots;
  std::set<std::string> taken{kMetadataKey};
  for (std::size_t index = 0; index < model.tensors.size(); ++index) {
    const TensorSpec& tensor = model.tensors[index];
    Slot slot{.tensor = &tensor, .dtype = tensor.dtype, .values = model.values[index]};
    if (!tensor.fingerprint.empty()) {
      slot.entry = options.frozen.Find(tensor);
      if (slot.entry == nullptr) continue;
      slot.file = &options.frozen.file();
      slot.dtype = slot.entry->dtype.value_or(slot.dtype);
    }
    if (!tensor.buffer && IsWeightType(slot.dtype)) slot.dtype = options.dtype.value_or(slot.dtype);
    // No option chooses a buffer's type, so a refusal would be for good.
    if (tensor.buffer && Overflows(slot.values, slot.dtype)) slot.dtype = DType::kFloat32;
    std::vector names{tensor.name};
    if (options.repeat_tied) std::ranges::copy(tensor.aliases, std::back_inserter(names));
    for (const std::string& name : names) {
      if (!taken.insert(name).second) {
        return Invalid(fmt::format("the name {:?} would be in the file twice", name));
      }
      slots.emplace_back(slot).name = name;
    }
  }
  return slots;
}

// Fills `stored` with the slot's values `range`.
Status Encode(const Slot& slot, Range range, Bytes& stored) {
  const auto [type, width, terms] = FactsOf(slot.dtype);
  stored.resize(range.count * width);
  if (slot.entry != nullptr && slot.entry->dtype == slot.dtype) {
    return slot.file->ReadBytes(*slot.entry, range.first * width, stored);
  }
  std::vector<float> piece(range.count * terms);
  if (slot.entry != nullptr) {
    HW_TRY(slot.file->Read(*slot.entry, {}, range.first, piece));
  } else {
    std::ranges::copy(slot.values.subspan(range.first * terms, piece.size()), piece.begin());
  }
  if (Overflows(piece, slot.dtype)) {
    return Invalid(
        fmt::format("tensor {:?} has values too large for fp16; pass --dtype fp32", slot.name));
  }
  if (slot.tensor->buffer) {
    FromTerms(piece, slot.dtype, stored.data());
  } else {
    Narrow(piece, slot.dtype, stored.data());
  }
  return {};
}

Status WriteValues(const Slot& slot, File& file, std::uint64_t offset, Digester& checksum) {
  Bytes stored;
  for (std::uint64_t first = 0; first < slot.count(); first += kPieceValues) {
    HW_TRY(Encode(slot, {first, std::min(kPieceValues, slot.count() - first)}, stored));
    HW_TRY(file.Write(offset, stored));
    checksum.Add(stored);
    offset += stored.size();
  }
  return {};
}

// Calls `last` when only the rename is left.
Status WriteSlots(
    std::vector<Slot> slots, const Header& metadata, const Path& path,
    const std::function<Status()>& last = [] { return Status(); }) {
  // Wider types come first, which keeps every tensor aligned with no gaps.
  std::ranges::stable_sort(slots, std::greater(),
                           [](const Slot& slot) { return FactsOf(slot.dtype).bytes; });
  Header header = {{kMetadataKey, metadata}};
  for (std::uint64_t offset = 0; const Slot& slot : slots) {
    header[slot.name] = {{"dtype", FactsOf(slot.dtype).name},
                         {"shape", slot.shape()},
                         {"data_offsets", {offset, offset + slot.bytes()}}};
    offset += slot.bytes();
  }
  const Result<std::string> draft = FramedHeader(header.dump());
  HW_TRY(draft);
  return PublishFile(path, Readers::kAsBefore, [&](File& file) -> Status {
    Digester checksum;
    for (std::uint64_t offset = draft->size(); const Slot& slot : slots) {
      HW_TRY(WriteValues(slot, file, offset, checksum));
      offset += slot.bytes();
    }
    header[kMetadataKey][kChecksum] = checksum.Finish().Hex();
    HW_TRY(file.Write(0, AsBytes(*FramedHeader(header.dump()))));
    HW_TRY(file.Sync());
    return last();
  });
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
                   const Path& folder) {
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    Status written = WriteSlots(shards[shard], metadata, folder / names[shard]);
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

}  // namespace

Result<std::optional<DType>> WeightTypeNamed(const std::string& name) {
  const std::map<std::string, std::optional<DType>> types{{"", std::nullopt},
                                                          {"fp32", DType::kFloat32},
                                                          {"bf16", DType::kBFloat16},
                                                          {"fp16", DType::kFloat16}};
  if (const auto found = types.find(name); found != types.end()) return found->second;
  return Invalid("--dtype must be fp32, bf16 or fp16");
}

Status WriteSafetensors(const Model& model, const ExportOptions& options, const Path& path) {
  const auto slots = SlotsOf(model, options);
  HW_TRY(slots);
  Result<std::unique_ptr<File>> lock = std::unique_ptr<File>();
  if (path.filename() == kModelFile) {
    lock = LockFolder(path.has_parent_path() ? path.parent_path() : ".", /*shared=*/true);
  }
  HW_TRY(lock);
  return WriteSlots(*slots, MetadataOf(model, options.run), path);
}

// Loaders prefer kModelFile to an index, so the one step is that file's coming or going, or else
// the index's replacement. No moment has one model's weights beside another's configuration.
Status WriteModelFolder(const Model& model, const ExportOptions& options,
                        const Companions& companions, const Path& folder,
                        std::uint64_t shard_bytes) {
  const auto slots = SlotsOf(model, options);
  HW_TRY(slots);
  const std::vector<std::vector<Slot>> shards = ShardsOf(*slots, shard_bytes);
  FileSystem& files = FileSystem::Real();
  HW_TRY(MakeFolders(files, folder));
  const auto lock = LockFolder(folder, /*shared=*/false);
  HW_TRY(lock);
  const Result<Handover> handover = Handover::Of(folder, model.tensors, companions);
  HW_TRY(handover);
  Header metadata = MetadataOf(model, options.run);
  metadata[kCompanionList] = handover->record;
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
    HW_TRY(WriteSlots(shards[0], metadata, folder / kModelFile, remove_stale));
    HW_TRY(files.Remove(folder / kIndexFile));
  } else {
    written = NewShardNames(model, shards.size());
    HW_TRY(WriteShards(shards, written, metadata, folder));
    HW_TRY(remove_stale());
    HW_TRY(WriteIndex(shards, written, folder));
    HW_TRY(files.Remove(folder / kModelFile));
  }
  HW_TRY(AddCompanionFiles(companions.files, folder));
  const auto names = files.List(folder);
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (std::ranges::count(written, name) == 0 && IsShardOfAnExport(folder / name)) {
      HW_TRY(files.Remove(folder / name));
    }
  }
  return files.SyncFolder(folder);
}

}  // namespace headwater
