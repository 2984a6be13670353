#include "models/frozen_tensors.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <optional>
#include <set>

#include "base/dtypes.h"
#include "base/try.h"
#include "models/naming.h"
#include "numeric/fingerprint.h"
#include "numeric/kernels.h"

namespace headwater {
namespace {

using Entry = SavedModel::Entry;
using Fingerprint = std::vector<double>;

// This tolerance leaves room only for the order of a sum, since the norms of two layers can be very
// much alike.
constexpr double kSame = 1e-9;

// Of one of the two types of 8 bits. Only the one with 5 bits of exponent has infinities.
float FromFloat8(std::uint8_t bits, int exponent_bits) {
  const int fraction_bits = 7 - exponent_bits;
  const int fraction = bits & ((1 << fraction_bits) - 1);
  const int exponent = (bits & 0x7f) >> fraction_bits;
  const int bias = (1 << (exponent_bits - 1)) - 1;
  float size = std::ldexp(static_cast<float>(fraction + (exponent > 0 ? 1 << fraction_bits : 0)),
                          std::max(exponent, 1) - bias - fraction_bits);
  if (exponent == 31) size = fraction == 0 ? INFINITY : NAN;
  if ((bits & 0x7f) == 0x7f) size = NAN;
  return (bits & 0x80) != 0 ? -size : size;
}

template <typename Number>
void Cast(const Bytes& stored, std::span<float> values) {
  for (std::size_t index = 0; index < values.size(); ++index) {
    Number number{};
    std::memcpy(&number, &stored[index * sizeof(number)], sizeof(number));
    values[index] = static_cast<float>(number);
  }
}

void ToNumbers(DType dtype, const Bytes& stored, std::span<float> values) {
  using enum DType;
  if (IsWeightType(dtype)) Widen(dtype, stored.data(), values);
  if (dtype == kFloat64) Cast<double>(stored, values);
  if (dtype == kInt64) Cast<std::int64_t>(stored, values);
  if (dtype == kInt32) Cast<std::int32_t>(stored, values);
  if (dtype == kInt16) Cast<std::int16_t>(stored, values);
  if (dtype == kInt8) Cast<std::int8_t>(stored, values);
  if (dtype == kUInt8 || dtype == kBool) Cast<std::uint8_t>(stored, values);
  if (dtype == kFloat8E4M3 || dtype == kFloat8E5M2) {
    std::ranges::transform(stored, values.begin(), [dtype](std::byte bits) {
      return FromFloat8(static_cast<std::uint8_t>(bits), dtype == kFloat8E4M3 ? 4 : 5);
    });
  }
}

// The type in which sites would hold the entry, if it can be the tensor at all. Masks and packed
// weights may be stored in other forms than sites hold.
std::optional<DType> HeldAs(const Entry& entry, const TensorSpec& tensor) {
  if (!entry.dtype) return std::nullopt;
  for (const DType dtype : {*entry.dtype, DType::kFloat32, DType::kBFloat16, DType::kFloat16}) {
    if (PrecisionOf(dtype) == tensor.fingerprint[0]) return dtype;
    if (!entry.holds_weights()) break;
  }
  return std::nullopt;
}

// Looks for tensors by their values, among the entries that the model has no name for. Loaders
// rename some, and runs of earlier releases know only one name of a tied one.
class Unnamed {
 public:
  Unnamed(const SavedModel& saved, const Naming& naming, const std::vector<TensorSpec>& tensors)
      : saved_(saved) {
    for (const auto& [name, entry] : saved.entries()) entries_.insert(&entry);
    for (const TensorSpec& tensor : tensors) {
      entries_.erase(naming.Find(saved, tensor.name));
      for (const std::string& alias : tensor.aliases) entries_.erase(naming.Find(saved, alias));
    }
  }

  // Null also if the shape is in doubt, since a fingerprint doesn't tell it.
  Result<const Entry*> Find(const TensorSpec& tensor) {
    const Entry* found = nullptr;
    for (const Entry* entry : entries_) {
      const std::optional<DType> held = HeldAs(*entry, tensor);
      if (!held) continue;
      Fingerprint& fingerprint = taken_[{entry, *held}];
      if (fingerprint.empty()) {
        Result<Fingerprint> taken = FingerprintOf(saved_, *entry, *held);
        HW_TRY(taken);
        fingerprint = *std::move(taken);
      }
      if (fingerprint[1] == 0 || !Agree(fingerprint, tensor.fingerprint, kSame)) continue;
      if (found != nullptr && found->shape != entry->shape) return nullptr;
      found = entry;
    }
    return found;
  }

 private:
  const SavedModel& saved_;
  std::set<const Entry*> entries_;
  std::map<std::pair<const Entry*, DType>, Fingerprint> taken_;
};

// Null if the entry has the tensor in another form.
Result<const Entry*> Vet(const SavedModel& saved, const Entry& entry, const TensorSpec& tensor,
                         const Path& path) {
  if (!entry.dtype || !HeldAs(entry, tensor)) return nullptr;
  const Result<Fingerprint> found = FingerprintOf(saved, entry, *entry.dtype);
  HW_TRY(found);
  if (Agree(*found, tensor.fingerprint)) return &entry;
  if (!entry.holds_weights()) return nullptr;
  return Error{ErrorCode::kRefused,
               fmt::format("{} is not this run's model: its tensor {:?} differs from the one that "
                           "the run's sites have frozen. Put the run's own first weights there; "
                           "each hub's machine has a copy",
                           path.string(), tensor.name)};
}

}  // namespace

Result<Fingerprint> FingerprintOf(const SavedModel& saved, const Entry& entry, DType held) {
  const DType dtype = entry.dtype.value_or(held);
  const std::uint64_t count = entry.values();
  const std::uint64_t row = entry.shape.empty() || count == 0 ? 1 : count / entry.shape[0];
  Fingerprinter taker(row, PrecisionOf(held));
  Bytes stored;
  std::vector<float> rows;
  for (std::uint64_t first = 0; first < count; first += rows.size()) {
    rows.resize(std::min(std::max(row, kPieceValues / row * row), count - first));
    stored.resize(rows.size() * FactsOf(dtype).bytes);
    HW_TRY(saved.ReadBytes(entry, first * FactsOf(dtype).bytes, stored));
    ToNumbers(dtype, stored, rows);
    if (held != dtype) {
      stored.resize(rows.size() * FactsOf(held).bytes);
      Narrow(rows, held, stored.data());
      Widen(held, stored.data(), rows);
    }
    taker.Add(rows);
  }
  return taker.fingerprint();
}

Result<FrozenTensors> FrozenTensors::From(const Path& path,
                                          const std::vector<TensorSpec>& tensors) {
  Result<SavedModel> saved = SavedModel::Open(path);
  if (!saved.ok()) {
    return Error{saved.error().code, fmt::format("can't take frozen tensors from {}: {}",
                                                 path.string(), saved.error().message)};
  }
  FrozenTensors frozen;
  frozen.file_ = std::make_unique<const SavedModel>(*std::move(saved));
  const Naming naming = Naming::Of(frozen.file(), tensors);
  Unnamed unnamed(frozen.file(), naming, tensors);
  for (const TensorSpec& tensor : tensors) {
    if (!IsFrozen(tensor)) continue;
    const Entry* named = naming.Find(frozen.file(), tensor);
    const Result<const Entry*> entry =
        named == nullptr ? unnamed.Find(tensor) : Vet(frozen.file(), *named, tensor, path);
    HW_TRY(entry);
    frozen.entries_[tensor.name] = *entry;
  }
  return frozen;
}

const Entry* FrozenTensors::Find(const TensorSpec& tensor) const {
  const auto found = entries_.find(tensor.name);
  return found == entries_.end() ? nullptr : found->second;
}

void FrozenTensors::WarnOfMissing(const std::vector<TensorSpec>& tensors,
                                  std::string_view advice) const {
  std::vector<std::string> missing;
  for (const TensorSpec& tensor : tensors) {
    if (IsFrozen(tensor) && Find(tensor) == nullptr)
      missing.push_back(fmt::format("{:?}", tensor.name));
  }
  if (missing.empty()) return;
  fmt::print(stderr, "warning: it lacks these frozen tensors, which hubs don't hold: {}. {}\n",
             fmt::join(missing, ", "),
             file_ ? "The first weights don't have them as the sites do. Load it with strict=False "
                     "into a model that has them"
                   : advice);
  const auto is_unsaved = [](const TensorSpec& tensor) {
    return !tensor.fingerprint.empty() && tensor.buffer;
  };
  if (std::ranges::any_of(tensors, is_unsaved)) return;
  fmt::print(stderr,
             "note: a run from an earlier release also lists unsaved buffers there, such as RoPE's "
             "tables, which no file needs. If a strict load passes, nothing is missing\n");
}

void WarnOfLateFrozen(const std::vector<TensorSpec>& late_constants) {
  std::vector<std::string> names;
  for (const TensorSpec& tensor : late_constants) {
    if (IsFrozen(tensor)) names.push_back(fmt::format("{:?}", tensor.name));
  }
  if (names.empty()) return;
  fmt::print(stderr,
             "warning: it lacks these frozen tensors, which sites named only after the run began: "
             "{}. If they are the model's, load it with strict=False into one that has them\n",
             fmt::join(names, ", "));
}

}  // namespace headwater
