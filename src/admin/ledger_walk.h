// Reads the ledger's entries in batches, from whichever hub answers.
#pragma once

#include <functional>

#include "admin/any_hub.h"

namespace headwater {

// Calls `read`. With `follow`, it does so again for as long as no hub can answer.
Status ReadOrFollow(bool follow, const std::function<Status()>& read);

// Passes on the entries from `next` to `last_index`, and moves `next` past them. While it waits for
// entries, it passes empty batches, and leaves a hub that is cut off.
Status WalkLedger(AnyHub& hubs, std::uint64_t& next, std::uint64_t last_index,
                  const std::function<Status(proto::Answer::Entries)>& take);

inline Error MalformedManifest() {
  return {ErrorCode::kCorrupt, "a hub sent a malformed manifest"};
}

}  // namespace headwater
