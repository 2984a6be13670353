// Finds a model's tensors in a file that another program saved.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "models/saved_model.h"

namespace headwater {

// Publishers save a base model with or without the module that a task's model wraps it in, such as
// GPT-2's "transformer". So the names may differ by one first component, the same for all tensors.
// A site's own wrappers may add several.
struct Naming {
  // The one that finds the most parameters. Names as they are win a tie.
  static Naming Of(const std::set<std::string>& saved, const std::vector<TensorSpec>& tensors);
  static Naming Of(const SavedModel& saved, const std::vector<TensorSpec>& tensors);

  // What the file calls a tensor of the model, or would.
  [[nodiscard]] std::string InFile(const std::string& name) const;
  [[nodiscard]] const SavedModel::Entry* Find(const SavedModel& saved,
                                              const std::string& name) const;
  // Under the first of its names that the file has.
  [[nodiscard]] const SavedModel::Entry* Find(const SavedModel& saved,
                                              const TensorSpec& tensor) const;

  std::string dropped;
  std::string added;
};

std::set<std::string> NamesIn(const SavedModel& saved);

}  // namespace headwater
