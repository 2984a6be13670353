#include "client/site/local_tensors.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>

#include "base/dtypes.h"
#include "base/try.h"
#include "numeric/kernels.h"
#include "numeric/tiles.h"

namespace headwater {
namespace {

std::span<float> AsFloats(std::byte* data, std::size_t count) {
  return {reinterpret_cast<float*>(data), count};
}

// Stores `values` in a narrow type, and what that loses in `remainder`. They may not overlap.
void Split(std::span<const float> values, DType dtype, std::byte* data,
           std::span<float> remainder) {
  Narrow(values, dtype, data);
  Widen(dtype, data, remainder);
  Subtract(values, remainder, remainder);
}

// Integers don't pass through fp32 unless they must, since it rounds those above 2^24.
void WriteIntegers(std::span<const float> values, std::byte* data, std::span<float> remainder) {
  auto* integers = reinterpret_cast<std::int64_t*>(data);
  for (std::size_t at = 0; at < values.size(); ++at) {
    if (static_cast<float>(integers[at]) != values[at]) integers[at] = std::llrint(values[at]);
    remainder[at] = values[at] - static_cast<float>(integers[at]);
  }
}

void AddToIntegers(std::span<const float> change, std::byte* data, std::span<float> remainder) {
  auto* integers = reinterpret_cast<std::uint64_t*>(data);  // Unsigned, so that overflow wraps.
  for (std::size_t at = 0; at < change.size(); ++at) {
    const float total = change[at] + remainder[at];
    integers[at] += static_cast<std::uint64_t>(std::llrint(total));
    remainder[at] = total - std::rint(total);
  }
}

// Each merge would be added to such memory twice, and the surplus would go out as work.
Status CheckApart(const std::vector<Tensor>& tensors) {
  const auto begin = [](const Tensor* tensor) {
    return std::bit_cast<std::uintptr_t>(tensor->data);
  };
  std::vector<const Tensor*> held;
  for (const Tensor& tensor : tensors) {
    if (tensor.data != nullptr && tensor.count > 0) held.push_back(&tensor);
  }
  std::ranges::stable_sort(held, {}, begin);
  const auto pair = std::ranges::adjacent_find(held, [&](const Tensor* low, const Tensor* high) {
    return begin(high) - begin(low) < low->count * FactsOf(low->spec.dtype).bytes;
  });
  if (pair == held.end()) return {};
  return Error{
      ErrorCode::kInvalid,
      fmt::format("tensors \"{}\" and \"{}\" overlap in memory; give each its own, or list "
                  "a tied one once, with its other names as aliases",
                  pair[0]->spec.name, pair[1]->spec.name)};
}

}  // namespace

Result<LocalTensors> LocalTensors::Of(const Packing& packing, const std::vector<Tensor>& tensors,
                                      Parameters parameters) {
  HW_TRY(CheckApart(tensors));
  LocalTensors local;
  local.values_ = packing.values();
  local.first_buffer_ = packing.parameter_values();
  if (parameters == Parameters::kElsewhere) local.first_here_ = packing.parameter_values();
  for (std::size_t index = 0; index < tensors.size(); ++index) {
    const Tensor& tensor = tensors[index];
    if (tensor.count == 0) continue;
    const bool is_here = tensor.spec.buffer || parameters == Parameters::kHere;
    if (is_here && tensor.data == nullptr) {
      return Error{ErrorCode::kInvalid, fmt::format("tensor \"{}\" has no data", tensor.spec.name)};
    }
    Part all{.dtype = tensor.spec.dtype, .data = static_cast<std::byte*>(tensor.data)};
    if (tensor.spec.buffer) {
      all = {.data = std::as_writable_bytes(local.buffers_.emplace_back(tensor).terms()).data()};
    } else if (is_here && all.dtype != DType::kFloat32) {
      all.remainder = local.remainders_.emplace_back(tensor.count);
    }
    all.tensor = index;
    std::uint64_t done = 0;
    packing.place(index).ForEach([&](const Range& range) {
      local.parts_.push_back(all.Cut({done, range.count}, range));
      done += range.count;
    });
  }
  std::ranges::sort(local.parts_, {}, [](const Part& part) { return part.range.first; });
  return local;
}

LocalTensors::Part LocalTensors::Part::Cut(Range own, Range place) const {
  return {.range = place,
          .dtype = dtype,
          .data = data == nullptr ? data : data + own.first * FactsOf(dtype).bytes,
          .remainder = remainder.empty() ? remainder : own.Of(remainder),
          .tensor = tensor};
}

void LocalTensors::SnapshotBuffers() {
  for (BufferCopy& buffer : buffers_) buffer.TakeSnapshot();
}

void LocalTensors::CopyBuffersOut() {
  for (BufferCopy& buffer : buffers_) buffer.WriteBack();
}

template <typename Visit>
void LocalTensors::ForEachOverlap(Range run, Visit visit) const {
  auto part = std::ranges::upper_bound(parts_, run.first, {},
                                       [](const Part& each) { return each.range.end(); });
  for (; part != parts_.end() && part->range.first < run.end(); ++part) {
    const std::uint64_t first = std::max(run.first, part->range.first);
    const Range in_part{first - part->range.first, std::min(run.end(), part->range.end()) - first};
    visit(part->Cut(in_part, {first - run.first, in_part.count}));
  }
}

std::span<float> LocalTensors::InPlace(Range run) const {
  std::span<float> memory;
  ForEachOverlap(run, [&](const Part& overlap) {
    if (overlap.dtype == DType::kFloat32 && overlap.range.count == run.count) {
      memory = AsFloats(overlap.data, run.count);
    }
  });
  return memory;
}

void LocalTensors::Read(Range run, std::span<float> values) const {
  ForEachOverlap(run, [&](const Part& overlap) {
    const std::span<float> out = overlap.range.Of(values);
    Widen(overlap.dtype, overlap.data, out);
    if (overlap.dtype != DType::kFloat32) AddScaled(overlap.remainder, 1, out);
  });
}

void LocalTensors::ReadMinus(Range run, std::span<const float> base,
                             std::span<float> values) const {
  ForEachOverlap(run, [&](const Part& overlap) {
    const std::span<float> out = overlap.range.Of(values);
    if (overlap.dtype == DType::kFloat32) {
      Subtract(AsFloats(overlap.data, out.size()), overlap.range.Of(base), out);
      return;
    }
    Widen(overlap.dtype, overlap.data, out);
    Subtract(out, overlap.range.Of(base), out);
    AddScaled(overlap.remainder, 1, out);
  });
}

void LocalTensors::AddShares(Range run, std::span<const float> shares, std::span<float> sum) const {
  if (shares.empty()) return;
  ForEachOverlap(run, [&](const Part& overlap) {
    const float share = shares[overlap.tensor];
    if (share == 0) return;
    const std::span<float> out = overlap.range.Of(sum);
    if (overlap.dtype == DType::kFloat32) {
      return AddScaled(AsFloats(overlap.data, out.size()), share, out);
    }
    const TileScratch values(out.size());
    Widen(overlap.dtype, overlap.data, *values);
    AddScaled(*values, share, out);
  });
}

void LocalTensors::ZeroOthers(Range run, std::span<float> values) const {
  std::uint64_t done = 0;
  ForEachOverlap(run, [&](const Part& overlap) {
    std::ranges::fill(values.subspan(done, overlap.range.first - done), 0.0F);
    done = overlap.range.end();
  });
  std::ranges::fill(values.subspan(done), 0.0F);
}

void LocalTensors::Write(Range run, std::span<const float> values) {
  ForEachOverlap(run, [&](const Part& overlap) {
    const std::span<const float> from = overlap.range.Of(values);
    if (overlap.dtype == DType::kFloat32) {
      std::memcpy(overlap.data, from.data(), from.size_bytes());
    } else if (overlap.dtype == DType::kInt64) {
      WriteIntegers(from, overlap.data, overlap.remainder);
    } else {
      Split(from, overlap.dtype, overlap.data, overlap.remainder);
    }
  });
}

void LocalTensors::Add(Range run, std::span<float> change) {
  ForEachOverlap(run, [&](const Part& overlap) {
    const std::span<float> sum = overlap.range.Of(change);
    if (overlap.dtype == DType::kFloat32) {
      AddScaled(sum, 1, AsFloats(overlap.data, sum.size()));
    } else if (overlap.dtype == DType::kInt64) {
      AddToIntegers(sum, overlap.data, overlap.remainder);
    } else {
      AddScaled(overlap.remainder, 1, sum);
      Widen(overlap.dtype, overlap.data, overlap.remainder);
      AddScaled(overlap.remainder, 1, sum);
      Split(sum, overlap.dtype, overlap.data, overlap.remainder);
    }
  });
}

}  // namespace headwater
