// The folder that `headwater init` makes, and what lies where in it.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/reader/manner.h"
#include "config/config.h"
#include "headwater/reader.h"
#include "net/tls.h"
#include "store/file_system.h"

namespace headwater {

inline constexpr std::string_view kClusterFile = "cluster.toml";
inline constexpr std::string_view kFirstWeightsFile = "first-weights.safetensors";
// The configuration and tokenizer that came with them.
inline constexpr std::string_view kModelFilesFolder = "model-files";

struct ClusterFolder {
  static Result<ClusterFolder> Load(const Path& dir, const Path& chosen_credential = {});

  // The error lists the regions that there are.
  [[nodiscard]] Result<RegionId> Find(const std::string& region) const;
  // The same, but a removed region is an error too.
  [[nodiscard]] Result<RegionId> FindMember(const std::string& region) const;
  // That region, or if `region` is empty, all that weren't removed.
  [[nodiscard]] Result<std::vector<RegionId>> Select(const std::string& region) const;

  [[nodiscard]] Path authority() const { return dir / "credentials" / "authority.pem"; }
  [[nodiscard]] Path hub_credential(RegionId region) const;
  [[nodiscard]] Path credential(const Identity& holder) const;
  // For talking to that region's hub: the one that the user chose, or else the strongest anywhere
  // under DIR/credentials, whatever its file is called.
  [[nodiscard]] Path BestCredential(RegionId region) const;
  // That credential, for dialing that hub and no other.
  [[nodiscard]] Result<TlsContext> TlsFor(RegionId region) const;
  [[nodiscard]] TlsContext TlsFor(RegionId region, const TlsContext& holder) const;
  // All but the authority, in order.
  [[nodiscard]] std::vector<Path> CredentialFiles() const;
  // `chosen`, unless it is empty.
  [[nodiscard]] Path data(RegionId region, MachineId machine, const std::string& chosen = "") const;
  // `init` writes it with each new start's id, and `begin` uses it up. So a start begins once.
  [[nodiscard]] Path permit() const { return dir / "permit-to-begin"; }

  // The region's name, and for any machine but its first, that machine's number.
  [[nodiscard]] std::string MachineName(RegionId region, MachineId machine) const;
  // All of the region's, as a site or a reader takes them.
  [[nodiscard]] std::string SiteAddresses(RegionId region) const;

  [[nodiscard]] Result<std::unique_ptr<Reader>> Connect(RegionId region, double timeout_s,
                                                        const Manner& manner = {}) const;

  Path dir;
  ClusterConfig config;
  Path chosen_credential;
};

// Writes a file, and says so.
Status WriteNew(const Path& path, const Result<std::string>& text,
                Readers readers = Readers::kOwner);

// True also if the path can't be examined, which its first use then reports.
bool Exists(const Path& path);
// Empty only if there is no such file.
Result<std::optional<std::string>> ReadIfAny(const Path& path);

}  // namespace headwater
