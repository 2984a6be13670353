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
// It reads only the values of that stripe.
Result<FirstWeights> ReadSafetensors(const Path& path, StripeId stripe = 0,
                                     std::uint32_t stripes = 1);
// Whether a run of that many stripes can start from it, and it is as it was exported.
Status CheckSafetensors(const Path& path, std::uint32_t stripes);
// Of all the file's bytes.
Result<Digest> DigestOfSafetensors(const Path& path);
// A digest of the file's header, which has the digest of an exported version.
Result<std::string> NameOfSafetensors(const Path& path);

}  // namespace headwater
