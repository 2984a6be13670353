#include "folder/cluster_folder.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/try.h"
#include "client/reader/open_reader.h"

namespace headwater {

bool Exists(const Path& path) {
  std::error_code ignored;
  return std::filesystem::status(path, ignored).type() != std::filesystem::file_type::not_found;
}

Result<std::optional<std::string>> ReadIfAny(const Path& path) {
  const Result<Bytes> bytes = ReadFile(FileSystem::Real(), path);
  if (bytes.ok()) return std::optional(TextOf(*bytes));
  if (bytes.error().code == ErrorCode::kNotFound) return std::optional<std::string>();
  return bytes.error();
}

Status WriteNew(const Path& path, const Result<std::string>& text, Readers readers) {
  HW_TRY(text);
  HW_TRY(MakeFolders(FileSystem::Real(), path.parent_path()));
  HW_TRY(PublishFile(path, readers, AsBytes(*text)));
  fmt::print("wrote {}\n", path.string());
  return {};
}

Result<ClusterFolder> ClusterFolder::Load(const Path& dir, const Path& chosen_credential) {
  auto config = LoadClusterConfig(dir / kClusterFile);
  HW_TRY(config);
  return ClusterFolder{dir, *std::move(config), chosen_credential};
}

Result<RegionId> ClusterFolder::Find(const std::string& region) const {
  std::vector<std::string> names;
  for (const RegionConfig& known : config.regions) {
    if (known.name == region) return static_cast<RegionId>(names.size());
    names.push_back(known.name);
  }
  return Error{ErrorCode::kInvalid,
               fmt::format("{} has no region {:?}; its regions are {}",
                           (dir / kClusterFile).string(), region, fmt::join(names, ", "))};
}

Result<RegionId> ClusterFolder::FindMember(const std::string& region) const {
  auto found = Find(region);
  if (!found.ok() || !config.regions[*found].removed) return found;
  return Error{ErrorCode::kRefused,
               fmt::format("region {:?} was removed from the run; to bring it back, use "
                           "`headwater add-region` with a new name",
                           region)};
}

Result<std::vector<RegionId>> ClusterFolder::Select(const std::string& region) const {
  if (!region.empty()) {
    const auto found = FindMember(region);
    HW_TRY(found);
    return std::vector{*found};
  }
  std::vector<RegionId> selected;
  for (RegionId id = 0; id < config.regions.size(); ++id) {
    if (!config.regions[id].removed) selected.push_back(id);
  }
  return selected;
}

Path ClusterFolder::hub_credential(RegionId region) const {
  return credential({.role = Role::kHub, .region = config.regions[region].name});
}

Path ClusterFolder::credential(const Identity& holder) const {
  const Path folder = authority().parent_path();
  if (holder.role == Role::kOperator) return folder / "operator.pem";
  if (holder.role == Role::kReader) return folder / "readers" / (holder.name + ".pem");
  if (holder.role == Role::kHub) return folder / fmt::format("hub-{}.pem", holder.region);
  return folder / "sites" / holder.region / (holder.name + ".pem");
}

Path ClusterFolder::BestCredential(RegionId region) const {
  if (!chosen_credential.empty()) return chosen_credential;
  // The operator's folder may have thousands of files.
  Path best = credential({.role = Role::kOperator});
  if (Exists(best)) return best;
  constexpr std::array kWeakestFirst{Role::kSite, Role::kReader, Role::kHub, Role::kOperator};
  std::optional<std::tuple<bool, std::ptrdiff_t, bool>> strongest;
  for (const Path& file : CredentialFiles()) {
    const auto holder = ReadIdentity(file);
    if (!holder.ok()) {
      if (!strongest) best = file;  // So that its use says what is wrong with it.
      continue;
    }
    const std::tuple strength(
        holder->expires_at > WallNow() && !holder->shared(),
        std::ranges::find(kWeakestFirst, holder->role) - kWeakestFirst.begin(),
        holder->region == config.regions[region].name);
    if (strongest >= strength) continue;
    strongest = strength;
    best = file;
  }
  return best;
}

Result<TlsContext> ClusterFolder::TlsFor(RegionId region) const {
  const auto tls = TlsContext::Load(BestCredential(region));
  HW_TRY(tls);
  return TlsFor(region, *tls);
}

TlsContext ClusterFolder::TlsFor(RegionId region, const TlsContext& holder) const {
  return holder.Expecting(config.regions[region].name).InBranch(config.branch());
}

std::vector<Path> ClusterFolder::CredentialFiles() const {
  using Walk = std::filesystem::recursive_directory_iterator;
  std::vector<Path> files;
  std::error_code error;
  for (Walk at(authority().parent_path(), error); !error && at != Walk(); at.increment(error)) {
    // No holder's name begins with a dot, but those of editors' and archivers' files do.
    const Path& file = at->path();
    if (file.extension() == ".pem" && file != authority() &&
        !file.filename().string().starts_with('.')) {
      files.push_back(file);
    }
  }
  std::ranges::sort(files);
  return files;
}

Path ClusterFolder::data(RegionId region, MachineId machine, const std::string& chosen) const {
  return chosen.empty() ? dir / "data" / MachineName(region, machine) : Path(chosen);
}

std::string ClusterFolder::MachineName(RegionId region, MachineId machine) const {
  const std::string& name = config.regions[region].name;
  return machine == 0 ? name : fmt::format("{}@{}", name, machine);
}

std::string ClusterFolder::SiteAddresses(RegionId region) const {
  std::vector<std::string> addresses;
  for (const MachineConfig& machine : config.regions[region].machines) {
    addresses.push_back(machine.site_address);
  }
  return fmt::to_string(fmt::join(addresses, ","));
}

Result<std::unique_ptr<Reader>> ClusterFolder::Connect(RegionId region, double timeout_s,
                                                       const Manner& manner) const {
  const Result<TlsContext> tls = TlsFor(region);
  HW_TRY(tls);
  return OpenReader(*tls, SiteAddresses(region),
                    std::chrono::ceil<std::chrono::milliseconds>(FromSeconds(timeout_s)), manner);
}

}  // namespace headwater
