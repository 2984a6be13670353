// The cluster's picture, for a terminal.
#pragma once

#include <string>
#include <vector>

#include "proto/status.pb.h"

namespace headwater {

// With `own_sites`, it lists every site of the hub whose picture it is.
std::string StatusText(const proto::Picture& picture, bool own_sites);

// A table whose first two columns are text, and the rest numbers. Requires a row.
std::string Aligned(const std::vector<std::vector<std::string>>& rows);

}  // namespace headwater
