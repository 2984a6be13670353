// What an export writes under each name, and its bytes.
#pragma once

#include <numeric>

#include "base/dtypes.h"
#include "models/safetensors.h"

namespace headwater {

struct Slot {
  std::string name;
  const TensorSpec* tensor = nullptr;
  DType dtype = DType::kFloat32;
  std::size_t index = 0;  // Of the tensor.
  // Of a frozen tensor, in place of the model's values.
  const SavedModel* file = nullptr;
  const SavedModel::Entry* entry = nullptr;

  [[nodiscard]] const std::vector<std::uint64_t>& shape() const {
    return entry == nullptr ? tensor->shape : entry->shape;
  }
  // The slot holds this many values of its type.
  [[nodiscard]] std::uint64_t count() const {
    return std::reduce(shape().begin(), shape().end(), std::uint64_t{1}, std::multiplies());
  }
  [[nodiscard]] std::uint64_t bytes() const { return count() * FactsOf(dtype).bytes; }
};

Result<std::vector<Slot>> SlotsOf(const Model& model, const ExportOptions& options);
// Whether a buffer's values, which came after SlotsOf, need a wider type than its slot has.
bool Outgrows(const Slot& slot, const Model& model);

// The slot's bytes begin at `offset`. This writes `floats` as its values from `first` on.
Status WritePart(const Slot& slot, std::uint64_t first, std::span<const float> floats, File& file,
                 std::uint64_t offset);
// This writes all of a frozen tensor.
Status WriteFrozen(const Slot& slot, File& file, std::uint64_t offset);

}  // namespace headwater
