// What `status` says about the training itself: spikes, outlying sites, and work done twice.
#pragma once

#include <vector>

#include "monitor/diagnosis.h"

namespace headwater {

// Why the newest versions may be ruined, and where to go back to. Empty if nothing suggests that.
std::string DoubtOf(const proto::Picture& picture);
std::vector<Note> HealthNotes(const proto::Picture& picture);

// Null if the region has had no delta of late.
const proto::RunHealth::Region* HealthOf(const proto::RunHealth& health, std::uint32_t region);

}  // namespace headwater
