// Writes models as safetensors.
#pragma once

#include <optional>
#include <string>

#include "client/reader/model_stream.h"
#include "models/companion_files.h"
#include "models/frozen_tensors.h"
#include "models/naming.h"
#include "store/file_system.h"

namespace headwater {

// Keys of an export's metadata.
inline constexpr const char* kRunName = "headwater.run";
inline constexpr const char* kTensorList = "headwater.tensors";
inline constexpr const char* kVersionDigest = "headwater.digest";
inline constexpr const char* kChecksum = "headwater.checksum";
inline constexpr const char* kCompanionList = "headwater.companions";

struct ExportOptions {
  std::string run;
  std::optional<DType> dtype;  // Of the parameters. Without it, each has its own.
  // Writes a tied tensor under each of its names, which a strict load_state_dict needs and
  // safetensors' load_model refuses.
  bool repeat_tied = false;
  FrozenTensors frozen;
  ModelStream stream;  // If the model doesn't have its values yet.
  Naming naming;
};

// Of the option --dtype. Nothing if `name` is empty.
Result<std::optional<DType>> WeightTypeNamed(const std::string& name);

// A frozen tensor is written only if `options` has its values. The file appears whole or not at
// all.
Status WriteSafetensors(const Model& model, const ExportOptions& options, const Path& path);

// The weights of a folder for `from_pretrained`: one file, or shards of at most `shard_bytes` with
// their index. No tensor is split. They replace an earlier export's in one step. It fails while
// another export writes there. The companions are written as Handover says.
Status WriteModelFolder(const Model& model, const ExportOptions& options,
                        const Companions& companions, const Path& folder,
                        std::uint64_t shard_bytes);

}  // namespace headwater
