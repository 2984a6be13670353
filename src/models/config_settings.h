// Writes the run's settings of the model into the configuration that came with its first weights.
#pragma once

#include "models/companion_files.h"
#include "proto/recipe.pb.h"

namespace headwater {

// Leaves the file as it is if it has them all. It warns of those that it can't write.
void PutSettingsInConfig(const proto::Recipe& recipe, CompanionFiles& files);

}  // namespace headwater
