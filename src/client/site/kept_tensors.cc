#include "client/site/kept_tensors.h"

#include <algorithm>
#include <cstring>

#include "base/dtypes.h"
#include "base/parallel.h"
#include "base/try.h"
#include "client/site/local_tensors.h"

namespace headwater {
namespace {

constexpr std::size_t kBytesPerThread = std::size_t{16} << 20;
constexpr std::size_t kMaxThreads = 8;

Status Check(const std::vector<Tensor>& tensors) {
  std::vector<TensorSpec> specs;
  specs.reserve(tensors.size());
  for (const Tensor& tensor : tensors) specs.push_back(tensor.spec);
  const Result<Layout> layout = Layout::Of(std::move(specs));
  HW_TRY(layout);
  const Result<Packing> packing = Packing::Of(*layout, tensors);
  HW_TRY(packing);
  HW_TRY(LocalTensors::Of(*packing, tensors));
  return {};
}

void CopyBytes(std::span<const std::byte> from, std::span<std::byte> to) {
  const std::size_t parts = std::min(1 + from.size() / kBytesPerThread, kMaxThreads);
  ParallelFor(parts, parts, [&](std::size_t part) {
    const std::size_t first = from.size() * part / parts;
    std::memcpy(&to[first], &from[first], from.size() * (part + 1) / parts - first);
  });
}

}  // namespace

Result<KeptTensors> KeptTensors::Of(std::vector<Tensor>& tensors) {
  HW_TRY(Check(tensors));
  KeptTensors kept;
  kept.copies_.reserve(tensors.size());
  for (Tensor& tensor : tensors) {
    if (tensor.count == 0) continue;
    const std::span live(static_cast<std::byte*>(tensor.data),
                         tensor.count * FactsOf(tensor.spec.dtype).bytes);
    kept.copies_.push_back({tensor.spec.name, tensor.spec.buffer, live});
    kept.copies_.back().kept.resize(live.size());
    tensor.data = kept.copies_.back().kept.data();
  }
  kept.Pull();
  return kept;
}

void KeptTensors::Pull() {
  for (Copy& copy : copies_) CopyBytes(copy.live, copy.kept);
}

void KeptTensors::Push() {
  for (const Copy& copy : copies_) CopyBytes(copy.kept, copy.live);
}

bool KeptTensors::has_parameters() const { return !std::ranges::all_of(copies_, &Copy::is_buffer); }

std::optional<std::string> KeptTensors::ChangedParameter() const {
  const auto changed = std::ranges::find_if(copies_, [](const Copy& copy) {
    return !copy.is_buffer &&
           std::memcmp(copy.live.data(), copy.kept.data(), copy.live.size()) != 0;
  });
  return changed == copies_.end() ? std::nullopt : std::optional(changed->name);
}

void KeptTensors::PushParameters() {
  for (const Copy& copy : copies_) {
    if (!copy.is_buffer) CopyBytes(copy.kept, copy.live);
  }
}

}  // namespace headwater
