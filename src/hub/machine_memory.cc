#include "hub/machine_memory.h"

#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <string>

namespace headwater {

std::uint64_t MemoryLimitBytes() {
  auto bytes = static_cast<std::uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  for (const auto resource : {RLIMIT_DATA, RLIMIT_AS}) {
    if (rlimit limit{}; ::getrlimit(resource, &limit) == 0) {
      bytes = std::min<std::uint64_t>(bytes, limit.rlim_cur);
    }
  }
  constexpr std::string_view kUnified = "0::/";
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    if (!line.starts_with(kUnified)) continue;
    for (std::filesystem::path group = line.substr(kUnified.size());; group = group.parent_path()) {
      // A group without a limit has the word "max" there.
      if (std::uint64_t most = 0; std::ifstream("/sys/fs/cgroup" / group / "memory.max") >> most) {
        bytes = std::min(bytes, most);
      }
      if (group.empty()) break;
    }
  }
  return bytes;
}

}  // namespace headwater
