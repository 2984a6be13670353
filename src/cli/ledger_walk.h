// Reads the ledger's entries in batches, from whichever hub answers.
#pragma once

#include <functional>

#include "cli/commands/commands.h"
#include "cli/hub_finder.h"

namespace headwater {

inline constexpr const char* kMalformedManifest = "a malformed manifest";

// Calls `read` with a hub. With `follow`, it finds another whenever that one is lost.
Status ReadAtAnyHub(const ClusterFolder& cluster, const ReaderArguments& arguments, bool follow,
                    const std::function<Status(const HubFinder::Hub&, HubChannel&)>& read);

// Passes on the entries from `next` to `last_index`, and moves `next` past them. While it waits for
// entries, it passes empty batches, and now and then has `confirm` show that the hub isn't cut off.
Status WalkLedger(HubChannel& hub, std::uint64_t& next, std::uint64_t last_index,
                  const std::function<Status()>& confirm,
                  const std::function<Status(proto::Answer::Entries)>& take);

}  // namespace headwater
