#include "models/naming.h"

#include <algorithm>

namespace headwater {
namespace {

std::string FirstComponent(const std::string& name) { return name.substr(0, name.find('.') + 1); }

bool IsParameter(const TensorSpec& tensor) { return !tensor.buffer && tensor.fingerprint.empty(); }

}  // namespace

std::set<std::string> NamesIn(const SavedModel& saved) {
  std::set<std::string> names;
  for (const auto& [name, entry] : saved.entries()) names.insert(name);
  return names;
}

Naming Naming::Of(const SavedModel& saved, const std::vector<TensorSpec>& tensors) {
  return Of(NamesIn(saved), tensors);
}

Naming Naming::Of(const std::set<std::string>& saved, const std::vector<TensorSpec>& tensors) {
  const std::string& first = tensors.front().name;
  std::vector<Naming> wrapped;
  for (const std::string& name : saved) {
    if (name == FirstComponent(name) + first) wrapped.push_back({"", FirstComponent(name)});
  }
  std::vector<Naming> namings(1);
  for (std::size_t dot = first.find('.'); dot != std::string::npos; dot = first.find('.', dot + 1))
    namings.push_back({first.substr(0, dot + 1), ""});
  // A file with several such modules doesn't say which one is meant.
  if (wrapped.size() == 1) namings.push_back(wrapped[0]);
  return std::ranges::max(namings, {}, [&](const Naming& naming) {
    const auto is_saved = [&](const std::string& name) {
      return saved.contains(naming.InFile(name));
    };
    return std::ranges::count_if(tensors, [&](const TensorSpec& tensor) {
      return IsParameter(tensor) &&
             (is_saved(tensor.name) || std::ranges::any_of(tensor.aliases, is_saved));
    });
  });
}

std::string Naming::InFile(const std::string& name) const {
  return added + name.substr(name.starts_with(dropped) ? dropped.size() : 0);
}

const SavedModel::Entry* Naming::Find(const SavedModel& saved, const std::string& name) const {
  return saved.Find(InFile(name));
}

const SavedModel::Entry* Naming::Find(const SavedModel& saved, const TensorSpec& tensor) const {
  const SavedModel::Entry* found = Find(saved, tensor.name);
  for (const std::string& alias : tensor.aliases) {
    if (found == nullptr) found = Find(saved, alias);
  }
  return found;
}

}  // namespace headwater
