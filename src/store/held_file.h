// The versions that readers hold, in the folder of a stripe's store. The stripe's next
// process keeps them until those readers have found it.
#pragma once

#include <cstdint>
#include <vector>

#include "store/file_system.h"

namespace headwater {

// A file that is missing or damaged costs only holds, and so gives what can be read of it.
std::vector<std::uint64_t> ReadHeld(FileSystem& files, const Path& folder);
Status WriteHeld(FileSystem& files, const Path& folder, const std::vector<std::uint64_t>& versions);

}  // namespace headwater
