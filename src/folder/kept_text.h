// Small text files that a machine keeps beside its stores. A last line holds their checksum.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "store/file_system.h"

namespace headwater {

// In a data folder: the regions that don't vote, as the machine has known them.
inline constexpr std::string_view kKnownRegionsFile = "regions";

struct KeptText {
  std::string text;    // What can be read of it, without the checksum.
  std::string damage;  // Empty if it is sound.
};

// Empty if there is no such file, and none is expected.
std::optional<KeptText> ReadKeptText(const Path& file);
// Writes nothing if the file is right as it is, or if it is missing and `text` is empty.
Status WriteKeptText(const Path& file, const std::string& text);
// What is wrong with those of a data folder.
std::vector<std::string> KeptTextDamage(const Path& data_dir);
// Gives a new disk all that a hub's old ones keep. Fails if no list of revocations there is sound.
Status CarryKeptTexts(const std::vector<std::string>& old_data_dirs, const Path& new_data_dir);

// A region's place in the list is its number in the ledger, and only its table keeps a removed one
// out. So this fails if `config` has dropped, moved or brought back one that the machine has known.
Status CheckKnownRegions(const Path& data_dir, const ClusterConfig& config);
// Adds the regions that are removed or `in_ledger`. Any other may be a slip, and has nothing to
// lose yet. Returns whether the record now has them all.
Result<bool> NoteKnownRegions(const Path& data_dir, const ClusterConfig& config,
                              const std::set<RegionId>& in_ledger);

}  // namespace headwater
