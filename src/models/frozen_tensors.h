// The values of a run's frozen tensors. Hubs hold only their fingerprints, so they come from a
// file.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "models/saved_model.h"

namespace headwater {

class FrozenTensors {
 public:
  // Has none.
  FrozenTensors() = default;
  // Takes only what has the run's fingerprint, under the tensor's names or under one that the model
  // doesn't use. Fails if the file has other weights under a frozen tensor's name.
  static Result<FrozenTensors> From(const Path& path, const std::vector<TensorSpec>& tensors);

  // Null if the file lacks it.
  [[nodiscard]] const SavedModel::Entry* Find(const TensorSpec& tensor) const;
  // Requires that Find gave an entry.
  [[nodiscard]] const SavedModel& file() const { return *file_; }

  // Prints the names of those that it lacks to stderr, and then `advice`.
  void WarnOfMissing(const std::vector<TensorSpec>& tensors, std::string_view advice) const;

 private:
  std::unique_ptr<const SavedModel> file_;
  std::map<std::string, const SavedModel::Entry*> entries_;
};

// Whether a saved model should have the tensor, and hubs hold no values of it.
inline bool IsFrozen(const TensorSpec& tensor) {
  return !tensor.fingerprint.empty() && !tensor.buffer;
}

// Names the frozen ones among tensors that version 0 didn't list, and so no export has. They may be
// a passing site's, and no part of the run's model.
void WarnOfLateFrozen(const std::vector<TensorSpec>& late_constants);

// That of a site which has loaded the entry into a tensor of `held`. Requires `entry.dtype`, and
// that `held` is that type or both are weight types.
Result<std::vector<double>> FingerprintOf(const SavedModel& saved, const SavedModel::Entry& entry,
                                          DType held);

}  // namespace headwater
