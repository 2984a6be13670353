// The emulator's JSON lines: commands in, counters out.
#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

#include "headwater/result.h"
#include "wan/network.h"

namespace headwater::wan {

// A command that is refused changes nothing.
Status ApplyCommand(std::string_view line, Network& network);

nlohmann::json CountersJson(const std::vector<Counters>& regions);

}  // namespace headwater::wan
