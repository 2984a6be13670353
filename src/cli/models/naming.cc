#include "cli/models/naming.h"

#include <algorithm>

namespace headwater {
namespace {

std::string FirstComponent(const std::string& name) { return name.substr(0, name.find('.') + 1); }

bool IsParameter(const TensorSpec& tensor) { return !tensor.buffer && tensor.fingerprint.empty(); }

}  // namespace

Naming Naming::Of(const SavedModel& saved, const std::vector<TensorSpec>& tensors) {
  const std::string& first = tensors.front().name;
  std::vector<Naming> wrapped;
  for (const auto& [name, entry] : saved.entries()) {
    if (name == FirstComponent(name) + first) wrapped.push_back({"", FirstComponent(name)});
  }
  std::vector<Naming> namings{{}, {FirstComponent(first), ""}};
  // A file with several such modules doesn't say which one is meant.
  if (wrapped.size() == 1) namings.push_back(wrapped[0]);
  return std::ranges::max(namings, {}, [&](const Naming& naming) {
    return std::ranges::count_if(tensors, [&](const TensorSpec& tensor) {
      return IsParameter(tensor) && naming.Find(saved, tensor) != nullptr;
    });
  });
}

const SavedModel::Entry* Naming::Find(const SavedModel& saved, const std::string& name) const {
  return saved.Find(added + name.substr(name.starts_with(dropped) ? dropped.size() : 0));
}

const SavedModel::Entry* Naming::Find(const SavedModel& saved, const TensorSpec& tensor) const {
  const SavedModel::Entry* found = Find(saved, tensor.name);
  for (const std::string& alias : tensor.aliases) {
    if (found == nullptr) found = Find(saved, alias);
  }
  return found;
}

}  // namespace headwater
