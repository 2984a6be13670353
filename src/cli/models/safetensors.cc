#include "cli/models/safetensors.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <nlohmann/json.hpp>
#include <numeric>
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
          {"headwater.run", run},
          {"headwater.version", std::to_string(model.version.number)},
          {kVersionDigest, model.version.digest.Hex()},
          {kChecksum, Digest().Hex()},
          {kTensorList, tensors.dump()}};
}

// What is written under one name.
struct Slot {
  std::string name;
  const TensorSpec* tensor = nullptr;
  std::span<const float> values;
  DType dtype = DType::kFloat32;

  [[nodiscard]] std::uint64_t BytesOf(std::uint64_t count) const {
    return count / FactsOf(dtype).terms * FactsOf(dtype).bytes;
  }
  [[nodiscard]] std::uint64_t bytes() const { return BytesOf(values.size()); }
};

Result<std::vector<Slot>> SlotsOf(const Model& model, const ExportOptions& options) {
  constexpr float kHalfOverflows = 65520;
  std::vector<Slot> slots;
  std::set<std::string> taken{kMetadataKey};
  for (std::size_t index = 0; index < model.tensors.size(); ++index) {
    const TensorSpec& tensor = model.tensors[index];
    const std::vector<float>& values = model.values[index];
    if (!tensor.fingerprint.empty() && values.empty()) continue;
    const bool converts = !tensor.buffer && IsWeightType(tensor.dtype);
    const DType dtype = converts ? options.dtype.value_or(tensor.dtype) : tensor.dtype;
    if (dtype == DType::kFloat16 && tensor.dtype != dtype &&
        std::ranges::any_of(values, [](float each) { return std::abs(each) >= kHalfOverflows; })) {
      return Invalid(fmt::format("tensor {:?} has values too large for fp16", tensor.name));
    }
    std::vector names{tensor.name};
    if (options.repeat_tied) std::ranges::copy(tensor.aliases, std::back_inserter(names));
    for (const std::string& name : names) {
      if (!taken.insert(name).second) {
        return Invalid(fmt::format("the name {:?} would be in the file twice", name));
      }
      slots.push_back({name, &tensor, values, dtype});
    }
  }
  return slots;
}

Status WriteValues(const Slot& slot, File& file, std::uint64_t offset, Digester& checksum) {
  std::span<const float> values = slot.values;
  for (Bytes stored; !values.empty(); offset += stored.size()) {
    const std::span<const float> piece = values.first(std::min(values.size(), kPieceValues));
    stored.resize(slot.BytesOf(piece.size()));
    if (slot.tensor->buffer) {
      FromTerms(piece, slot.dtype, stored.data());
    } else {
      Narrow(piece, slot.dtype, stored.data());
    }
    HW_TRY(file.Write(offset, stored));
    checksum.Add(stored);
    values = values.subspan(piece.size());
  }
  return {};
}

Status WriteSlots(std::vector<Slot> slots, const Header& metadata, const Path& path) {
  // Wider types come first, which keeps every tensor aligned with no gaps.
  std::ranges::stable_sort(slots, std::greater(),
                           [](const Slot& slot) { return FactsOf(slot.dtype).bytes; });
  Header header = {{kMetadataKey, metadata}};
  for (std::uint64_t offset = 0; const Slot& slot : slots) {
    header[slot.name] = {{"dtype", FactsOf(slot.dtype).name},
                         {"shape", slot.tensor->shape},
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
    return file.Write(0, AsBytes(*FramedHeader(header.dump())));
  });
}

std::uint64_t CountOf(const TensorSpec& tensor) {
  return std::accumulate(tensor.shape.begin(), tensor.shape.end(), std::uint64_t{1},
                         std::multiplies());
}

std::string ShardName(const Model& model, std::size_t index, std::size_t shards) {
  return fmt::format("{}{}-{:05}-of-{:05}.safetensors", kShardPrefix, model.version.number,
                     index + 1, shards);
}

Status WriteIndex(const Model& model, const std::vector<std::vector<Slot>>& shards,
                  const Path& folder) {
  Header index;
  std::uint64_t bytes = 0;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    for (const Slot& slot : shards[shard]) {
      index["weight_map"][slot.name] = ShardName(model, shard, shards.size());
      bytes += CountOf(*slot.tensor) * FactsOf(slot.dtype).bytes;
    }
  }
  index["metadata"]["total_size"] = bytes;
  return PublishFile(folder / kIndexFile, Readers::kAsBefore, AsBytes(index.dump(2)));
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

Status WriteSafetensors(const Model& model, const ExportOptions& options, const Path& path) {
  const auto slots = SlotsOf(model, options);
  HW_TRY(slots);
  return WriteSlots(*slots, MetadataOf(model, options.run), path);
}

// Shards have their version in their names, so an export that is cut short leaves the old index
// with the old shards.
Status WriteModelFolder(const Model& model, const ExportOptions& options, const Path& folder,
                        std::uint64_t shard_bytes) {
  const auto slots = SlotsOf(model, options);
  HW_TRY(slots);
  const std::vector<std::vector<Slot>> shards = ShardsOf(*slots, shard_bytes);
  const Header metadata = MetadataOf(model, options.run);
  FileSystem& files = FileSystem::Real();
  HW_TRY(MakeFolders(files, folder));
  std::set<std::string> written;
  for (const std::vector<Slot>& shard : shards) {
    const std::string name =
        shards.size() == 1 ? kModelFile : ShardName(model, written.size(), shards.size());
    HW_TRY(WriteSlots(shard, metadata, folder / name));
    written.insert(name);
  }
  if (shards.size() > 1) HW_TRY(WriteIndex(model, shards, folder));
  HW_TRY(files.Remove(folder / (shards.size() > 1 ? kModelFile : kIndexFile)));
  const auto names = files.List(folder);
  HW_TRY(names);
  for (const std::string& name : *names) {
    const bool is_shard = name.starts_with(kShardPrefix) && name.ends_with(".safetensors") &&
                          name.find("-of-") != std::string::npos;
    if (is_shard && !written.contains(name)) HW_TRY(files.Remove(folder / name));
  }
  return files.SyncFolder(folder);
}

// Frozen tensors count as empty, since a hub doesn't know their shapes.
std::vector<std::uint32_t> DealTensors(const std::vector<TensorSpec>& tensors,
                                       std::uint32_t files) {
  std::vector<std::uint64_t> firsts{0};
  for (const TensorSpec& tensor : tensors) {
    firsts.push_back(firsts.back() + (tensor.fingerprint.empty() ? CountOf(tensor) : 0));
  }
  std::vector<std::uint32_t> dealt;
  for (std::size_t index = 0; index < tensors.size(); ++index) {
    const std::uint64_t middle = std::midpoint(firsts[index], firsts[index + 1]);
    dealt.push_back(static_cast<std::uint32_t>(middle * files / (firsts.back() + 1)));
  }
  return dealt;
}

Status WriteModelPart(const Model& model, const ExportOptions& options, const Path& folder,
                      std::uint32_t file, std::uint32_t files) {
  const auto slots = SlotsOf(model, options);
  HW_TRY(slots);
  const std::vector<std::uint32_t> dealt = DealTensors(model.tensors, files);
  std::vector<std::vector<Slot>> shards(files);
  for (const Slot& slot : *slots) shards[dealt[slot.tensor - model.tensors.data()]].push_back(slot);
  HW_TRY(MakeFolders(FileSystem::Real(), folder));
  HW_TRY(WriteSlots(shards[file], MetadataOf(model, options.run),
                    folder / ShardName(model, file, files)));
  HW_TRY(WriteIndex(model, shards, folder));
  return FileSystem::Real().Remove(folder / kModelFile);
}

Status CopyCompanionFiles(const Path& from, const Path& to) {
  constexpr std::array<std::string_view, 4> kEndings{".json", ".txt", ".model", ".jinja"};
  std::error_code error;
  if (!std::filesystem::is_directory(from, error)) return {};
  FileSystem& files = FileSystem::Real();
  const auto names = files.List(from);
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (std::ranges::count(kEndings, Path(name).extension().string()) == 0 ||
        name.ends_with(".index.json") || !std::filesystem::is_regular_file(from / name, error) ||
        std::filesystem::exists(to / name, error)) {
      continue;
    }
    const Result<Bytes> bytes = ReadFile(files, from / name);
    HW_TRY(bytes);
    HW_TRY(MakeFolders(files, to));
    HW_TRY(PublishFile(to / name, Readers::kAsBefore, *bytes));
  }
  return {};
}

}  // namespace headwater
