#include "models/slots.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "base/try.h"
#include "numeric/buffer_values.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

Error Invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

bool Overflows(std::span<const float> values, DType dtype) {
  constexpr float kHalfOverflows = 65520;
  return dtype == DType::kFloat16 && std::ranges::any_of(values, [](float value) {
           return std::isfinite(value) && std::abs(value) >= kHalfOverflows;
         });
}

}  // namespace

Result<std::vector<Slot>> SlotsOf(const Model& model, const ExportOptions& options) {
  std::vector<Slot> slots;
  std::set<std::string> taken{kMetadataKey};
  for (std::size_t index = 0; index < model.tensors.size(); ++index) {
    const TensorSpec& tensor = model.tensors[index];
    Slot slot{.tensor = &tensor, .dtype = tensor.dtype, .index = index};
    if (!tensor.fingerprint.empty()) {
      slot.entry = options.frozen.Find(tensor);
      if (slot.entry == nullptr) continue;
      slot.file = &options.frozen.file();
      slot.dtype = slot.entry->dtype.value_or(slot.dtype);
    }
    if (!tensor.buffer && IsWeightType(slot.dtype)) slot.dtype = options.dtype.value_or(slot.dtype);
    // No option chooses a buffer's type, so a refusal would be for good.
    if (Outgrows(slot, model)) slot.dtype = DType::kFloat32;
    std::vector names{tensor.name};
    if (options.repeat_tied) std::ranges::copy(tensor.aliases, std::back_inserter(names));
    for (const std::string& own : names) {
      const std::string name = options.naming.InFile(own);
      if (!taken.insert(name).second) {
        return Invalid(fmt::format(
            "the name {:?} would be in the file twice{}", name,
            name == own ? "" : "; export to a single file, which has the sites' names"));
      }
      slots.emplace_back(slot).name = name;
    }
  }
  return slots;
}

bool Outgrows(const Slot& slot, const Model& model) {
  return slot.tensor->buffer && Overflows(model.values[slot.index], slot.dtype);
}

Status WritePart(const Slot& slot, std::uint64_t first, std::span<const float> floats, File& file,
                 std::uint64_t offset) {
  const auto [type, width, terms] = FactsOf(slot.dtype);
  Bytes stored;
  for (offset += first * width; !floats.empty(); offset += stored.size()) {
    const std::span piece = floats.first(std::min(floats.size(), kPieceValues));
    floats = floats.subspan(piece.size());
    if (Overflows(piece, slot.dtype)) {
      return Invalid(
          fmt::format("tensor {:?} has values too large for fp16; pass --dtype fp32", slot.name));
    }
    stored.resize(piece.size() / terms * width);
    if (slot.tensor->buffer) {
      FromTerms(piece, slot.dtype, stored.data());
    } else {
      Narrow(piece, slot.dtype, stored.data());
    }
    HW_TRY(file.Write(offset, stored));
  }
  return {};
}

Status WriteFrozen(const Slot& slot, File& file, std::uint64_t offset) {
  const std::uint64_t width = FactsOf(slot.dtype).bytes;
  for (std::uint64_t first = 0; first < slot.count(); first += kPieceValues) {
    const std::uint64_t count = std::min(kPieceValues, slot.count() - first);
    if (slot.entry->dtype == slot.dtype) {
      Bytes stored(count * width);
      HW_TRY(slot.file->ReadBytes(*slot.entry, first * width, stored));
      HW_TRY(file.Write(offset + first * width, stored));
    } else {
      std::vector<float> piece(count);
      HW_TRY(slot.file->Read(*slot.entry, {}, first, piece));
      HW_TRY(WritePart(slot, first, piece, file, offset));
    }
  }
  return {};
}

}  // namespace headwater
