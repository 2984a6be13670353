// The files that `save_pretrained` writes beside the weights, such as the configuration and the
// tokenizer.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "headwater/types.h"
#include "store/file_system.h"

namespace headwater {

inline constexpr const char* kConfigFile = "config.json";

using CompanionFiles = std::map<std::string, Bytes>;

// Whether it is the name of a file in a folder or in one of its subfolders, and isn't hidden.
bool IsCompanionName(const Path& name);

// Empty if there is no such folder. If it has weights and a configuration, one more file lists the
// weights' names.
Result<CompanionFiles> ReadCompanionFiles(const Path& folder);
// Removes that list, and gives it. Empty if there is none.
std::set<std::string> TakeTensorNames(CompanionFiles& files);
// Writes those that `folder` lacks.
Status AddCompanionFiles(const CompanionFiles& files, const Path& folder);
// `from_pretrained` casts all weights to the type that the configuration names.
Status SetTypeInConfig(const Path& folder, DType dtype);

// What a run brings to an export's folder.
struct Companions {
  std::string first_weights;  // The cluster file's. It tells runs of one name apart.
  CompanionFiles files;
};

// An export's metadata records the files that it brought. So the next one can tell the user's
// edits, which stay, from another model's files, which go with its weights.
struct Handover {
  // Fails if a file of another model is in the way, and is no mere copy that an export made.
  static Result<Handover> Of(const Path& folder, const std::vector<TensorSpec>& tensors,
                             const Companions& own);

  std::string record;              // For the new weights' kCompanionList.
  std::vector<std::string> stale;  // To delete just before they take the old ones' place.
};

}  // namespace headwater
