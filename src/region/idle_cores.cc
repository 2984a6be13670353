#include "region/idle_cores.h"

#include <sched.h>

#include <array>
#include <fstream>
#include <numeric>
#include <sstream>
#include <string>
#include <utility>

namespace headwater::regional {

double IdleCores::Share() {
  constexpr std::size_t kIdleColumn = 3;  // The next is the wait for disks.
  cpu_set_t allowed;
  if (::sched_getaffinity(0, sizeof allowed, &allowed) != 0) return 0;
  const std::uint64_t idle_before = std::exchange(idle_ticks_, 0);
  const std::uint64_t before = std::exchange(ticks_, 0);
  std::ifstream file("/proc/stat");
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    if (line.starts_with("cpu ")) continue;
    std::istringstream words(line.substr(3));
    std::size_t core = 0;
    std::array<std::uint64_t, 8> columns{};
    words >> core;
    for (std::uint64_t& column : columns) words >> column;
    if (!CPU_ISSET(core, &allowed)) continue;
    idle_ticks_ += columns[kIdleColumn] + columns[kIdleColumn + 1];
    ticks_ += std::reduce(columns.begin(), columns.end());
  }
  if (before == 0 || ticks_ <= before || idle_ticks_ < idle_before) return 0;
  return static_cast<double>(idle_ticks_ - idle_before) / static_cast<double>(ticks_ - before);
}

}  // namespace headwater::regional
