#include "folder/credential_checks.h"

#include <set>

namespace headwater {

bool IsExposed(const Path& file) {
  using std::filesystem::perms;
  std::error_code error;
  const perms granted = std::filesystem::status(file, error).permissions();
  return !error && (granted & (perms::group_read | perms::others_read)) != perms::none;
}

void AdmitOnlyRegionsOf(const ClusterConfig& config, const TlsContext& tls,
                        std::string_view except) {
  std::set<std::string> listed;
  for (const RegionConfig& region : config.regions) {
    listed.insert(region.name);
    if (region.removed && region.name != except) tls.RemoveRegion(region.name);
  }
  tls.ListRegions(std::move(listed));
}

}  // namespace headwater
