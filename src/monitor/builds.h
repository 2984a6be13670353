// Which build a process is, and what follows if hubs' builds differ.
#pragma once

#include <string>

#include "proto/status.pb.h"

namespace headwater {

// Call it before any thread starts. Only the command knows these two, so that a new commit links
// nothing else again.
void NameOwnBuild(const std::string& release, const std::string& commit);
const proto::Build& OwnBuild();

// As in "0.3.0 (commit 0123456789ab, site protocol 5, hub protocol 5, format 4)".
std::string BuildText(const proto::Build& build);

// One line for each build that a head runs, and for this process's if it is none of those.
std::string BuildLines(const proto::Picture& picture);

// Says which heads speak which protocol to other hubs. Empty if all that answered speak the same.
std::string HubProtocolMismatch(const proto::Picture& picture);
// The regions that are missing from the picture because they speak another protocol, by name.
std::string HiddenByProtocol(const proto::Picture& picture);

}  // namespace headwater
