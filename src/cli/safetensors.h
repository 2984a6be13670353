// Models as .safetensors files.
#pragma once

#include <string>

#include "headwater/reader.h"
#include "region/regional_tier.h"
#include "store/file_system.h"

namespace headwater {

// Each tensor gets its own type. A tied tensor is written under each of its names, so that a strict
// load_state_dict takes the file. The file appears whole or not at all.
Status WriteSafetensors(const Model& model, const std::string& run, const Path& path);

// The format itself knows neither the tensors' order, nor buffers, nor ties, and a run must have
// them as its sites do. So this takes only a file with the metadata that WriteSafetensors adds.
Result<FirstWeights> ReadSafetensors(const Path& path);

}  // namespace headwater
