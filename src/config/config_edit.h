// Edits a cluster file's text, and leaves its comments and layout alone.
#pragma once

#include <string>
#include <string_view>

#include "base/ids.h"
#include "config/config.h"
#include "headwater/result.h"
#include "headwater/types.h"

namespace headwater {

// Sets a key of one [[region]] to `value`, which is TOML. Requires a valid cluster file.
std::string WithRegionKey(std::string text, RegionId region, std::string_view key,
                          std::string_view value);

// The same for a key of the top level. A new one goes on the line above `run`.
std::string WithTopKey(std::string text, std::string_view key, std::string_view value);

// With the regions of `other` in place of its own. This one drops the comments and the layout.
std::string WithRegionsOf(const std::string& text, const std::string& other);

// As a value of TOML, on one line.
std::string CapsText(const SiteCaps& caps);

// Appends one more region's tables. Requires a valid cluster file.
Result<std::string> WithRegionAdded(std::string text, std::string_view tables);

}  // namespace headwater
