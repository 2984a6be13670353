// When a run gets its closing version. Once no site trains and all work is judged, each region
// seals what its codec has held back, and the version of those deltas ends the run for now.
#pragma once

#include "global/leader/hub_roster.h"

namespace headwater {

proto::Agenda::Closing ClosingStage(const HubRoster& roster);

}  // namespace headwater
