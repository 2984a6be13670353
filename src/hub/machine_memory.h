// How much memory this process can have.
#pragma once

#include <cstdint>

namespace headwater {

// The least of the machine's memory, the process's own limits, and those of its control groups.
std::uint64_t MemoryLimitBytes();

}  // namespace headwater
