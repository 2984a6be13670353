#include "models/companion_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <regex>
#include <set>
#include <sstream>

#include "base/digest.h"
#include "base/try.h"
#include "folder/cluster_folder.h"
#include "models/naming.h"
#include "models/safetensors.h"
#include "models/saved_model.h"

namespace headwater {
namespace {

constexpr const char* kNamesFile = "headwater-tensor-names.json";
// For all that isn't known to be a model's, since a folder may also have data or logs.
constexpr std::uint64_t kMostOtherBytes = 128'000'000;

using Digests = std::map<std::string, std::string>;  // By name.

// What is known of the weights in a folder.
struct Earlier {
  bool fits = true;    // They have this run's parameters and depth, or there are none.
  bool is_own = true;  // They fit, and are not known to have come with other files.
  Digests brought;
};

bool HasParameters(const SavedModel& saved, const Naming& naming,
                   const std::vector<TensorSpec>& tensors) {
  return std::ranges::all_of(tensors, [&](const TensorSpec& tensor) {
    if (tensor.buffer || !tensor.fingerprint.empty()) return true;
    const SavedModel::Entry* entry = naming.Find(saved, tensor);
    return entry != nullptr && entry->shape == tensor.shape;
  });
}

// The same for "h.0.weight" and "h.11.weight".
std::string InAnyLayer(const std::string& name) {
  std::string pattern;
  std::istringstream words(name);
  for (std::string word; std::getline(words, word, '.');) {
    if (word.find_first_not_of("0123456789") != std::string::npos) pattern += word;
    pattern += '.';
  }
  return pattern;
}

// Other tensors that the run lacks prove nothing: they may be local, or renamed by a loader.
bool HasMoreLayers(const SavedModel& saved, const Naming& naming,
                   const std::vector<TensorSpec>& tensors) {
  std::set<const SavedModel::Entry*> named;
  for (const TensorSpec& tensor : tensors) {
    named.insert(naming.Find(saved, tensor.name));
    for (const std::string& alias : tensor.aliases) named.insert(naming.Find(saved, alias));
  }
  std::set<std::string> known;
  std::set<std::string> others;
  for (const auto& [name, entry] : saved.entries()) {
    (named.contains(&entry) ? known : others).insert(InAnyLayer(name));
  }
  return std::ranges::any_of(others, [&](const std::string& name) { return known.contains(name); });
}

Earlier EarlierIn(const Path& folder, const std::vector<TensorSpec>& tensors,
                  const Companions& own) {
  const Result<SavedModel> saved = SavedModel::Open(folder);
  if (!saved.ok()) return {};
  const Naming naming = Naming::Of(*saved, tensors);
  const bool fits =
      HasParameters(*saved, naming, tensors) && !HasMoreLayers(*saved, naming, tensors);
  Metadata metadata = saved->parts()[0].metadata;
  try {
    const auto record = nlohmann::json::parse(metadata[kCompanionList]);
    return {fits, fits && (own.files.empty() || record.at("first_weights") == own.first_weights),
            record.at("files").get<Digests>()};
  } catch (const nlohmann::json::exception&) {
    return {fits, fits};
  }
}

std::string DigestIn(const Digests& digests, const std::string& name) {
  const auto found = digests.find(name);
  return found == digests.end() ? "" : found->second;
}

bool EndsInOneOf(const Path& name, std::initializer_list<std::string_view> endings) {
  return std::ranges::count(endings, name.extension().string()) > 0;
}

// Old weights and the state of their training, and what must never be published with a model.
bool IsLeftBehind(const Path& name) {
  return name.string().ends_with(".index.json") ||
         EndsInOneOf(name,
                     {".safetensors", ".bin", ".pt",   ".pth",       ".ckpt", ".distcp", ".h5",
                      ".msgpack",     ".ot",  ".onnx", ".onnx_data", ".gguf", ".tflite", ".mlmodel",
                      ".npy",         ".npz", ".pyc",  ".log",       ".toml", ".pem",    ".key"});
}

bool IsAlwaysTaken(const Path& name) {
  return !name.has_parent_path() && EndsInOneOf(name, {".json", ".txt", ".model", ".jinja"});
}

// It edits the text, since Python writes numbers such as Infinity, which no parser of JSON takes.
std::string WithType(const std::string& config, DType dtype) {
  static const std::regex kType(R"re(("(?:torch_)?dtype"\s{0,99}:\s{0,99})"b?float(?:16|32)")re");
  const char* name = dtype == DType::kBFloat16  ? "bfloat16"
                     : dtype == DType::kFloat16 ? "float16"
                                                : "float32";
  std::string typed = std::regex_replace(config, kType, fmt::format("$1{:?}", name));
  // With no type, a loader takes that of the first tensor, which may be a frozen one.
  auto parsed = nlohmann::json::parse(config, nullptr, false);
  if (parsed.contains("model_type") && parsed["dtype"].is_null() &&
      parsed["torch_dtype"].is_null()) {
    typed.insert(typed.find_last_not_of(" \t\r\n", typed.rfind('}') - 1) + 1,
                 fmt::format(",\n  \"dtype\": {:?}", name));
  }
  return typed;
}

// An export sets the configuration's type, so that is no edit.
std::string DigestInAnyType(const std::string& name, const Bytes& bytes) {
  if (name != kConfigFile) return DigestOf(bytes).Hex();
  return DigestOf(AsBytes(WithType(TextOf(bytes), DType::kFloat32))).Hex();
}

// Release 0.3 recorded the configuration as it was.
bool HasDigest(const std::string& name, const Bytes& bytes, const std::string& digest) {
  return digest == DigestInAnyType(name, bytes) || digest == DigestOf(bytes).Hex();
}

// What can't be examined is read all the same, so that an error never passes for absence.
bool MayBe(std::filesystem::file_type type, const Path& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  return !std::filesystem::status_known(status) || status.type() == type;
}

// A subfolder with anything that is left behind is another model's, or no model's.
Result<std::vector<Path>> CandidatesIn(const Path& folder) {
  using enum std::filesystem::file_type;
  const auto names = FileSystem::Real().List(folder);
  HW_TRY(names);
  std::vector<Path> found;
  for (const Path name : *names) {
    if (!IsCompanionName(name) || name == "lost+found") continue;
    found.push_back(name);
    if (MayBe(regular, folder / name) || !MayBe(directory, folder / name)) continue;
    const auto inner = FileSystem::Real().List(folder / name);
    HW_TRY(inner);
    if (std::ranges::any_of(*inner, IsLeftBehind)) continue;
    for (const std::string& each : *inner) found.push_back(name / each);
  }
  std::erase_if(found, [&](const Path& name) {
    return !IsCompanionName(name) || IsLeftBehind(name) || !MayBe(regular, folder / name);
  });
  return found;
}

}  // namespace

bool IsCompanionName(const Path& name) {
  const auto is_plain = [](const Path& part) { return !part.empty() && part.string()[0] != '.'; };
  return name.has_filename() && name.is_relative() && !name.parent_path().has_parent_path() &&
         std::ranges::all_of(name, is_plain);
}

Result<CompanionFiles> ReadCompanionFiles(const Path& folder) {
  CompanionFiles files;
  if (!MayBe(std::filesystem::file_type::directory, folder)) return files;
  const auto names = CandidatesIn(folder);
  HW_TRY(names);
  std::multimap<std::pair<bool, std::uint64_t>, Path> in_order;  // The top first, and small ones.
  for (const Path& name : *names) {
    const auto file = FileSystem::Real().Open(folder / name, OpenMode::kRead);
    HW_TRY(file);
    const auto size = (*file)->Size();
    HW_TRY(size);
    in_order.insert({{name.has_parent_path(), IsAlwaysTaken(name) ? 0 : *size}, name});
  }
  std::uint64_t room = kMostOtherBytes;
  for (const auto& [place, name] : in_order) {
    if (place.second > room) {
      fmt::print(stderr, "warning: exports will lack {:?}, as the folder's files are too large\n",
                 name.string());
      continue;
    }
    room -= place.second;
    Result<Bytes> bytes = ReadFile(FileSystem::Real(), folder / name);
    HW_TRY(bytes);
    files[name.string()] = *std::move(bytes);
  }
  if (const auto saved = SavedModel::Open(folder); saved.ok() && files.contains(kConfigFile)) {
    files[kNamesFile] = CopyBytes(AsBytes(nlohmann::json(NamesIn(*saved)).dump()));
  }
  return files;
}

std::set<std::string> TakeTensorNames(CompanionFiles& files) try {
  const auto listed = files.extract(kNamesFile);
  if (!listed) return {};
  return nlohmann::json::parse(TextOf(listed.mapped())).get<std::set<std::string>>();
} catch (const nlohmann::json::exception&) {
  return {};
}

Status SetTypeInConfig(const Path& folder, DType dtype) {
  if (!MayBe(std::filesystem::file_type::regular, folder / kConfigFile)) return {};
  const Result<Bytes> bytes = ReadFile(FileSystem::Real(), folder / kConfigFile);
  HW_TRY(bytes);
  const std::string typed = WithType(TextOf(*bytes), dtype);
  if (typed == TextOf(*bytes)) return {};
  return PublishFile(folder / kConfigFile, Readers::kAsBefore, AsBytes(typed));
}

Status AddCompanionFiles(const CompanionFiles& files, const Path& folder) {
  for (const auto& [name, bytes] : files) {
    if (Exists(folder / name)) continue;
    HW_TRY(MakeFolders(FileSystem::Real(), (folder / name).parent_path()));
    HW_TRY(PublishFile(folder / name, Readers::kAsBefore, bytes));
  }
  return {};
}

Result<Handover> Handover::Of(const Path& folder, const std::vector<TensorSpec>& tensors,
                              const Companions& own) {
  const Earlier earlier = EarlierIn(folder, tensors, own);
  Digests brings;
  for (const auto& [name, bytes] : own.files) brings[name] = DigestInAnyType(name, bytes);
  // A run may go on from the folder's weights alone, and not every copy of its own has the files.
  if (brings.empty() && earlier.is_own) brings = earlier.brought;
  Handover handover{nlohmann::json{{"first_weights", own.first_weights}, {"files", brings}}.dump(
      -1, ' ', false, nlohmann::json::error_handler_t::replace)};
  std::set<std::string> names{kConfigFile};
  for (const auto& [name, digest] : brings) names.insert(name);
  for (const auto& [name, digest] : earlier.brought) names.insert(name);
  for (const std::string& name : names) {
    if (!IsCompanionName(name) || !Exists(folder / name)) continue;
    const std::string before = DigestIn(earlier.brought, name);
    const std::string now = DigestIn(brings, name);
    const bool is_as_before =
        before == now || (own.files.contains(name) && HasDigest(name, own.files.at(name), before));
    // Which of the user's other files belong to the model is unknown.
    const bool misfits = !earlier.fits && name == kConfigFile && before.empty();
    if (!misfits && (is_as_before || (before.empty() && earlier.is_own))) continue;
    const Result<Bytes> bytes = ReadFile(FileSystem::Real(), folder / name);
    HW_TRY(bytes);
    if (HasDigest(name, *bytes, now)) continue;
    if (!HasDigest(name, *bytes, before)) {
      return Error{ErrorCode::kRefused,
                   fmt::format("{} lies beside another model's weights, and may be its only copy; "
                               "move it or those weights away, or export to another folder",
                               (folder / name).string())};
    }
    handover.stale.push_back(name);
  }
  return handover;
}

}  // namespace headwater
