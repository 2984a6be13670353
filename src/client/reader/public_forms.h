// From what hubs hold to what readers are given.
#pragma once

#include <span>
#include <string>

#include "base/layout.h"
#include "headwater/reader.h"

namespace headwater {

// `manifest` is serialized, as its digest is of those bytes.
Result<LedgerEntry> EntryOf(const std::string& manifest);

Model ModelOf(const Version& version, const Layout& layout, std::span<const float> weights);

}  // namespace headwater
