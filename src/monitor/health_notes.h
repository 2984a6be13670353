// What `status` says about the training itself: spikes, outlying sites, and work done twice.
#pragma once

#include <vector>

#include "monitor/diagnosis.h"

namespace headwater {

std::vector<Note> HealthNotes(const proto::Picture& picture);

// Null if the region has had no delta of late.
const proto::RunHealth::Region* HealthOf(const proto::RunHealth& health, std::uint32_t region);

}  // namespace headwater
