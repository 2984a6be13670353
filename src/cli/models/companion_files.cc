#include "cli/models/companion_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "base/digest.h"
#include "base/try.h"
#include "cli/cluster_folder.h"
#include "cli/models/naming.h"
#include "cli/models/safetensors.h"
#include "cli/models/saved_model.h"

namespace headwater {
namespace {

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

bool IsCompanion(const std::string& name) {
  constexpr std::array<std::string_view, 4> kEndings{".json", ".txt", ".model", ".jinja"};
  return std::ranges::count(kEndings, Path(name).extension().string()) > 0 &&
         !name.ends_with(".index.json");
}

// What can't be examined is read all the same, so that an error never passes for absence.
bool MayBe(std::filesystem::file_type type, const Path& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::status(path, error);
  return !std::filesystem::status_known(status) || status.type() == type;
}

}  // namespace

Result<CompanionFiles> ReadCompanionFiles(const Path& folder) {
  CompanionFiles files;
  if (!MayBe(std::filesystem::file_type::directory, folder)) return files;
  const auto names = FileSystem::Real().List(folder);
  HW_TRY(names);
  for (const std::string& name : *names) {
    if (!IsCompanion(name) || !MayBe(std::filesystem::file_type::regular, folder / name)) continue;
    Result<Bytes> bytes = ReadFile(FileSystem::Real(), folder / name);
    HW_TRY(bytes);
    files[name] = *std::move(bytes);
  }
  return files;
}

Status AddCompanionFiles(const CompanionFiles& files, const Path& folder) {
  for (const auto& [name, bytes] : files) {
    if (Exists(folder / name)) continue;
    HW_TRY(MakeFolders(FileSystem::Real(), folder));
    HW_TRY(PublishFile(folder / name, Readers::kAsBefore, bytes));
  }
  return {};
}

Result<Handover> Handover::Of(const Path& folder, const std::vector<TensorSpec>& tensors,
                              const Companions& own) {
  const Earlier earlier = EarlierIn(folder, tensors, own);
  Digests brings;
  for (const auto& [name, bytes] : own.files) brings[name] = DigestOf(bytes).Hex();
  // A run may go on from the folder's weights alone, and not every copy of its own has the files.
  if (brings.empty() && earlier.is_own) brings = earlier.brought;
  Handover handover{nlohmann::json{{"first_weights", own.first_weights}, {"files", brings}}.dump(
      -1, ' ', false, nlohmann::json::error_handler_t::replace)};
  const auto names = FileSystem::Real().List(folder);
  HW_TRY(names);
  for (const std::string& name : *names) {
    const std::string before = DigestIn(earlier.brought, name);
    const std::string now = DigestIn(brings, name);
    // Which of the user's other files belong to the model is unknown.
    const bool misfits = !earlier.fits && name == "config.json" && before.empty();
    if (!misfits && (before == now || (before.empty() && earlier.is_own))) continue;
    const Result<Bytes> bytes = ReadFile(FileSystem::Real(), folder / name);
    HW_TRY(bytes);
    const std::string found = DigestOf(*bytes).Hex();
    if (found == now) continue;
    if (found != before) {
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
