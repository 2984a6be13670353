#include "folder/kept_text.h"

#include <fmt/format.h>

#include <regex>
#include <set>
#include <sstream>

#include "base/digest.h"
#include "base/try.h"
#include "folder/cluster_folder.h"
#include "store/expected_files.h"

namespace headwater {
namespace {

std::string WithChecksum(const std::string& text) {
  return fmt::format("{}# {}\n", text, DigestOf(AsBytes(text)).Hex());
}

// Earlier releases kept revocations without a checksum. Their signatures still guard them.
bool IsPlainList(const std::string& text) {
  constexpr std::size_t kLongestLine = 512;
  static const std::regex kLine(R"([a-z]+ \S+ \S+ \d+ [0-9a-f]{128})");
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.size() > kLongestLine || !std::regex_match(line, kLine)) return false;
  }
  return text.ends_with('\n');
}

}  // namespace

std::optional<KeptText> ReadKeptText(const Path& file) {
  const auto read = ReadIfAny(file);
  if (!read.ok()) return KeptText{.damage = read.error().message};
  if (!*read) {
    std::string loss = LossOf(FileSystem::Real(), file);
    return loss.empty() ? std::nullopt : std::optional(KeptText{.damage = std::move(loss)});
  }
  const std::string& whole = read->value();
  std::string text =
      whole.substr(0, whole.size() - std::min(whole.size(), WithChecksum("").size()));
  if (WithChecksum(text) == whole) return KeptText{std::move(text)};
  return KeptText{whole, IsPlainList(whole) ? "" : file.string() + " fails its checksum"};
}

Status WriteKeptText(const Path& file, const std::string& text) {
  const std::string whole = WithChecksum(text);
  if (const auto old = ReadIfAny(file); old.ok() && (*old ? *old == whole : text.empty()))
    return {};
  HW_TRY(MakeFolders(FileSystem::Real(), file.parent_path()));
  return PublishFile(file, Readers::kAsBefore, AsBytes(whole));
}

std::vector<std::string> KeptTextDamage(const Path& data_dir) {
  std::vector<std::string> damage;
  for (const std::string_view name : {kRevokedFile, kKnownRegionsFile}) {
    const std::optional<KeptText> kept = ReadKeptText(data_dir / name);
    if (kept && !kept->damage.empty()) damage.push_back(kept->damage);
  }
  return damage;
}

// Each sound list has every confirmed revocation, and the record of regions only grows.
Status CarryKeptTexts(const std::vector<std::string>& old_data_dirs, const Path& new_data_dir) {
  std::set<std::string> lists;
  std::string regions;
  std::string damage;
  for (const Path folder : old_data_dirs) {
    if (const std::optional<KeptText> list = ReadKeptText(folder / kRevokedFile)) {
      if (list->damage.empty()) lists.insert(list->text);
      if (!list->damage.empty()) damage = list->damage;
    }
    const KeptText known = ReadKeptText(folder / kKnownRegionsFile).value_or(KeptText());
    if (known.damage.empty() && known.text.size() > regions.size()) regions = known.text;
  }
  if (lists.empty() && !damage.empty()) {
    return Error{ErrorCode::kCorrupt, damage + "; `headwater serve` mends it"};
  }
  HW_TRY(WriteKeptText(new_data_dir / kRevokedFile, fmt::to_string(fmt::join(lists, ""))));
  return WriteKeptText(new_data_dir / kKnownRegionsFile, regions);
}

// A damaged record is written anew from the cluster file. Another run's disk is refused elsewhere.
Status CheckKnownRegions(const Path& data_dir, const ClusterConfig& config) {
  const std::optional<KeptText> kept = ReadKeptText(data_dir / kKnownRegionsFile);
  if (!kept || !kept->damage.empty()) return {};
  std::istringstream words(kept->text);
  std::string run;
  std::size_t id = 0;
  std::string name;
  std::string state;
  while (words >> run >> id >> name >> state && run == config.run) {
    const bool removed = state == "removed";
    if (id < config.regions.size() && config.regions[id].name == name &&
        (config.regions[id].removed || !removed)) {
      continue;
    }
    return Error{
        ErrorCode::kRefused,
        fmt::format("{} is from a run whose [[region]] number {} is '{}'{}, and the cluster file "
                    "doesn't say so. Put its table back: new regions go last, and one that leaves "
                    "keeps its place with removed = true. If it was the earlier cluster file that "
                    "was wrong, delete {}",
                    data_dir.string(), id + 1, name, removed ? ", which was removed" : "",
                    (data_dir / kKnownRegionsFile).string())};
  }
  return {};
}

// The store itself guards those that voted first.
Result<bool> NoteKnownRegions(const Path& data_dir, const ClusterConfig& config,
                              const std::set<RegionId>& in_ledger) {
  const std::string known = ReadKeptText(data_dir / kKnownRegionsFile).value_or(KeptText()).text;
  std::string text;
  bool all = true;
  for (RegionId id = 0; id < config.regions.size(); ++id) {
    const RegionConfig& region = config.regions[id];
    if (region.replica && !region.removed) continue;
    const std::string which = fmt::format("{} {} {} ", config.run, id, region.name);
    if (region.removed || in_ledger.contains(id) || known.find(which) != std::string::npos) {
      text += which + (region.removed ? "removed\n" : "member\n");
    } else {
      all = false;
    }
  }
  HW_TRY(WriteKeptText(data_dir / kKnownRegionsFile, text));
  NoteExpected(FileSystem::Real(), data_dir / kKnownRegionsFile);
  return all;
}

}  // namespace headwater
