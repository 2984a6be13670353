// What can be rebuilt from a stopped hub's disk alone.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "headwater/reader.h"
#include "store/store.h"

namespace headwater {

struct Rebuilt {
  std::uint64_t ledger_size = 0;
  std::optional<std::uint64_t> chosen_version;
  // In order. The last is past `chosen_version` if the hub voted for it and saw no decision.
  std::vector<Version> versions;
  std::optional<Model> model;  // If asked for: the last of `versions` that is chosen.
  std::vector<std::string> problems;
};

Rebuilt Rebuild(const StoppedDisk& disk, bool with_model);

}  // namespace headwater
